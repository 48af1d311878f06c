package console

import (
	"testing"

	"github.com/tidewater-imaging/varve/proto/varvepb"
)

func TestTheClustersPageCountsNoSilentNodeAsUpAndPutsErrorsFirst(t *testing.T) {
	page := clusterPage{&varvepb.StatusResponse{
		NodesUp: 3, NodesSilent: []string{"n1", "n2"},
		Problems: []*varvepb.Problem{{Code: "NODE_DOWN", Severity: "warn"}, {Code: "GROUP_NO_MAJORITY", Severity: "error"}},
	}}
	if page.NodesAnswering() != 1 || page.WorstFirst()[0].Code != "GROUP_NO_MAJORITY" {
		t.Errorf("%d nodes are up, and the problems are %v", page.NodesAnswering(), page.WorstFirst())
	}
}
