package membership

import (
	"slices"
	"testing"

	"github.com/tidewater-imaging/varve/internal/base/transport"
	"github.com/tidewater-imaging/varve/internal/metadata/cluster"
	"github.com/tidewater-imaging/varve/proto/clusterpb"
)

func TestANodeWarmsItsCellAndItsHomesAndNothingElse(t *testing.T) {
	nodes := members(12, "abc")
	for i, store := range nodes[6:] {
		store.Store, store.Cell = true, uint32(i/3)
	}
	nodes[8].Down = true
	m := cluster.NewMap(&clusterpb.Delta{Nodes: nodes, Homes: []*clusterpb.Home{{Id: 1, Nodes: []uint32{1, 2, 3}, Gateways: []uint32{4}, Standby: 5, Cells: []uint32{0}}}})
	for id, want := range map[uint32][]uint32{1: {2, 3, 7, 8}, 4: {1, 2, 3, 7, 8}, 5: {1, 2, 3, 7, 8}, 6: nil, 7: {8}, 10: {11, 12}} {
		var got []uint32
		for _, path := range Neighbours(m, id) {
			if path.Lane == transport.Calls {
				got = append(got, path.To.Node)
			}
		}
		if !slices.Equal(got, want) {
			t.Errorf("node %d warms %v, not %v", id, got, want)
		}
	}
}
