package route

import (
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tidewater-imaging/varve/internal/base/transport"
	"github.com/tidewater-imaging/varve/internal/base/transport/transporttest"
	"github.com/tidewater-imaging/varve/internal/metadata/cluster"
	"github.com/tidewater-imaging/varve/internal/metadata/consensus"
	"github.com/tidewater-imaging/varve/proto/clusterpb"
	"github.com/tidewater-imaging/varve/proto/metapb"
	pb "github.com/tidewater-imaging/varve/proto/namespacepb"
)

func TestRequestsThatASilentLeaderHoldsGoOnOnceItsSuccessorHasSpoken(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const gateway, moved, stays = 3, 7, 8
		mesh := transporttest.InMemory(t, 3)
		former, next := consensus.NewReplicaID(mesh.Net(1).Self(), 1), consensus.NewReplicaID(mesh.Net(2).Self(), 1)
		replicas := []uint64{uint64(former), uint64(next)}
		namespaces := map[uint64]*clusterpb.Namespace{moved: {Id: moved, Name: "a", Replicas: replicas}, stays: {Id: stays, Name: "b", Replicas: replicas}}
		maps := cluster.NewCache()
		maps.Merge(&clusterpb.Delta{Epoch: 1, Namespaces: []*clusterpb.Namespace{namespaces[moved], namespaces[stays]}})
		mesh.Net(1).Handle(KindPropose, func(transport.Peer, []byte, transport.Reply) {})
		mesh.Net(2).Handle(KindPropose, func(_ transport.Peer, _ []byte, reply transport.Reply) {
			reply(&metapb.Reply{Body: Encode(&pb.Result{})}, nil)
		})
		c := NewClient(mesh.Net(gateway), maps)
		c.HearElections()

		var answered [stays + 1]atomic.Int32
		for group, ns := range namespaces {
			c.leaders.Store(group, former)
			command := &pb.Command{Op: &pb.Command_Advance{Advance: &pb.Advance{}}}
			c.Start(ns, command, nil, func(_ *pb.Result, doubt Doubt, err error) {
				if err == nil && doubt {
					answered[group].Add(1)
				}
			})
			go func() {
				var doubt Doubt
				if _, err := c.Propose(t.Context(), ns, command, &doubt); err == nil && doubt {
					answered[group].Add(1)
				}
			}()
		}
		time.Sleep(AttemptTimeout / 5)
		elections := &metapb.Elections{Elections: []*metapb.Election{
			{Group: moved, Leader: uint64(next), Former: uint64(former)},
			{Group: stays, Leader: uint64(former), Former: uint64(former)}, // A node speaks only for itself.
		}}
		mesh.Net(2).Send(mesh.Net(gateway).Self(), transport.Control, KindElected, elections)
		time.Sleep(AttemptTimeout / 5)
		if answered[moved].Load() != 2 || answered[stays].Load() != 0 || c.Leader(moved) != next {
			t.Errorf("%d and %d requests are answered, and %v is taken to lead", answered[moved].Load(), answered[stays].Load(), c.Leader(moved))
		}
		time.Sleep(2 * AttemptTimeout)
	})
}
