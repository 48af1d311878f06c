package admin

import (
	"testing"

	"github.com/tidewater-imaging/varve/internal/base/transport"
	"github.com/tidewater-imaging/varve/internal/fleet/rollback"
	"github.com/tidewater-imaging/varve/internal/metadata/cluster"
	"github.com/tidewater-imaging/varve/proto/clusterpb"
)

func TestANamespaceThatWaitsForAnotherVoterIsAskedByItsReplicasUnlessTheyLackCommits(t *testing.T) {
	ns := &clusterpb.Namespace{Id: 7, ReplicaSet: &clusterpb.ReplicaSet{}}
	var nodes []*clusterpb.Node
	for id := range uint32(4) {
		nodes = append(nodes, &clusterpb.Node{Id: id + 1, Incarnation: 1})
	}
	for _, voter := range nodes[:3] {
		replica := uint64(cluster.Replica(voter, 1))
		ns.Replicas, ns.ReplicaSet.Replicas = append(ns.Replicas, replica), append(ns.ReplicaSet.Replicas, &clusterpb.Replica{Id: replica})
	}
	m := cluster.NewMap(&clusterpb.Delta{Nodes: nodes, Namespaces: []*clusterpb.Namespace{ns}})
	for _, behind := range []bool{false, true} {
		waits := []rollback.Wait{{Node: 1, Group: ns.Id, For: []transport.Peer{cluster.Peer(nodes[2])}, BehindNotes: behind}}
		if got := waitingFor(m, turnout{answered: map[uint32]bool{1: true, 2: true}}, waits, nodes[3:]); (len(got) == 0) != behind {
			t.Errorf("its voters lack commits: %v; these count as waiting: %v", behind, got)
		}
	}
}
