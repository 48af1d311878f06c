package admin

import (
	"slices"
	"testing"

	"github.com/tidewater-imaging/varve/internal/metadata/cluster"
	"github.com/tidewater-imaging/varve/proto/clusterpb"
	pb "github.com/tidewater-imaging/varve/proto/namespacepb"
	"github.com/tidewater-imaging/varve/proto/varvepb"
)

func TestAGroupIsDegradedOnceAVoterWithoutASuccessorIsDismissed(t *testing.T) {
	for voters, want := range map[uint32]int{3: 1, 4: 0} {
		ns := &clusterpb.Namespace{Id: 9, Name: "tiles", ReplicaSet: &clusterpb.ReplicaSet{Size: 3}}
		delta := &clusterpb.Delta{Namespaces: []*clusterpb.Namespace{ns}}
		for id := range voters {
			node := &clusterpb.Node{Id: id + 1, Incarnation: 1, Meta: true}
			replica := &clusterpb.Replica{Id: uint64(cluster.Replica(node, 1)), Stage: cluster.Voter}
			delta.Nodes, ns.Replicas, ns.ReplicaSet.Replicas = append(delta.Nodes, node), append(ns.Replicas, replica.Id), append(ns.ReplicaSet.Replicas, replica)
		}
		ns.ReplicaSet.Replicas[0].Stage = cluster.Leaving
		r := report{StatusResponse: &varvepb.StatusResponse{}, m: cluster.NewMap(delta)}
		r.addGroups()
		if got := countFunc(r.Problems, func(p *varvepb.Problem) bool { return p.Code == "GROUP_DEGRADED" }); got != want {
			t.Errorf("with one of %d voters leaving, status says %v", voters, r.Problems)
		}
	}
}

func TestNamespacesThatCannotAnswerAreAskedLast(t *testing.T) {
	on := func(id uint64, nodes ...uint32) *clusterpb.Namespace {
		ns := &clusterpb.Namespace{Id: id}
		for _, node := range nodes {
			ns.Replicas = append(ns.Replicas, uint64(cluster.Replica(&clusterpb.Node{Id: node, Incarnation: 1}, 1)))
		}
		return ns
	}
	dead, short, whole := on(1, 1, 2, 3), on(2, 3, 4, 5), on(3, 4, 5, 6)
	suspects := []*pb.Store{{Node: 1, Down: true}, {Node: 2, Down: true}, {Node: 3, Down: true}, {Node: 6, Incarnation: 2}}
	if got := likeliestFirst([]*clusterpb.Namespace{dead, short, whole}, suspects); !slices.Equal(got, []*clusterpb.Namespace{whole, short, dead}) {
		t.Errorf("the order is %v", got)
	}
}
