package packs

import (
	"context"
	"slices"

	"github.com/tidewater-imaging/varve/internal/base/errs"
	"github.com/tidewater-imaging/varve/proto/blockpb"
)

// FirstDamaged reads some distinct blocks of a lost pack as a download would, and returns the place in the list of the first that proves
// damaged. It is -1 if each has been read, or is only out of reach. The places need not name the pack.
func (p *Packs) FirstDamaged(ctx context.Context, namespace uint64, pack *blockpb.Pack, places []*blockpb.Place) int {
	ctx, cancel := context.WithTimeout(ctx, timeoutFor(int(pack.Size)))
	defer cancel()
	select {
	case p.triage <- struct{}{}:
		defer func() { <-p.triage }()
	case <-ctx.Done():
		return -1
	}
	wanted := make([]Wanted, len(places))
	for i, place := range places {
		at := &blockpb.Place{Block: place.Block, Pack: pack, Offset: place.Offset}
		wanted[i] = Wanted{Namespace: namespace, Place: at, Into: make([]byte, place.Block.Size)}
	}
	p.ReadMany(ctx, wanted)
	return slices.IndexFunc(wanted, func(w Wanted) bool { return errs.Is(w.Err, errs.Damaged) })
}
