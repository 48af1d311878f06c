package packs

import (
	"cmp"
	"context"
	"math"
	"slices"
	"time"

	"github.com/tidewater-imaging/varve/internal/base/block"
	"github.com/tidewater-imaging/varve/internal/base/errs"
	"github.com/tidewater-imaging/varve/internal/base/transport"
	"github.com/tidewater-imaging/varve/internal/storage/store"
	"github.com/tidewater-imaging/varve/proto/blockpb"
	"github.com/tidewater-imaging/varve/proto/storepb"
)

const (
	// A store that is silent for this long about a new pack's shard has it sent elsewhere.
	receiptTimeout = 3 * time.Second
	// Once every pack is known to be readable, the other stores get this long to tell of what they lack, unless they seem dead.
	stragglerTimeout = 100 * time.Millisecond
	busyStorePause   = 20 * time.Millisecond
	// backlogTimeout lets one disk read a whole block for each of the large commits that a namespace can have waiting.
	backlogTimeout = 5 * time.Minute
	// maxVerifiedBytes bounds what one call has a store read, beyond its first shard.
	maxVerifiedBytes = 8 << 20
)

// Standing is what a pack's stores have just said of it. Silence is neither a yes nor a no.
type Standing struct {
	pack *blockpb.Pack
	// The rows or the map knew the lost shards to be so. Their stores have said it of the lacking ones.
	sound, lost, lacking shardSet
	// heard is the time of the first answer for a sound one.
	heard time.Time
}

// Whole reports whether every shard is there.
func (s *Standing) Whole() bool { return s.sound.count() == len(s.pack.Shards) }

// Readable reports whether enough shards are there to read the pack.
func (s *Standing) Readable() bool { return s.sound.count() >= int(s.pack.Scheme.Data) }

// Lost reports whether it was known beforehand that too many shards are gone for good.
func (s *Standing) Lost() bool { return s.lost.count() > int(s.pack.Scheme.Parity) }

// Gone is Lost with the lacking shards counted too, for a pack whose rows are told of no loss.
func (s *Standing) Gone() bool { return (s.lost | s.lacking).count() > int(s.pack.Scheme.Parity) }

// Lacking returns the shards that their stores do not have, or know to be corrupt.
func (s *Standing) Lacking(namespace uint64) (names []block.ShardName) {
	for i, shard := range s.pack.Shards {
		if s.lacking.has(i) {
			names = append(names, block.NameOf(namespace, s.pack, shard))
		}
	}
	return names
}

// ConfirmReceipts asks the stores whether they still have every shard of some new packs.
func (p *Packs) ConfirmReceipts(ctx context.Context, namespace uint64, packs []*blockpb.Pack) []Standing {
	return p.newInquiry(allIn(namespace), packs, nil).run(ctx, receiptTimeout, (*Standing).Whole)
}

// ConfirmPromptReceipts is ConfirmReceipts, but waits for the last stores only about as long as it would take to write their packs again.
func (p *Packs) ConfirmPromptReceipts(ctx context.Context, namespace uint64, packs []*blockpb.Pack) []Standing {
	in, began := p.newInquiry(allIn(namespace), packs, nil), time.Now()
	in.forStragglers = func() time.Duration {
		bytes := 0
		for i := range in.standings {
			if !in.standings[i].Whole() {
				bytes += int(packs[i].Size)
			}
		}
		return stragglerTimeout + timeoutPerLag*time.Since(began) + transferTime(2*bytes, fairBytesPerSecond)
	}
	return in.run(ctx, receiptTimeout, (*Standing).Readable)
}

// ConfirmAgain is ConfirmReceipts for packs whose commit has had to wait, and has the stores read the first of them as ConfirmReadable does.
// It does not wait for a store that seems dead. But one that is only far away or slow has its full time: its receipts are
// always old by the time that the others' are in, and every pack that needs it would be written twice.
func (p *Packs) ConfirmAgain(ctx context.Context, namespace uint64, packs []*blockpb.Pack, readBytes int) []Standing {
	spans, bytes := wholeShards(packs, readBytes)
	in := p.newInquiry(allIn(namespace), packs, spans)
	in.forStragglers = func() time.Duration { return receiptTimeout + transferTime(bytes, fairBytesPerSecond) }
	return in.run(ctx, readingTimeout(bytes), (*Standing).Readable)
}

// ConfirmReadable asks the stores about some packs, and waits for no more of them than it takes to read each. They also read
// all their shards of the first packs, until those add up to readBytes.
func (p *Packs) ConfirmReadable(ctx context.Context, namespace uint64, packs []*blockpb.Pack, readBytes int) []Standing {
	return p.confirmReadable(ctx, allIn(namespace), packs, readBytes, 0)
}

// AwaitReadable is ConfirmReadable for a caller who can wait for stores that are alive and busy. A store goes on with a question
// that has been given up, so many large commits that gave up together, and began again, would keep each other from ever ending.
// It gives up after their silence, or if that is 0 after backlogTimeout.
func (p *Packs) AwaitReadable(ctx context.Context, namespace uint64, packs []*blockpb.Pack, readBytes int, silence time.Duration) []Standing {
	return p.confirmReadable(ctx, allIn(namespace), packs, readBytes, cmp.Or(silence, backlogTimeout))
}

// ReadFor is AwaitReadable of every byte, as a part of a long reading.
func (p *Packs) ReadFor(ctx context.Context, reading *storepb.LongReading, namespace uint64, packs []*blockpb.Pack) []Standing {
	spans, bytes := wholeShards(packs, math.MaxInt)
	in := p.newInquiry(allIn(namespace), packs, spans)
	in.forLiving, in.reading = backlogTimeout, reading
	return in.run(ctx, readingTimeout(bytes), (*Standing).Readable)
}

// ReadBack is ConfirmReadable, of every byte, for packs that each have their own namespace.
func (p *Packs) ReadBack(ctx context.Context, namespaces []uint64, packs []*blockpb.Pack) []Standing {
	return p.confirmReadable(ctx, func(pack int) uint64 { return namespaces[pack] }, packs, math.MaxInt, 0)
}

// owners gives the namespace of each pack of a list.
type owners func(pack int) (namespace uint64)

func allIn(namespace uint64) owners { return func(int) uint64 { return namespace } }

func (p *Packs) confirmReadable(ctx context.Context, ownerOf owners, packs []*blockpb.Pack, readBytes int, forLiving time.Duration) []Standing {
	spans, bytes := wholeShards(packs, readBytes)
	in := p.newInquiry(ownerOf, packs, spans)
	in.forLiving, in.hurried = forLiving, !p.unhurried
	return in.run(ctx, readingTimeout(bytes), (*Standing).Readable)
}

// wholeShards returns a span for each pack, and the size of the packs whose spans are not empty. Those are the first, until they add up to readBytes.
func wholeShards(packs []*blockpb.Pack, readBytes int) (spans []*storepb.Span, bytes int) {
	spans, room := make([]*storepb.Span, len(packs)), make([]storepb.Span, len(packs))
	for i, pack := range packs {
		spans[i] = &room[i]
		if bytes < readBytes {
			spans[i].Length, bytes = uint32(block.ShardBytes(pack.Scheme, int(pack.Size))), bytes+int(pack.Size)
		}
	}
	return spans, bytes
}

func readingTimeout(bytes int) time.Duration { return min(timeoutFor(bytes), 2*baseTimeout) }

// Verify has the stores read their parts of some blocks, and reports for each whether all of them are sound. Those that
// it has had no time for are not.
func (p *Packs) Verify(ctx context.Context, namespace uint64, places []*blockpb.Place) (sound []bool) {
	packs, spans, bytes := make([]*blockpb.Pack, len(places)), make([]*storepb.Span, len(places)), 0
	for i, place := range places {
		packs[i], spans[i], bytes = place.Pack, spanIn(place.Pack, place.Offset, place.Block.Size), bytes+int(place.Block.Size)
	}
	timeout := min(receiptTimeout+transferTime(bytes, fairBytesPerSecond/2), 2*baseTimeout)
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	for i, standing := range p.newInquiry(allIn(namespace), packs, spans).run(ctx, timeout, (*Standing).Whole) {
		sound = append(sound, standing.Whole())
		for place, shard := range packs[i].Shards {
			if standing.lacking.has(place) {
				p.Blame(namespace, packs[i], shard)
			}
		}
	}
	return sound
}

// spanIn returns the range that it may take, of any of a pack's shards, to read a range of the pack.
func spanIn(pack *blockpb.Pack, offset, length uint32) *storepb.Span {
	shardBytes := uint32(block.ShardBytes(pack.Scheme, int(pack.Size)))
	offset %= shardBytes
	if offset+length <= shardBytes {
		return &storepb.Span{Offset: offset, Length: length}
	}
	return &storepb.Span{Length: shardBytes}
}

// inquiry is one round of questions about some packs. Only its own goroutine touches the standings.
type inquiry struct {
	*Packs
	standings []Standing
	questions map[transport.Peer][]*question
	count     int
	// forLiving takes the place of a shorter timeout while a store that has yet to answer seems alive.
	forLiving time.Duration
	// hurried says that stores which are known to be slow are not among the stragglers that it waits for.
	hurried bool
	// forStragglers says how long the other stores have, once every pack stands well enough.
	forStragglers func() time.Duration
	// reading may be nil.
	reading *storepb.LongReading
}

// question is one call to a store.
type question struct {
	// awaited is false if its store seems dead.
	awaited bool
	noted   bool

	shards []shardAt
	names  []byte
	spans  []*storepb.Span
	bytes  int

	unsound []byte
	err     error
	heard   time.Time
}

type shardAt struct{ pack, place int }

func (p *Packs) newInquiry(ownerOf owners, packs []*blockpb.Pack, spans []*storepb.Span) *inquiry {
	in := &inquiry{Packs: p, standings: make([]Standing, len(packs)), questions: map[transport.Peer][]*question{}}
	in.forStragglers = func() time.Duration { return stragglerTimeout }
	m := p.maps.Map()
	for i, pack := range packs {
		in.standings[i].pack = pack
		for place, shard := range pack.Shards {
			if shard.Faulty || m.Node(shard.Node).GetIncarnation() > shard.Incarnation {
				in.standings[i].lost |= only(place)
				continue
			}
			q := in.questionFor(holder(shard))
			q.shards, q.names = append(q.shards, shardAt{i, place}), block.NameOf(ownerOf(i), pack, shard).Append(q.names)
			if spans != nil {
				q.spans, q.bytes = append(q.spans, spans[i]), q.bytes+int(spans[i].Length)
			}
		}
	}
	return in
}

// questionFor returns a store's question that has room for one more shard.
func (in *inquiry) questionFor(to transport.Peer) *question {
	all := in.questions[to]
	if n := len(all); n == 0 || len(all[n-1].shards) == store.PromptShards || all[n-1].bytes >= maxVerifiedBytes {
		room := min(len(in.standings), store.PromptShards)
		all = append(all, &question{shards: make([]shardAt, 0, room), names: make([]byte, 0, room*block.ShardNameBytes), spans: make([]*storepb.Span, 0, room)})
		in.questions[to], in.count = all, in.count+1
	}
	return all[len(all)-1]
}

// run asks all stores at once. It ends when all have answered or the time is up, or soon after every pack stands well enough.
func (in *inquiry) run(ctx context.Context, timeout time.Duration, enough func(*Standing) bool) []Standing {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	timeUp, heard := time.NewTimer(timeout), time.Now()
	defer timeUp.Stop()
	answered, awaited := make(chan *question, in.count), 0
	for to, questions := range in.questions {
		for _, q := range questions {
			q.awaited = in.seemsAlive(to) && (!in.hurried || in.seemsPrompt(to.Node))
			if q.awaited {
				awaited++
			}
		}
		go func() {
			for _, q := range questions {
				in.ask(ctx, to, q)
				q.heard = time.Now()
				answered <- q
			}
		}()
	}
	var stragglers <-chan time.Time
	for left := in.count; left > 0; {
		select {
		case q := <-answered:
			left--
			if in.note(q); q.awaited {
				awaited--
			}
			// A store looks at each shard on its disk, and may have to seek for it, so the timeout is for one question.
			if q.err == nil {
				timeUp.Reset(timeout)
				heard = time.Now()
			}
		case <-timeUp.C:
			if time.Since(heard) >= in.forLiving || !in.anyAtWork() {
				return in.standings
			}
			timeUp.Reset(timeout)
		case <-stragglers:
			return in.standings
		case <-ctx.Done():
			return in.standings
		}
		if stragglers == nil && !slices.ContainsFunc(in.standings, func(s Standing) bool { return !enough(&s) }) {
			stragglers = time.After(in.forStragglers())
		}
		if stragglers != nil && awaited == 0 {
			break
		}
	}
	return in.standings
}

func (in *inquiry) seemsAlive(store transport.Peer) bool {
	return !in.maps.Map().Node(store.Node).GetDown() && !in.net.Suspect(store.Node)
}

func (in *inquiry) anyAtWork() bool {
	for to, questions := range in.questions {
		if !questions[len(questions)-1].noted && in.seemsAlive(to) && !in.maps.Map().Node(to.Node).GetStoreDead() {
			return true
		}
	}
	return false
}

// ask waits for a store that is busy. After any other failure it tries once more, since that may have been no more than a
// connection left over from before a restart.
func (in *inquiry) ask(ctx context.Context, to transport.Peer, q *question) {
	for failures := 0; failures < 2; {
		q.unsound, q.err = in.stores.UnsoundIn(ctx, to, in.reading, q.names, q.spans)
		if q.err == nil || ctx.Err() != nil {
			return
		}
		if errs.Is(q.err, errs.Overloaded) {
			time.Sleep(busyStorePause)
		} else {
			failures++
		}
	}
}

func (in *inquiry) note(q *question) {
	q.noted = true
	if q.err != nil {
		return
	}
	unsound := map[string]bool{}
	for name := range slices.Chunk(q.unsound, block.ShardNameBytes) {
		unsound[string(name)] = true
	}
	for i, at := range q.shards {
		if s := &in.standings[at.pack]; unsound[string(q.names[i*block.ShardNameBytes:][:block.ShardNameBytes])] {
			s.lacking |= only(at.place)
		} else {
			s.sound, s.heard = s.sound|only(at.place), Older(s.heard, q.heard)
		}
	}
}
