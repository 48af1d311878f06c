package admin

import (
	"strings"
	"testing"

	"github.com/tidewater-imaging/varve/internal/base/transport"
	"github.com/tidewater-imaging/varve/internal/fleet/rollback"
	"github.com/tidewater-imaging/varve/internal/metadata/cluster"
	"github.com/tidewater-imaging/varve/proto/clusterpb"
	"github.com/tidewater-imaging/varve/proto/varvepb"
)

// votersOnThreeOfFour has the namespace's replicas on the first three nodes.
func votersOnThreeOfFour() (m *cluster.Map, ns *clusterpb.Namespace, nodes []*clusterpb.Node) {
	ns = &clusterpb.Namespace{Id: 7, ReplicaSet: &clusterpb.ReplicaSet{}}
	for id := range uint32(4) {
		nodes = append(nodes, &clusterpb.Node{Id: id + 1, Incarnation: 1})
	}
	for _, voter := range nodes[:3] {
		replica := uint64(cluster.Replica(voter, 1))
		ns.Replicas, ns.ReplicaSet.Replicas = append(ns.Replicas, replica), append(ns.ReplicaSet.Replicas, &clusterpb.Replica{Id: replica})
	}
	return cluster.NewMap(&clusterpb.Delta{Nodes: nodes, Namespaces: []*clusterpb.Namespace{ns}}), ns, nodes
}

func TestNobodyIsToldToWipeOrRemoveTheMajorityThatAGroupWaitsFor(t *testing.T) {
	m, _, nodes := votersOnThreeOfFour()
	for awaited, advised := range map[[2]int]bool{{1, 2}: false, {2, 3}: true} {
		r := report{StatusResponse: &varvepb.StatusResponse{}, m: m}
		r.addWaits([]rollback.Wait{{Node: 1, Group: cluster.RootGroup, For: []transport.Peer{cluster.Peer(nodes[awaited[0]]), cluster.Peer(nodes[awaited[1]])}}}, nil)
		if said := r.Problems[0].Message; strings.Contains(said, "node rm") != advised || strings.Contains(said, "empty disk") != advised {
			t.Errorf("for the nodes %v it says: %s", awaited, said)
		}
	}
}

func TestANamespaceThatWaitsForAnotherVoterIsAskedByItsReplicasUnlessTheyLackCommits(t *testing.T) {
	m, ns, nodes := votersOnThreeOfFour()
	for _, behind := range []bool{false, true} {
		waits := []rollback.Wait{{Node: 1, Group: ns.Id, For: []transport.Peer{cluster.Peer(nodes[2])}, BehindNotes: behind}}
		if got := waitingFor(m, turnout{answered: map[uint32]bool{1: true, 2: true}}, waits, nodes[3:]); (len(got) == 0) != behind {
			t.Errorf("its voters lack commits: %v; these count as waiting: %v", behind, got)
		}
	}
}
