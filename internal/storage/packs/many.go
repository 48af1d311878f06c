package packs

import (
	"context"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/tidewater-imaging/varve/internal/base/background"
	"github.com/tidewater-imaging/varve/internal/base/block"
	"github.com/tidewater-imaging/varve/internal/base/errs"
	"github.com/tidewater-imaging/varve/internal/base/transport"
	"github.com/tidewater-imaging/varve/internal/storage/store"
	"github.com/tidewater-imaging/varve/proto/blockpb"
)

const readsAtOnce = 16

// Wanted is a whole block that ReadMany is to read, and why it could not.
type Wanted struct {
	Namespace uint64
	Place     *blockpb.Place
	Into      []byte
	Err       error

	// givenBytes have come from the shards in `from`. A hash alone proves nothing, since the buffer may have held the very block.
	givenBytes int
	from       shardSet
}

// ReadMany is Read for many blocks of any namespaces. It asks few stores, this node's
// first, and each for all that it is to give at once. Whatever that does not yield is read the usual way.
func (p *Packs) ReadMany(ctx context.Context, wanted []Wanted) {
	b := batch{Packs: p, ranges: map[transport.Peer][]store.Range{}, takers: map[transport.Peer][]*Wanted{}}
	for rest := byPlace(wanted); len(rest) > 0; {
		n := 1
		for n < len(rest) && rest[n].Namespace == rest[0].Namespace && samePack(rest[n].Place, rest[0].Place) {
			n++
		}
		b.plan(rest[0].Namespace, rest[:n])
		rest = rest[n:]
	}
	b.fetch(ctx)

	var work errgroup.Group
	work.SetLimit(readsAtOnce)
	var slice background.Slice
	for i := range wanted {
		slice.GiveWay()
		if w := &wanted[i]; w.Err == nil && (w.givenBytes < len(w.Into) || !matches(w.Place.Block, w.Into)) {
			work.Go(func() error {
				w.Err = p.readAlone(ctx, w)
				return nil
			})
		}
	}
	_ = work.Wait() // Each has its own error.
}

// readAlone goes on from wrong bytes just as Read would, so that the shard which gave them is found.
func (p *Packs) readAlone(ctx context.Context, w *Wanted) error {
	if w.givenBytes < len(w.Into) {
		return p.Read(ctx, w.Namespace, w.Place, 0, w.Into)
	}
	r := p.newReader(w.Namespace, w.Place.Pack)
	r.used = w.from
	return r.readAgain(ctx, w.Place, 0, w.Into)
}

// byPlace brings each pack's blocks together, in order, so that they take one read.
func byPlace(wanted []Wanted) []*Wanted {
	type key struct {
		numbers [5]uint64
		*Wanted
	}
	keys, sorted := make([]key, len(wanted)), make([]*Wanted, len(wanted))
	for i := range wanted {
		w, id := &wanted[i], wanted[i].Place.GetPack().GetId()
		keys[i] = key{[...]uint64{w.Namespace, id.GetLease(), id.GetWriter(), id.GetNumber(), uint64(w.Place.GetOffset())}, w}
	}
	slices.SortFunc(keys, func(a, b key) int { return slices.Compare(a.numbers[:], b.numbers[:]) })
	for i, k := range keys {
		sorted[i] = k.Wanted
	}
	return sorted
}

func samePack(a, b *blockpb.Place) bool {
	x, y := a.GetPack().GetId(), b.GetPack().GetId()
	return x.GetLease() == y.GetLease() && x.GetWriter() == y.GetWriter() && x.GetNumber() == y.GetNumber()
}

// batch is what each store is asked for.
type batch struct {
	*Packs
	ranges map[transport.Peer][]store.Range
	// takers has the block of each range.
	takers map[transport.Peer][]*Wanted
}

// plan adds the small blocks of one pack, as far as they lie in shards that are expected to answer.
func (b *batch) plan(namespace uint64, blocks []*Wanted) {
	for _, w := range blocks {
		w.givenBytes, w.from = 0, 0
		w.Err = checkPlace(w.Place, 0, len(w.Into))
		if w.Err == nil && len(w.Into) != int(w.Place.Block.Size) {
			w.Err = errs.New(errs.Invalid, "a block of %d bytes does not fill %d", w.Place.Block.Size, len(w.Into))
		}
	}
	if blocks[0].Err != nil {
		return
	}
	r := b.newReader(namespace, blocks[0].Place.Pack)
	if asked := slices.IndexFunc(r.pack.Shards, func(s *blockpb.Shard) bool { return b.ranges[holder(s)] != nil }); asked >= 0 {
		r.first = asked
	}
	r.preferOwn()
	bestCopy, _ := r.best(0)
	for _, w := range blocks {
		if w.Err != nil || len(w.Into) > store.SmallBytes || int(w.Place.Offset)+len(w.Into) > int(r.pack.Size) {
			continue
		}
		var room [2]piece
		for _, p := range r.appendPieces(room[:0], int(w.Place.Offset), w.Into) {
			if r.data == 1 {
				p.shard = bestCopy
			}
			if r.prospect(p.shard) == sound {
				shard := r.pack.Shards[p.shard]
				b.ranges[holder(shard)] = append(b.ranges[holder(shard)], store.Range{Name: block.NameOf(namespace, r.pack, shard), Offset: p.offset, Into: p.into})
				b.takers[holder(shard)], w.from = append(b.takers[holder(shard)], w), w.from|only(p.shard)
			}
		}
	}
}

// fetch does not wait long for a store, since Read can go around it.
func (b *batch) fetch(ctx context.Context) {
	var work errgroup.Group
	work.SetLimit(readsAtOnce)
	for from, ranges := range b.ranges {
		work.Go(func() error {
			b.stores.GetMany(ctx, from, ranges, baseTimeout/timeoutPerLag)
			return nil
		})
	}
	_ = work.Wait()
	for from, ranges := range b.ranges {
		for i, w := range b.takers[from] {
			if ranges[i].Filled {
				w.givenBytes += len(ranges[i].Into)
			}
		}
	}
}
