package commit

import (
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/tidewater-imaging/varve/internal/base/beat"
	"github.com/tidewater-imaging/varve/internal/base/recycle"
	"github.com/tidewater-imaging/varve/internal/gateway/upload"
	"github.com/tidewater-imaging/varve/internal/metadata/route"
	"github.com/tidewater-imaging/varve/proto/clusterpb"
	pb "github.com/tidewater-imaging/varve/proto/namespacepb"
	"github.com/tidewater-imaging/varve/proto/varvepb"
)

const (
	// DefaultBeat is how long a gateway gathers small publishes at a high rate. beat.Length says when it is shorter, or longer.
	DefaultBeat = 8 * time.Millisecond
	// After a batch of so many, another is sure to follow.
	steadyBatch = 8

	// A publish is small if it is within these.
	maxMemberChanges = 16
	maxMemberBytes   = upload.SmallBytes
	// A batch does not wait for the beat once it has so many changes for one namespace, or so many bytes.
	maxBatchChanges = 256
	maxBatchBytes   = 2 << 20
)

// batcher commits small publishes together. Those of one beat to one namespace become one pack and one entry, and
// all the packs of a beat go to each store in one message. A publish that comes after a quiet beat waits for nothing, and nor does any
// while the gateway has no beat. It is then a batch of one.
type batcher struct {
	pl     *Pipeline
	usual  time.Duration
	strain func() float64

	mu      sync.Mutex
	waiting []*member
	// changes counts those that wait, by namespace. Some share a count.
	changes  [64]int32
	bytes    int
	lastSent time.Time
	lastSize int
	// sent has the times of the latest batches, and oldest the place of the first of them.
	sent   [64]time.Time
	oldest int
	// inside counts the members that have not returned.
	inside atomic.Int64
	// storing counts the batches that have been taken, and not yet proposed.
	storing   int
	timer     *time.Timer
	publishes beat.Rate
	// The queues are apart, since an entry without bytes waits for no store.
	stores, logs beat.Queue
}

// member is one publish in a batch.
type member struct {
	ns    *clusterpb.Namespace
	piece *pb.Commit
	// joined is when it began to wait for a batch.
	joined time.Time
	// command has the request's ID, and the piece already encoded.
	command pb.Command
	// upload has its bytes, complete and hashed, and is nil if there are none.
	upload       *upload.Upload
	verifiedRefs verifiedRefs

	// done ends once these are set. With neither a result nor an error, the log has not tried it.
	done   sync.WaitGroup
	result *pb.Result
	doubt  route.Doubt
	err    error
	// doubted says that the stores no longer confirm some member's bytes.
	doubted bool

	// The result of a success lies in these.
	success pb.Result
	outcome varvepb.Outcome
}

// commit returns when the member's batch has ended, which it does in seconds. The client cannot call it off, since
// others depend on its lease and its buffer.
func (b *batcher) commit(m *member, id *varvepb.RequestId) {
	if len(m.verifiedRefs.references) > 0 && b.justMissed() {
		return
	}
	encoded := encodeAsOp(m.piece)
	defer recycle.Put(encoded)
	m.command.Request = id
	m.command.ProtoReflect().SetUnknown(encoded)
	m.done.Add(1)
	b.inside.Add(1)
	defer b.inside.Add(-1)
	if batch := b.join(m); len(batch) > 1 {
		go b.send(batch) // Its own entry may be answered before another's packs are stored.
	} else {
		b.send(batch)
	}
	m.done.Wait()
}

// justMissed reports whether most of a long beat lies before the next entries. A copy has spent a beat on its question already, and
// then goes by itself (journal 241). At the longest beat the cluster has no entries to spare for that.
func (b *batcher) justMissed() bool {
	b.mu.Lock()
	defer b.mu.Unlock()
	return b.storing == 0 && b.lastSize >= steadyBatch && b.beatLength() == 2*b.usual && time.Until(b.nextBeat()) > b.usual
}

// encodeAsOp returns a commit as the field of a Command. Its publish does that while the changes are in the processor's cache.
// By the beat they are not, and the whole batch would wait for it.
func encodeAsOp(commit *pb.Commit) []byte {
	const commitField, mostHeadBytes, leastPooledBytes = 2, 8, 256
	size := commit.SizeVT()
	encoded := protowire.AppendTag(recycle.Get(max(mostHeadBytes+size, leastPooledBytes))[:0], commitField, protowire.BytesType)
	encoded = protowire.AppendVarint(encoded, uint64(size))
	encoded = encoded[:len(encoded)+size]
	_, _ = commit.MarshalToSizedBufferVT(encoded) // As in route.Encode, it cannot fail.
	return encoded
}

// join returns the batch if it is due now.
func (b *batcher) join(m *member) []*member {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.waiting = append(b.waiting, m)
	changes := b.countChanges(m, 1)
	if m.upload != nil {
		b.bytes += m.upload.GatheredBytes()
	}
	m.joined = time.Now()
	b.publishes.Note(m.joined)
	wait := b.nextBeat().Sub(m.joined)
	switch {
	case wait <= 0 || changes >= maxBatchChanges || b.bytes >= maxBatchBytes:
		return b.take()
	case b.timer == nil:
		b.timer = time.AfterFunc(wait, b.onBeat)
	case len(b.waiting) == 1:
		b.timer.Reset(wait)
	}
	return nil
}

func (b *batcher) countChanges(m *member, sign int) int32 {
	count := &b.changes[m.ns.Id%uint64(len(b.changes))]
	*count += int32(sign * len(m.piece.Changes))
	return *count
}

// nextBeat falls on a multiple of its length by the time of day, so that all gateways beat together. Stores then share their syncs among
// them, and a leader has all its batches at once, and need not gather again (journal 196). Only time depends on the clocks.
func (b *batcher) nextBeat() time.Time { return beat.Next(b.lastSent, b.beatLength()) }

// nextBatchWithin allows for stores that take a little longer than they just have. It is 0 unless a batch is sure to follow.
func (b *batcher) nextBatchWithin() time.Duration {
	b.mu.Lock()
	defer b.mu.Unlock()
	length := b.beatLength()
	if b.lastSize < steadyBatch || length == 0 {
		return 0
	}
	return length + b.usual/2
}

// untilNextBatch is 0 unless one is sure to follow.
func (b *batcher) untilNextBatch() time.Duration {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.lastSize < steadyBatch {
		return 0
	}
	return time.Until(b.nextBeat())
}

func (b *batcher) beatLength() time.Duration {
	now := time.Now()
	return beat.Length(b.usual, beat.Load{
		PerSecond: b.publishes.PerSecond(now), UnderWay: int(b.inside.Load()), Queue: b.stores.Delay(now) + b.logs.Delay(now), Strain: b.strain(),
	})
}

func (b *batcher) onBeat() {
	b.mu.Lock()
	batch := b.take()
	b.mu.Unlock()
	b.send(batch)
}

func (b *batcher) take() (batch []*member) {
	if len(b.waiting) > 0 {
		batch, b.waiting, b.bytes = b.waiting, make([]*member, 0, 2*len(b.waiting)), 0
		clear(b.changes[:])
		b.lastSent, b.lastSize, b.storing = time.Now(), len(batch), b.storing+1
		b.sent[b.oldest], b.oldest = b.lastSent, (b.oldest+1)%len(b.sent)
	}
	return batch
}

// takeThoseWithoutBytes lets copies and deletions go with the batch that has just been stored, and not wait for the next one's stores.
func (b *batcher) takeThoseWithoutBytes() (taken []*member) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.storing--
	b.waiting = slices.DeleteFunc(b.waiting, func(m *member) bool {
		if m.upload == nil {
			taken = append(taken, m)
			b.countChanges(m, -1)
		}
		return m.upload == nil
	})
	return taken
}

// noteRound tells one of the queues of a round that ends now.
func (b *batcher) noteRound(queue *beat.Queue, began time.Time) {
	b.mu.Lock()
	defer b.mu.Unlock()
	now := time.Now()
	queue.Note(now, now.Sub(began))
}

// busy reports whether at least half of the latest beats have had a batch, or would have at the usual length.
func (b *batcher) busy() bool {
	b.mu.Lock()
	defer b.mu.Unlock()
	return time.Since(b.sent[b.oldest]) < 2*time.Duration(len(b.sent))*max(b.beatLength(), b.usual)
}

// atEase reports whether nothing is so short that a message should be saved at the price of a round trip.
func (b *batcher) atEase() bool {
	b.mu.Lock()
	defer b.mu.Unlock()
	return b.beatLength() < b.usual
}
