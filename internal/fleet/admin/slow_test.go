package admin

import (
	"slices"
	"strings"
	"testing"

	"github.com/tidewater-imaging/varve/internal/metadata/cluster"
	"github.com/tidewater-imaging/varve/proto/clusterpb"
	"github.com/tidewater-imaging/varve/proto/fleetpb"
	"github.com/tidewater-imaging/varve/proto/varvepb"
)

func TestStatusNamesEverySlowNodeAndWarnsOfOneThatStillLeads(t *testing.T) {
	var nodes []*clusterpb.Node
	var reports nodeReports
	for i, slowness := range []cluster.Slowness{cluster.SlowLink, cluster.SlowLogDisk, cluster.SlowStoreDisk, cluster.Outpaced} {
		node := &clusterpb.Node{Id: uint32(i + 1), Name: "abcd"[i : i+1], Incarnation: 1, Gateway: true, Store: true, Meta: true, Slow: uint32(slowness)}
		said := &fleetpb.Report{SlowSeconds: handOverSeconds, Leading: make([]*fleetpb.Replica, i)}
		nodes, reports = append(nodes, node), append(reports, nodeReport{node: node, Report: said})
	}
	r := report{StatusResponse: &varvepb.StatusResponse{}, m: cluster.NewMap(&clusterpb.Delta{Epoch: 1, Nodes: nodes})}
	var named []string
	for _, node := range describe(r.m, nodes) {
		named = append(named, node.SlowCause+":"+strings.Join(node.Slow, " "))
	}
	if want := []string{"network:leader store gateway", "disk:leader", "disk:store", ":"}; !slices.Equal(named, want) {
		t.Errorf("the nodes are slow as %q", named)
	}
	if r.addSlow(reports); len(r.Problems) != 1 || !strings.HasSuffix(r.Problems[0].Message, ": b (its disk)") {
		t.Errorf("the problems are %v", r.Problems)
	}
}
