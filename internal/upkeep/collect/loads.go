package collect

import (
	"cmp"
	"slices"

	"github.com/tidewater-imaging/varve/internal/base/block"
	"github.com/tidewater-imaging/varve/internal/metadata/namespace/blocks"
	"github.com/tidewater-imaging/varve/proto/blockpb"
	"github.com/tidewater-imaging/varve/proto/varvepb"
)

// This is how blocks are shared out among new packs. A path that has been overwritten is likely to be so again, and a new one is not.
// If their blocks are kept apart, some packs die whole and the others stay whole, and compaction has to copy neither.

// byKind returns the blocks of new paths and then those that overwrite others. They stay as they are if either kind would make a runt.
func byKind(places []*blockpb.Place, settings *varvepb.Settings) [][]*blockpb.Place {
	sorted := make([]*blockpb.Place, 0, len(places))
	take := func(overwrites bool) []*blockpb.Place {
		first := len(sorted)
		for _, place := range places {
			if place.Block.GetOverwrites() == overwrites {
				sorted = append(sorted, place)
			}
		}
		return slices.Clip(sorted[first:])
	}
	kinds := [][]*blockpb.Place{take(false), take(true)}
	if min(bytesOf(kinds[0]), bytesOf(kinds[1])) < uint64(block.FairStripeBytes(settings)) {
		return [][]*blockpb.Place{places}
	}
	return kinds
}

// cutByKind is cut for blocks that one swap is sure to take.
func cutByKind(places []*blockpb.Place, settings *varvepb.Settings) (loads []*load) {
	for _, kind := range byKind(places, settings) {
		stripes := cut(kind, settings.GetStripe(), packBytes(settings))
		if n := len(stripes); n > 1 {
			shareOut(stripes[n-2], stripes[n-1], block.FairStripeBytes(settings))
		}
		loads = append(loads, stripes...)
	}
	return loads
}

// shareOut has a full stripe give its last blocks to the next, for as long as that is a runt and the smaller.
func shareOut(full, next *load, fairBytes int) {
	both, n := slices.Concat(full.places, next.places), len(full.places)
	for ; next.bytes < fairBytes && next.bytes+int(both[n-1].Block.GetSize()) < full.bytes; n-- {
		full.bytes, next.bytes = full.bytes-int(both[n-1].Block.GetSize()), next.bytes+int(both[n-1].Block.GetSize())
	}
	full.places, next.places = both[:n:n], both[n:]
}

func bytesIn(loads []*load) (bytes int) {
	for _, l := range loads {
		bytes += l.bytes
	}
	return bytes
}

func bytesOf(places []*blockpb.Place) (bytes uint64) {
	for _, place := range places {
		bytes += uint64(place.Block.GetSize())
	}
	return bytes
}

// atMost returns the first blocks that fit, and at least one.
func atMost(places []*blockpb.Place, bytes uint64) []*blockpb.Place {
	sum := uint64(0)
	for i, place := range places {
		sum += uint64(place.Block.GetSize())
		if sum > bytes && i > 0 {
			return places[:i]
		}
	}
	return places
}

// packBytes is the size that small blocks are gathered up to.
func packBytes(settings *varvepb.Settings) int {
	return min(maxGatheredBytes, int(cmp.Or(settings.GetBlockSize(), block.MaxBytes)))
}

// gather lets small blocks of one scheme share packs, in the order that they come in. A large block stays alone.
func gather(places []*blockpb.Place, settings *varvepb.Settings, schemeOf func(i int) *block.Scheme) (loads []*load) {
	filling := map[[2]uint32]*load{}
	for i, place := range places {
		scheme, size := schemeOf(i), int(place.Block.GetSize())
		key, large := [2]uint32{scheme.GetData(), scheme.GetParity()}, block.IsLarge(settings, size)
		l := filling[key]
		if l == nil || large || l.bytes+size > packBytes(settings) || blocks.FillsSwap(len(l.places), uint64(l.bytes)) {
			l = &load{scheme: scheme}
			loads = append(loads, l)
			if !large {
				filling[key] = l
			}
		}
		l.places, l.bytes = append(l.places, place), l.bytes+size
	}
	return loads
}

// cut makes stripes of blocks in their order, so that a survey can go on from the end of any.
func cut(places []*blockpb.Place, stripe *block.Scheme, bytes int) (loads []*load) {
	for len(places) > 0 {
		some := atMost(places, uint64(bytes))
		loads, places = append(loads, &load{scheme: stripe, places: some, bytes: int(bytesOf(some))}), places[len(some):]
	}
	return loads
}
