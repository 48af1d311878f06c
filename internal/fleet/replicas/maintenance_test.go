package replicas

import (
	"slices"
	"testing"
	"time"

	"github.com/tidewater-imaging/varve/proto/clusterpb"
)

func TestAVoterInMaintenanceStaysWhileOneThatDiesBesideItIsReplaced(t *testing.T) {
	p := newPaper(t, "abcdefg")
	p.settle()
	id := p.found(1, 5, on(1, 2, 3, 4, 5))
	p.settle()
	nodes, generation := p.nodes(id), p.m().NamespaceByID(id).ReplicaSet.Generation
	p.alter(nodes[0], func(n *clusterpb.Node) { n.Maintenance = &clusterpb.Maintenance{} })
	p.downFor(nodes[0], time.Hour)
	if now := p.m().NamespaceByID(id).ReplicaSet.Generation; now != generation {
		t.Fatalf("%d replicas were copied", now-generation)
	}
	p.downFor(nodes[1], time.Hour)
	if now := p.nodes(id); !slices.Contains(now, nodes[0]) || slices.Contains(now, nodes[1]) {
		t.Fatalf("its voters were %v, and are %v", nodes, now)
	}
	p.alter(nodes[0], func(n *clusterpb.Node) { n.Maintenance = nil })
	p.settle()
	if now := p.nodes(id); slices.Contains(now, nodes[0]) {
		t.Errorf("after its maintenance, the voters are still %v", now)
	}
}
