package collect

import (
	"testing"

	"github.com/tidewater-imaging/varve/internal/base/block"
	"github.com/tidewater-imaging/varve/internal/base/knownbug"
	"github.com/tidewater-imaging/varve/proto/clusterpb"
)

// The root's leader answers from its map, which is the one that all of the rig share. No entry of any log has this tombstone.
func TestATombstoneThatOnlyTheRootsLeaderHasErasesNothing(t *testing.T) {
	r := newRig(t)
	ns := r.create("tiles", 1<<20)
	m, wrong := r.maps.Map(), ns.CloneVT()
	wrong.Epoch, wrong.Tombstone = m.Epoch()+1, &clusterpb.Tombstone{SealIndex: 1}
	delta := m.Since(m.Epoch()).CloneVT()
	delta.Epoch, delta.Namespaces = wrong.Epoch, []*clusterpb.Namespace{wrong}
	r.maps.Merge(delta)
	if r.maps.Map().NamespaceByID(ns.Id).GetTombstone() == nil {
		t.Fatal("the map has not taken the tombstone")
	}
	// A question that is not answered in time decides nothing, and so shows nothing.
	var ruled ruling
	for try := 0; try < 10 && len(ruled.erase) == 0; try++ {
		ruled = newJudges(r.config(firstStore)).secondWord(t.Context(), []block.ShardName{{Namespace: ns.Id}})
	}
	knownbug.Expect(t, "wrong-root", len(ruled.erase) > 0, "shards of a namespace that was never sealed are erased on the word of the root's leader")
}
