package salvage

import (
	"errors"
	"testing"

	"github.com/tidewater-imaging/varve/internal/metadata/cluster"
	"github.com/tidewater-imaging/varve/proto/clusterpb"
)

func TestNoOldDiskIsRecalledThatWouldGiveAnotherNamespaceAMajority(t *testing.T) {
	nodes := []*clusterpb.Node{{Id: 1, Name: "n1", Incarnation: 1}, {Id: 2, Name: "n2", Incarnation: 1}, {Id: 3, Name: "n3", Incarnation: 1}, {Id: 4, Name: "n4", Incarnation: 1}}
	on := func(id uint64, name string, hosts ...*clusterpb.Node) *clusterpb.Namespace {
		ns := &clusterpb.Namespace{Id: id, Name: name, ReplicaSet: &clusterpb.ReplicaSet{}}
		for _, host := range hosts {
			replica := uint64(cluster.Replica(host, 1))
			ns.Replicas, ns.ReplicaSet.Replicas = append(ns.Replicas, replica), append(ns.ReplicaSet.Replicas, &clusterpb.Replica{Id: replica})
		}
		return ns
	}
	m := cluster.NewMap(&clusterpb.Delta{Nodes: nodes, Namespaces: []*clusterpb.Namespace{on(7, "lost", nodes[1:]...), on(8, "other", nodes[:3]...)}})
	found := findings{{node: nodes[0]}}
	for _, node := range nodes[1:] {
		found = append(found, finding{node: node, err: errors.New("it is silent")})
	}
	if got := found.recallable(m, 7).String(); got != "n4" {
		t.Errorf("it would call on %q", got)
	}
}
