package collect

import (
	"slices"
	"testing"

	"github.com/tidewater-imaging/varve/internal/base/block"
	"github.com/tidewater-imaging/varve/proto/blockpb"
	"github.com/tidewater-imaging/varve/proto/varvepb"
)

func TestOverwritesGetStripesOfTheirOwnUnlessThatMakesARunt(t *testing.T) {
	t.Parallel()
	var places []*blockpb.Place
	for i := range 64 {
		places = append(places, &blockpb.Place{Block: &blockpb.Block{Size: 16 << 10, Overwrites: i%5 > 0}, Offset: uint32(i)})
		var all []*blockpb.Place
		for _, l := range stripesByKind(places, nil) {
			mixed := slices.ContainsFunc(l.places, func(p *blockpb.Place) bool { return p.Block.Overwrites != l.places[0].Block.Overwrites })
			runt := l.bytes < block.RuntBytes
			if all = append(all, l.places...); mixed && i >= 15 || runt && i >= 3 || l.bytes > maxGatheredBytes || l.bytes != int(bytesOf(l.places)) {
				t.Fatalf("of %d blocks, a stripe has %d bytes in %v", len(places), l.bytes, l.places)
			}
		}
		if slices.SortFunc(all, func(a, b *blockpb.Place) int { return int(a.Offset) - int(b.Offset) }); !slices.Equal(all, places) {
			t.Fatalf("%d blocks have become %d", len(places), len(all))
		}
	}
}

func TestSmallBlocksAreGatheredBeyondTheBlockSizeAndFullOnesStayAlone(t *testing.T) {
	t.Parallel()
	const fullBytes, smallBytes = 32 << 10, 16 << 10
	places := slices.Repeat([]*blockpb.Place{{Block: &blockpb.Block{Size: smallBytes}}}, maxGatheredBytes/smallBytes+1)
	places = slices.Insert(places, 1, &blockpb.Place{Block: &blockpb.Block{Size: fullBytes}})
	var sizes []int
	for _, l := range gather(places, &varvepb.Settings{BlockSize: new(uint32(fullBytes))}, func(int) *block.Scheme { return nil }) {
		sizes = append(sizes, l.bytes)
	}
	if !slices.Equal(sizes, []int{maxGatheredBytes, fullBytes, smallBytes}) {
		t.Fatalf("the packs have %v bytes", sizes)
	}
}
