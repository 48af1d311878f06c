package collect

import (
	"slices"

	"github.com/tidewater-imaging/varve/internal/base/block"
	"github.com/tidewater-imaging/varve/internal/metadata/namespace"
	"github.com/tidewater-imaging/varve/proto/blockpb"
	"github.com/tidewater-imaging/varve/proto/varvepb"
)

// This is how blocks are shared out among new packs. A path that has been overwritten is likely to be so again, and a new one is not.
// If their blocks are kept apart, some packs die whole and the others stay whole, and compaction has to copy neither.

// byKind returns the blocks of new paths and then those that overwrite others. They stay as they are if either kind would make a runt.
func byKind(places []*blockpb.Place) [][]*blockpb.Place {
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
	if min(bytesOf(kinds[0]), bytesOf(kinds[1])) < block.RuntBytes {
		return [][]*blockpb.Place{places}
	}
	return kinds
}

// stripesByKind is for blocks that one swap is sure to take.
func stripesByKind(places []*blockpb.Place, stripe *block.Scheme) (loads []*load) {
	for _, kind := range byKind(places) {
		loads = append(loads, &load{scheme: stripe, places: kind, bytes: int(bytesOf(kind))})
	}
	return loads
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
		if sum += uint64(place.Block.GetSize()); sum > bytes && i > 0 {
			return places[:i]
		}
	}
	return places
}

// gather lets small blocks of one scheme share packs, in the order that they come in. A large block stays alone.
func gather(places []*blockpb.Place, settings *varvepb.Settings, schemeOf func(i int) *block.Scheme) (loads []*load) {
	filling := map[[2]uint32]*load{}
	for i, place := range places {
		scheme, size := schemeOf(i), int(place.Block.GetSize())
		key, large := [2]uint32{scheme.GetData(), scheme.GetParity()}, block.IsLarge(settings, size)
		l := filling[key]
		if l == nil || large || l.bytes+size > maxGatheredBytes || namespace.FillsSwap(len(l.places), uint64(l.bytes)) {
			l = &load{scheme: scheme}
			if loads = append(loads, l); !large {
				filling[key] = l
			}
		}
		l.places, l.bytes = append(l.places, place), l.bytes+size
	}
	return loads
}
