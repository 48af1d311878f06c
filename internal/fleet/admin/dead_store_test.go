package admin

import (
	"slices"
	"testing"

	"github.com/tidewater-imaging/varve/internal/metadata/cluster"
	"github.com/tidewater-imaging/varve/proto/clusterpb"
	"github.com/tidewater-imaging/varve/proto/fleetpb"
	"github.com/tidewater-imaging/varve/proto/varvepb"
)

func TestAFailedStoreShowsBeforeTheRootHasHeardOfIt(t *testing.T) {
	node := &clusterpb.Node{Id: 1, Incarnation: 1, Epoch: 1, Name: "n1", Store: true, FreeBytes: 1 << 40}
	for _, dead := range []bool{false, true} {
		r := report{
			StatusResponse: &varvepb.StatusResponse{}, m: cluster.NewMap(&clusterpb.Delta{Epoch: 1, Nodes: []*clusterpb.Node{node}}),
			deadStores: nodeReports{{node, &fleetpb.Report{StoreDead: dead}}}.deadStores(),
		}
		if r.addNodes(); slices.ContainsFunc(r.Problems, func(p *varvepb.Problem) bool { return p.Code == "STORE_DISK_FAILED" }) != dead {
			t.Errorf("a store says that it is dead: %v, and the problems are %v", dead, r.Problems)
		}
	}
}
