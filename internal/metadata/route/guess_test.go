package route

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/tidewater-imaging/varve/internal/base/errs"
	"github.com/tidewater-imaging/varve/internal/base/transport"
	"github.com/tidewater-imaging/varve/internal/base/transport/transporttest"
	"github.com/tidewater-imaging/varve/internal/metadata/cluster"
	"github.com/tidewater-imaging/varve/internal/metadata/consensus"
	"github.com/tidewater-imaging/varve/proto/clusterpb"
	"github.com/tidewater-imaging/varve/proto/metapb"
	pb "github.com/tidewater-imaging/varve/proto/namespacepb"
)

// withStalledVoter has three voters that find version 7 to lack a file, of which the first leads and one says nothing.
func withStalledVoter(t *testing.T, stalled uint32) (*Client, *clusterpb.Namespace, *pb.Query) {
	mesh, maps := transporttest.InMemory(t, 4), cluster.NewCache()
	ns := &clusterpb.Namespace{Id: 1 << 40, Name: "tiles", Epoch: 1}
	for node := uint32(1); node <= 3; node++ {
		ns.Replicas = append(ns.Replicas, uint64(consensus.NewReplicaID(mesh.Net(node).Self(), 1)))
		mesh.Net(node).Handle(KindQuery, func(_ transport.Peer, _ []byte, reply transport.Reply) {
			reply(&metapb.Reply{Body: Encode(&pb.Answer{VouchedAmong: ns.Replicas, Many: []*pb.Located{{At: 7, Error: errs.New(errs.NotFound, "no such path")}}})}, nil)
		})
	}
	maps.Merge(&clusterpb.Delta{ClusterId: transporttest.ClusterID, Epoch: 1, Namespaces: []*clusterpb.Namespace{ns}})
	mesh.Cut(stalled)
	c := NewClient(mesh.Net(4), maps)
	c.leaders.Store(ns.Id, consensus.ReplicaID(ns.Replicas[0]))
	return c, ns, &pb.Query{Ref: "v7", Op: &pb.Query_LocateMany{LocateMany: &pb.LocateMany{Files: []*pb.Locate{{Path: "a"}}}}}
}

func TestAGuessDoesNotWaitForAStalledLeader(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, ns, query := withStalledVoter(t, 1)
		began := time.Now()
		if answer := c.Guess(ns, query, true); answer == nil || time.Since(began) > 2*lateGuess {
			t.Errorf("got %v after %v", answer, time.Since(began))
		}
		if answer := c.Guess(ns, query, false); answer != nil || time.Since(began) > 2*guessTimeout {
			t.Errorf("a quiet caller got %v after %v", answer, time.Since(began))
		}
	})
}

func TestAnotherFollowerVouchesForAStalledOneButNotForTheLeader(t *testing.T) {
	for stalled := uint32(1); stalled <= 3; stalled++ {
		synctest.Test(t, func(t *testing.T) {
			c, ns, query := withStalledVoter(t, stalled)
			began := time.Now()
			answer, _ := c.QueryVouched(t.Context(), ns, query)
			if found := answer != nil; found != (stalled != 1) || found && time.Since(began) >= lateVoucher {
				t.Errorf("with voter %d stalled, got %v after %v", stalled, answer, time.Since(began))
			}
		})
	}
}
