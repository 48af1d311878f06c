package packs

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/tidewater-imaging/varve/internal/base/block"
	"github.com/tidewater-imaging/varve/internal/base/transport"
	"github.com/tidewater-imaging/varve/internal/storage/store"
	"github.com/tidewater-imaging/varve/proto/blockpb"
	"github.com/tidewater-imaging/varve/proto/storepb"
)

// rangeQuestion is what one store is to read.
type rangeQuestion struct {
	store transport.Peer
	names []byte
	spans []*storepb.Span
}

// RangesRead has a few small ranges read by just the stores that a download would ask, and reports whether all were sound. Each pack has
// a start and an end among the ranges. False proves nothing, since other shards may make up for those: it calls for ConfirmRanges.
func (p *Packs) RangesRead(namespace uint64, packs []*blockpb.Pack, ranges []uint32) bool {
	return p.RangesReadInto(nil, namespace, packs, ranges, nil)
}

// RangesReadInto also tells a verification, unless that is nil, which stores have read them. Each pack has the path of a file that
// needs it.
func (p *Packs) RangesReadInto(w *Verification, namespace uint64, packs []*blockpb.Pack, ranges []uint32, paths []string) bool {
	if len(packs) == 0 || len(ranges) != 2*len(packs) {
		return false
	}
	var questions []rangeQuestion
	var glances []glance
	began := time.Now()
	for i, pack := range packs {
		start, end := ranges[2*i], ranges[2*i+1]
		if start >= end || end > pack.Size || end-start > store.SmallBytes || !p.seemsWhole(pack) {
			return false
		}
		var readers []transport.Peer
		for shardBytes := uint32(block.ShardBytes(pack.Scheme, int(pack.Size))); start < end; {
			shard, span := pack.Shards[start/shardBytes], &storepb.Span{Offset: start % shardBytes}
			span.Length = min(end-start, shardBytes-span.Offset)
			if pack.Scheme.Data == 1 {
				shard = p.cheapestCopy(pack)
			}
			if !p.seemsPrompt(shard.Node) {
				return false
			}
			questions, start = addRange(questions, holder(shard), block.NameOf(namespace, pack, shard), span), start+span.Length
			readers = append(readers, holder(shard))
		}
		path := ""
		if w != nil {
			path = paths[i]
		}
		glances = append(glances, glance{namespace, pack, spanIn(pack, ranges[2*i], end-ranges[2*i]), quorum{readers, len(readers), path}})
	}
	glances, standings, sound := p.hearRanges(questions, glances)
	if sound && w != nil {
		w.heard, w.glances = Older(w.heard, began), append(w.glances, glances...)
		for _, each := range standings {
			w.Add(each.Standing, each.path)
		}
	}
	return sound
}

// standIn is what the other stores of a pack have said in place of a glance's.
type standIn struct {
	Standing
	path string
}

// hearRanges puts the questions. If some store is late, the others of its packs are asked too, and whichever are first have read the
// range. It returns the glances that their own stores have answered for, and the standings that take the place of the rest.
func (p *Packs) hearRanges(questions []rangeQuestion, glances []glance) (read []glance, others []standIn, sound bool) {
	type answer struct {
		store transport.Peer
		sound bool
	}
	answers, pending, began := make(chan answer, len(questions)), map[transport.Peer]bool{}, time.Now()
	for _, q := range questions {
		pending[q.store] = true
		p.stores.StartUnsound(q.store, q.names, q.spans, stragglerTimeout, func(unsound []byte, err error) {
			if errors.Is(err, context.DeadlineExceeded) {
				p.laggards.add(q.store.Node)
			}
			answers <- answer{q.store, err == nil && len(unsound) == 0}
		})
	}
	var hedge <-chan time.Time
	repeats := 0
	if delay := p.beginSmallRead(); delay > 0 {
		hedge = time.After(delay)
		defer func() { p.readHaste.note(repeats) }()
	}
	ctx, cancel := context.WithCancel(context.Background())
	defer cancel()
	var late []glance
	var readByAll <-chan []Standing
	for len(pending) > 0 {
		select {
		case a := <-answers:
			if !a.sound {
				return nil, nil, false
			}
			delete(pending, a.store)
			p.readPace.observe(0, time.Since(began))
		case <-hedge:
			read, late = splitByAnswer(glances, pending)
			if !slices.ContainsFunc(late, func(g glance) bool { return g.span.Length > store.SmallBytes }) {
				readByAll = p.askAllAbout(ctx, late, 0)
				for _, g := range late {
					repeats += len(g.pack.Shards)
				}
			}
		case standings := <-readByAll:
			if !slices.ContainsFunc(standings, func(s Standing) bool { return !s.Readable() }) {
				for i, standing := range standings {
					others = append(others, standIn{standing, late[i].readers.path})
				}
				return read, others, true
			}
		}
	}
	return glances, nil, true
}

func splitByAnswer(glances []glance, pending map[transport.Peer]bool) (answered, late []glance) {
	for _, g := range glances {
		if slices.ContainsFunc(g.readers.stores, func(store transport.Peer) bool { return pending[store] }) {
			late = append(late, g)
		} else {
			answered = append(answered, g)
		}
	}
	return answered, late
}

// ConfirmRanges is ConfirmReadable that has the stores read only each pack's range, if the packs have ranges. Rot elsewhere in a pack
// is no reason to refuse them.
func (p *Packs) ConfirmRanges(ctx context.Context, namespace uint64, packs []*blockpb.Pack, ranges []uint32, readBytes int) []Standing {
	spans, bytes := wholeShards(packs, readBytes)
	if len(ranges) == 2*len(packs) {
		for i, pack := range packs {
			if start, end := ranges[2*i], ranges[2*i+1]; start < end && end <= pack.Size {
				spans[i] = spanIn(pack, start, end-start)
			}
		}
	}
	in := p.newInquiry(allIn(namespace), packs, spans)
	in.hurried = !p.unhurried
	return in.run(ctx, readingTimeout(bytes), (*Standing).Readable)
}

// seemsWhole reports whether nothing is known against any of a pack's shards.
func (p *Packs) seemsWhole(pack *blockpb.Pack) bool {
	m := p.maps.Map()
	return !slices.ContainsFunc(pack.Shards, func(shard *blockpb.Shard) bool {
		node := m.Node(shard.Node)
		return shard.Faulty || node.GetIncarnation() != shard.Incarnation || node.GetDown() || node.GetStoreDead() || p.net.Suspect(shard.Node)
	})
}

func (p *Packs) cheapestCopy(pack *blockpb.Pack) *blockpb.Shard {
	for _, shard := range pack.Shards {
		if shard.Node == p.net.Self().Node {
			return shard
		}
	}
	i := rand.IntN(len(pack.Shards))
	if !p.seemsPrompt(pack.Shards[i].Node) || p.stallers.has(pack.Shards[i].Node) {
		i++
	}
	return pack.Shards[i%len(pack.Shards)]
}

func addRange(questions []rangeQuestion, to transport.Peer, name block.ShardName, span *storepb.Span) []rangeQuestion {
	i := slices.IndexFunc(questions, func(q rangeQuestion) bool { return q.store == to })
	if i < 0 {
		i, questions = len(questions), append(questions, rangeQuestion{store: to})
	}
	questions[i].names, questions[i].spans = name.Append(questions[i].names), append(questions[i].spans, span)
	return questions
}
