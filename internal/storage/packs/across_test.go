package packs

import (
	"bytes"
	"testing"

	"github.com/tidewater-imaging/varve/internal/base/block"
	"github.com/tidewater-imaging/varve/proto/blockpb"
	"github.com/tidewater-imaging/varve/proto/clusterpb"
)

func TestABlockIsReadAcrossItsStripeOnlyAroundADataShardAndOnlyIfEverySliceIsRight(t *testing.T) {
	t.Parallel()
	r := newRig(t, 9)
	p := r.write(stripe(), 7*block.SliceBytes+777)
	placeOf := func(p sample) *blockpb.Place {
		place := p.place(0)
		place.SliceHashes = new(block.Hasher).Describe(p.data).SliceHashes
		return place
	}
	for _, step := range []struct {
		down   int
		across bool
	}{{8, false}, {1, true}, {5, true}} {
		r.editNode(p.Shards[step.down].Node, func(n *clusterpb.Node) { n.Down = true })
		if got := r.BestReadAcross(placeOf(p)); got != step.across {
			t.Fatalf("with shard %d down too, it is read across: %v", step.down, got)
		}
	}
	into := make([]byte, len(p.data))
	if !r.ReadAcross(t.Context(), namespace, placeOf(p), into) || !bytes.Equal(into, p.data) {
		t.Fatal("it was not read right")
	}
	if r.ReadAcross(t.Context(), namespace, placeOf(r.falsified(p, only(6))), into) {
		t.Error("bytes that were rebuilt from a false shard have passed")
	}
	r.editNode(p.Shards[0].Node, func(n *clusterpb.Node) { n.Down = true })
	if r.BestReadAcross(placeOf(p)) {
		t.Error("it is read across with too few stores")
	}
}
