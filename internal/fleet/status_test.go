package fleet

import (
	"testing"

	"github.com/tidewater-imaging/varve/internal/cluster"
	"github.com/tidewater-imaging/varve/proto/clusterpb"
	"github.com/tidewater-imaging/varve/proto/varvepb"
)

func TestAGroupIsDegradedOnceAVoterWithoutASuccessorIsDismissed(t *testing.T) {
	for voters, want := range map[uint32]int{3: 1, 4: 0} {
		ns := &clusterpb.Namespace{Id: 9, Name: "tiles", Seating: &clusterpb.Seating{Size: 3}}
		delta := &clusterpb.Delta{Namespaces: []*clusterpb.Namespace{ns}}
		for id := range voters {
			node := &clusterpb.Node{Id: id + 1, Incarnation: 1, Meta: true}
			seat := &clusterpb.Seat{Replica: uint64(cluster.Replica(node, 1)), Stage: cluster.Voter}
			delta.Nodes, ns.Replicas, ns.Seating.Seats = append(delta.Nodes, node), append(ns.Replicas, seat.Replica), append(ns.Seating.Seats, seat)
		}
		ns.Seating.Seats[0].Stage = cluster.Leaving
		r := report{&varvepb.StatusResponse{}, cluster.NewMap(delta)}
		r.addGroups()
		if got := countFunc(r.Problems, func(p *varvepb.Problem) bool { return p.Code == "GROUP_DEGRADED" }); got != want {
			t.Errorf("with one of %d voters leaving, status says %v", voters, r.Problems)
		}
	}
}
