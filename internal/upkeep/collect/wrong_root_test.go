package collect

import (
	"strings"
	"testing"

	"github.com/tidewater-imaging/varve/internal/base/block"
	"github.com/tidewater-imaging/varve/internal/base/errs"
	"github.com/tidewater-imaging/varve/internal/gateway/read"
	"github.com/tidewater-imaging/varve/proto/clusterpb"
)

// entomb puts a tombstone that no log has in the map of the root's leader, which is the one that all of the rig share.
func (r *rig) entomb(ns *clusterpb.Namespace) {
	m, wrong := r.maps.Map(), ns.CloneVT()
	wrong.Epoch, wrong.Tombstone = m.Epoch()+1, &clusterpb.Tombstone{SealIndex: 1}
	delta := m.Since(m.Epoch()).CloneVT()
	delta.Epoch, delta.Namespaces = wrong.Epoch, []*clusterpb.Namespace{wrong}
	r.maps.Merge(delta)
	if r.maps.Map().NamespaceByID(ns.Id).GetTombstone() == nil {
		r.t.Fatal("the map has not taken the tombstone")
	}
}

func TestATombstoneThatOnlyTheRootsLeaderHasErasesNothing(t *testing.T) {
	r := newRig(t)
	ns := r.create("tiles", 1<<20)
	r.commit(ns, files{"a": random(1000)})
	r.entomb(ns)
	// A question that is not answered in time decides nothing, and so shows nothing.
	for range 10 {
		if ruled := newJudges(r.config(firstStore)).secondWord(t.Context(), []block.ShardName{{Namespace: ns.Id}}); len(ruled.erase) > 0 {
			t.Fatal("shards of a namespace that was never sealed are erased on the word of the root's leader")
		}
	}
}

// The node believes its map, but never says that the namespace is gone. The test above shows that nothing is erased.
func TestAWrongTombstoneThatReachesTheMapHidesNoFile(t *testing.T) {
	r := newRig(t)
	ns := r.create("tiles", 1<<20)
	r.commit(ns, files{"a": random(1000)})
	r.entomb(ns)
	r.eventually("the map is blamed", func() bool {
		d, err := r.gateway.Reads.Open(t.Context(), read.Address{Namespace: ns.Name, Path: "a", Range: read.Range{Length: 1}})
		if err == nil {
			d.Close()
		}
		if !errs.Is(err, errs.Unavailable) {
			t.Fatalf("a namespace that was never sealed gives %v", err)
		}
		return strings.Contains(err.Error(), "this node's map")
	})
}
