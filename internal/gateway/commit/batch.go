package commit

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tidewater-imaging/varve/internal/base/errs"
	"github.com/tidewater-imaging/varve/internal/base/recycle"
	"github.com/tidewater-imaging/varve/internal/gateway/upload"
	"github.com/tidewater-imaging/varve/internal/metadata/route"
	"github.com/tidewater-imaging/varve/internal/storage/packs"
	"github.com/tidewater-imaging/varve/proto/blockpb"
	"github.com/tidewater-imaging/varve/proto/clusterpb"
	pb "github.com/tidewater-imaging/varve/proto/namespacepb"
	"github.com/tidewater-imaging/varve/proto/varvepb"
)

const (
	// DefaultBeat is how long a busy gateway gathers small publishes (journal 60).
	DefaultBeat = 8 * time.Millisecond

	// A publish is small if it is within these.
	maxMemberChanges = 16
	maxMemberBytes   = upload.SmallBytes
	// A batch that reaches one of these does not wait for the beat.
	maxBatchChanges = 256
	maxBatchBytes   = 2 << 20
)

// batcher commits small publishes together. Those of one beat to one namespace become one pack and one entry, and
// all the packs of a beat go to each store in one message. A publish that comes after a quiet beat, or has had no company, waits for nothing.
type batcher struct {
	pl   *Pipeline
	beat time.Duration

	mu             sync.Mutex
	waiting        []*member
	changes, bytes int
	lastSent       time.Time
	lastSize       int
	// sent has the times of the latest batches, and oldest the place of the first of them.
	sent   [64]time.Time
	oldest int
	// inside counts the members that have not returned.
	inside atomic.Int64
	timer  *time.Timer
}

// member is one publish in a batch.
type member struct {
	ns *clusterpb.Namespace
	// The command is made of the three that follow it.
	command pb.Command
	op      pb.Command_Commit
	commit  pb.Commit
	options varvepb.CommitOptions
	// upload has its bytes, complete and hashed, and is nil if there are none.
	upload  *upload.Upload
	grounds grounds
	// hurried makes it a batch by itself, which leaves at once.
	hurried bool

	// done ends once these are set. With neither a result nor an error, the log has not tried it.
	done   sync.WaitGroup
	result *pb.Result
	doubt  route.Doubt
	err    error
}

// commit returns when the member's batch has ended, which it does in seconds. The client cannot call it off, since
// others depend on its lease and its buffer.
func (b *batcher) commit(m *member) {
	m.result, m.doubt, m.err = nil, false, nil
	m.done.Add(1)
	b.inside.Add(1)
	defer b.inside.Add(-1)
	if m.hurried {
		b.send([]*member{m})
	} else {
		b.send(b.join(m))
	}
	m.done.Wait()
}

// join returns the batch if it is due now.
func (b *batcher) join(m *member) []*member {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.waiting = append(b.waiting, m)
	b.changes += len(m.commit.Changes)
	if m.upload != nil {
		b.bytes += m.upload.GatheredBytes()
	}
	wait := b.beat - time.Since(b.lastSent)
	switch {
	case wait <= 0 || b.inside.Load() == 1 && b.lastSize == 1 || b.changes >= maxBatchChanges || b.bytes >= maxBatchBytes:
		return b.take()
	case b.timer == nil:
		b.timer = time.AfterFunc(wait, b.onBeat)
	case len(b.waiting) == 1:
		b.timer.Reset(wait)
	}
	return nil
}

func (b *batcher) onBeat() {
	b.mu.Lock()
	batch := b.take()
	b.mu.Unlock()
	b.send(batch)
}

func (b *batcher) take() (batch []*member) {
	if len(b.waiting) > 0 {
		batch, b.waiting, b.changes, b.bytes = b.waiting, make([]*member, 0, 2*len(b.waiting)), 0, 0
		b.lastSent, b.lastSize = time.Now(), len(batch)
		b.sent[b.oldest], b.oldest = b.lastSent, (b.oldest+1)%len(b.sent)
	}
	return batch
}

// busy reports whether at least half of the latest beats have had a batch.
func (b *batcher) busy() bool {
	b.mu.Lock()
	defer b.mu.Unlock()
	return time.Since(b.sent[b.oldest]) < 2*time.Duration(len(b.sent))*b.beat
}

// send makes the bytes durable, and then proposes the entries. It does not wait for the logs, so a namespace
// without a leader holds up no other.
func (b *batcher) send(batch []*member) {
	if len(batch) == 0 {
		return
	}
	entries, unwritten := entriesOf(batch), make([]*packs.Unwritten, 0, len(batch))
	for _, e := range entries {
		unwritten = e.pack(unwritten)
	}
	_ = b.pl.packs.WriteAll(context.Background(), unwritten) // Each pack has its own error.
	for _, u := range unwritten {
		recycle.Put(u.Data)
	}
	b.pl.net.Together(func() {
		for _, e := range entries {
			e.propose(b.pl)
		}
	})
}

// entry is the part of a batch that goes into one namespace's log.
type entry struct {
	ns      *clusterpb.Namespace
	members []*member
	packs   []*packs.Unwritten

	// The command is made of what follows it.
	command  pb.Command
	op       pb.Command_Batch
	batch    pb.Batch
	packRoom [2]*blockpb.Pack
}

// entriesOf sorts a batch. The members of one entry stay in the order in which they came.
func entriesOf(batch []*member) []*entry {
	slices.SortStableFunc(batch, compareEntries)
	entries, commands := make([]*entry, 0, len(batch)), make([]*pb.Command, len(batch))
	for first, end := 0, 1; first < len(batch); end++ {
		if end == len(batch) || compareEntries(batch[first], batch[end]) != 0 {
			e := &entry{ns: batch[first].ns, members: batch[first:end]}
			e.command.Op, e.op.Batch, e.batch.Protection, e.batch.Commands = &e.op, &e.batch, batch[first].commit.Protection, commands[first:first:end]
			entries, first = append(entries, e), end
		}
	}
	return entries
}

func compareEntries(a, b *member) int {
	if a.ns.Id != b.ns.Id {
		return cmp.Compare(a.ns.Id, b.ns.Id)
	}
	return cmp.Compare(a.commit.Protection, b.commit.Protection)
}

// pack lays the members' blocks end to end, and adds its packs to those of the other entries.
func (e *entry) pack(others []*packs.Unwritten) (all []*packs.Unwritten) {
	packer := upload.Packer{Packs: others}
	for _, m := range e.members {
		if m.upload != nil {
			packer.Expect(m.upload)
		}
	}
	for _, m := range e.members {
		if m.upload != nil {
			packer.Add(m.upload)
		}
	}
	e.packs = packer.Packs[len(others):]
	return packer.Packs
}

// propose offers the entry to its log. If some pack was not stored, the members that have bytes fail without it (rule 2).
func (e *entry) propose(pl *Pipeline) {
	batch, command := &e.batch, &e.command
	batch.Packs = e.packRoom[:0]
	for _, u := range e.packs {
		if u.Err != nil {
			batch.Packs, e.members = nil, failUploads(e.members, u.Err)
			break
		}
		batch.Packs = append(batch.Packs, u.Pack)
	}
	if len(e.members) == 0 {
		return
	}
	var on grounds
	for _, m := range e.members {
		batch.Commands = append(batch.Commands, &m.command)
		on.join(m.grounds)
	}
	answered := pl.leases.Attach(e.ns, command)
	pl.meta.Start(e.ns, command, pl.evidence(e.ns, batch.Packs, on), func(result *pb.Result, doubt route.Doubt, err error) {
		answered(result)
		for i, m := range e.members {
			if m.doubt, m.err = doubt, errs.Copy(err); i < len(result.Results) {
				m.result = result.Results[i]
			}
			m.done.Done()
		}
	})
}

func failUploads(members []*member, err error) (others []*member) {
	for _, m := range members {
		if m.upload == nil {
			others = append(others, m)
		} else {
			m.err = errs.Copy(err)
			m.done.Done()
		}
	}
	return others
}
