package host

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/tidewater-imaging/varve/internal/base/transport"
	"github.com/tidewater-imaging/varve/internal/metadata/consensus"
	"github.com/tidewater-imaging/varve/internal/metadata/level"
	"github.com/tidewater-imaging/varve/internal/metadata/namespace"
	"github.com/tidewater-imaging/varve/internal/metadata/route"
	"github.com/tidewater-imaging/varve/internal/metadata/tables"
	"github.com/tidewater-imaging/varve/proto/clusterpb"
	"github.com/tidewater-imaging/varve/proto/metapb"
	pb "github.com/tidewater-imaging/varve/proto/namespacepb"
)

// withSeals gives the first so many nodes a seal that no log has.
func withSeals(t *testing.T, sealed uint32, test func(g *trio)) {
	sealing := &pb.Command{Op: &pb.Command_Seal{Seal: &pb.Seal{}}}
	withPreparedTrio(t, func(g *trio) {
		g.mayNotAnswer, g.seed = true, func(node uint32, batch *tables.Batch) {
			if node > sealed {
				return
			}
			machine, err := namespace.Open(&batch.Reader)
			if err != nil || machine.Apply(batch, 1, route.Encode(namespace.NewEntry(level.Newest, 0, route.Encode(sealing)))).Error != nil {
				g.t.Fatalf("it was not sealed: %v", err)
			}
			machine.Finish(batch)
		}
	}, test)
}

func TestOneReplicaDoesNotSayThatANamespaceIsDeletedWhileTheOthersHaveIt(t *testing.T) {
	for _, sealed := range []uint32{1, 3} {
		withSeals(t, sealed, func(g *trio) {
			time.Sleep(10 * time.Second)
			for range 20 {
				answer := g.client.QueryStale(g.t.Context(), g.ns, &pb.Query{Ref: "v0", Op: &pb.Query_List{List: &pb.List{}}}, true)
				if answer.GetWithdrawn() != (sealed == 3) {
					g.t.Fatalf("%d of three replicas have a seal, and they gave %v", sealed, answer)
				}
			}
		})
	}
}

// The stores erase every block of a namespace that the root has been told is sealed.
func TestOneReplicasRowsDeleteNoNamespace(t *testing.T) {
	for _, sealed := range []uint32{1, 3} {
		withSeals(t, sealed, func(g *trio) {
			var told atomic.Bool
			g.nets[4].Handle(route.KindPropose, func(_ transport.Peer, _ []byte, reply transport.Reply) {
				told.Store(true)
				reply(&metapb.Reply{}, nil)
			})
			root := uint64(consensus.NewReplicaID(g.nets[4].Self(), 1))
			for _, maps := range g.maps[1:] {
				maps.Merge(&clusterpb.Delta{ClusterId: "c", Epoch: 1, Root: []uint64{root}, Namespaces: []*clusterpb.Namespace{g.ns}})
			}
			if time.Sleep(time.Minute); told.Load() != (sealed == 3) {
				g.t.Errorf("%d of three replicas have a seal, and the root was told to delete the namespace: %v", sealed, told.Load())
			}
		})
	}
}

// The others may be right, whether they serve the namespace or cannot be heard.
func TestOneReplicasSealIsNotBelievedWhileAnotherCouldSecondIt(t *testing.T) {
	withSeals(t, 1, func(g *trio) {
		defer g.openNotaries()()
		time.Sleep(10 * time.Second)
		ask := func(led bool) *pb.Answer {
			return g.client.QueryStale(g.t.Context(), g.ns, &pb.Query{Ref: "v0", Op: &pb.Query_List{List: &pb.List{}}}, led)
		}
		for range 20 {
			if answer := ask(false); answer != nil {
				g.t.Fatalf("in an outage one replica has a seal and two have none, and they gave %v", answer)
			}
		}
		for _, n := range g.nets[2:4] {
			n.Handle(route.KindQuery, func(transport.Peer, []byte, transport.Reply) {})
		}
		if answer := ask(true); answer != nil {
			g.t.Errorf("in a group that is led, the one replica that is heard gave %v", answer)
		}
		if answer := ask(false); !answer.GetWithdrawn() {
			g.t.Errorf("the last replica of an outage has a seal, and gave %v", answer)
		}
	})
}
