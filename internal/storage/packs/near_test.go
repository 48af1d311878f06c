package packs

import (
	"testing"

	"github.com/tidewater-imaging/varve/internal/base/block"
	"github.com/tidewater-imaging/varve/proto/clusterpb"
)

func TestABusyWritersCopiesPreferItsOwnStoreAndSpareALeader(t *testing.T) {
	t.Parallel()
	const self, leader, writes = 1, 2, 1000
	r := newRig(t, 12)
	m := r.maps.Map()
	r.maps.Merge(&clusterpb.Delta{
		ClusterId: m.ClusterID(), Epoch: m.Epoch() + 1, Homes: []*clusterpb.Home{{Id: 1, Nodes: []uint32{leader}, Gateways: []uint32{self}}},
	})
	p := New(r.mesh.Net(self), r.maps, block.NewBuffers(0))
	shares := func(s *block.Scheme, busy bool) map[uint32]int {
		counts := map[uint32]int{}
		for range writes {
			w := &write{Packs: p, busy: busy, shardBytes: 1000}
			must(t, w.placeNear(s))
			for _, store := range w.placement.Chosen {
				counts[store.Id]++
			}
		}
		return counts
	}
	if got := shares(copies(), true); got[self] < writes*9/10 || got[leader] > writes/20 {
		t.Errorf("a busy writer's copies went to %v", got)
	}
	if got := shares(copies(), false); got[self] > writes/2 || got[leader] < writes/8 {
		t.Errorf("a quiet writer's copies went to %v", got)
	}
	if got := shares(stripe(), true); got[self] > writes*9/10 || got[leader] < writes/2 {
		t.Errorf("stripes went to %v", got)
	}
}
