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
		if w != nil {
			glances = append(glances, glance{namespace, pack, spanIn(pack, ranges[2*i], end-ranges[2*i]), quorum{readers, len(readers), paths[i]}})
		}
	}
	sound := make(chan bool, len(questions))
	for _, q := range questions {
		p.stores.StartUnsound(q.store, q.names, q.spans, stragglerTimeout, func(unsound []byte, err error) {
			if errors.Is(err, context.DeadlineExceeded) {
				p.laggards.add(q.store.Node)
			}
			sound <- err == nil && len(unsound) == 0
		})
	}
	for range questions {
		if !<-sound {
			return false
		}
	}
	if w != nil {
		w.heard, w.glances = Older(w.heard, began), append(w.glances, glances...)
	}
	return true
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
	if !p.seemsPrompt(pack.Shards[i].Node) {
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
