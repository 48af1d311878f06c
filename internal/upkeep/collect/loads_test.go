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
	settings := &varvepb.Settings{BlockSize: new(uint32(32 << 10))}
	var places []*blockpb.Place
	for i := range 200 {
		places = append(places, &blockpb.Place{Block: &blockpb.Block{Size: 4 << 10, Overwrites: i%5 > 0}, Offset: uint32(i)})
		var all []*blockpb.Place
		for _, l := range cutByKind(places, settings) {
			mixed := slices.ContainsFunc(l.places, func(p *blockpb.Place) bool { return p.Block.Overwrites != l.places[0].Block.Overwrites })
			runt := l.bytes < block.FairStripeBytes(settings)
			if all = append(all, l.places...); mixed && i >= 15 || runt && i >= 3 || l.bytes > 32<<10 || l.bytes != int(bytesOf(l.places)) {
				t.Fatalf("of %d blocks, a stripe has %d bytes in %v", len(places), l.bytes, l.places)
			}
		}
		if slices.SortFunc(all, func(a, b *blockpb.Place) int { return int(a.Offset) - int(b.Offset) }); !slices.Equal(all, places) {
			t.Fatalf("%d blocks have become %d", len(places), len(all))
		}
	}
}
