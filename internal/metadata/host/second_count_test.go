package host

import (
	"testing"
	"time"

	"github.com/tidewater-imaging/varve/internal/base/errs"
	"github.com/tidewater-imaging/varve/internal/base/transport"
	"github.com/tidewater-imaging/varve/internal/metadata/consensus"
	"github.com/tidewater-imaging/varve/internal/metadata/route"
	"github.com/tidewater-imaging/varve/internal/metadata/tables"
	pb "github.com/tidewater-imaging/varve/proto/namespacepb"
)

// withACountThatDiffers has node 1 lead. The odd nodes count a pack that the others do not.
func withACountThatDiffers(t *testing.T, odd func(node uint32) bool, test func(g *trio)) {
	withPreparedTrio(t, func(g *trio) {
		g.seed = func(node uint32, batch *tables.Batch) {
			if odd(node) {
				batch.Put([]byte("a"), &pb.Header{UnprotectedPacks: 1})
			}
		}
	}, func(g *trio) {
		for g.leaderNode() != 1 {
			g.hosts[g.leaderNode()].Transfer(g.ns.Id, consensus.ReplicaID(g.ns.Replicas[0]))
			time.Sleep(time.Second)
			g.isUp()
		}
		test(g)
	})
}

func TestACountOfPacksThatIsOpposedIsGivenOnlyIfItIsSeconded(t *testing.T) {
	for odd, want := range map[uint32]string{1: errs.Unavailable, 2: ""} {
		withACountThatDiffers(t, func(node uint32) bool { return node == odd }, func(g *trio) {
			if _, _, err := g.client.Query(g.t.Context(), g.ns, aCensus()); errs.Code(err) != want {
				g.t.Errorf("with wrong rows on node %d, a census gave %v", odd, err)
			}
			g.nets[3].Close()
			if _, _, err := g.client.Query(g.t.Context(), g.ns, aCensus()); !errs.Is(err, errs.Unavailable) {
				g.t.Errorf("with two replicas that differ, a census gave %v", err)
			}
		})
	}
}

// The removal that ends a dispute needs these.
func TestPacksAreCountedWhileOnlyAReplicaAndItsCopyAreLeft(t *testing.T) {
	withWrongRowsAndTheirCopy(t, func(g *trio) {
		for _, query := range []*pb.Query{aCensus(), {Op: &pb.Query_ListHeld{ListHeld: &pb.ListHeld{Node: 3}}}, {Op: &pb.Query_Inspect{Inspect: &pb.Inspect{}}}} {
			if _, _, err := g.client.Query(g.t.Context(), g.ns, query); err != nil {
				g.t.Errorf("%v gave %v", query, err)
			}
		}
	})
}

// Repair and removals must go on while the voters are silent. The guarantees end there (journal/bug-unaided-leader-believed.md).
func TestALeadersOwnCountStandsOnlyWhileNoVoterCanObject(t *testing.T) {
	withACountThatDiffers(t, func(node uint32) bool { return node == 1 }, func(g *trio) {
		for _, n := range g.nets[2:4] {
			n.Handle(route.KindMotion, func(transport.Peer, []byte, transport.Reply) {})
		}
		answer, _, err := g.client.Query(g.t.Context(), g.ns, aCensus())
		if err != nil || answer.Counted.Unprotected != 1 {
			g.t.Fatalf("a census of the leader's own rows gave %v, %v", answer, err)
		}
		for node := 2; node <= 3; node++ {
			g.nets[node].Handle(route.KindMotion, g.servers[node].handleMotion)
		}
		time.Sleep(10 * time.Second)
		answer, _, err = g.client.Query(g.t.Context(), g.ns, aCensus())
		if err == nil && answer.Counted.Unprotected == 1 {
			g.t.Error("the wrong count still stands, though both voters can object")
		}
	})
}

func TestACountOnWhichTwoReplicasAgreeStands(t *testing.T) {
	withACountThatDiffers(t, func(node uint32) bool { return node != 3 }, func(g *trio) {
		answer, _, _ := g.client.Query(g.t.Context(), g.ns, aCensus())
		// The guarantees end here (docs/guarantees.md).
		if answer.GetCounted().GetUnprotected() != 1 {
			g.t.Errorf("got %v, which is not the count of the two", answer.GetCounted())
		}
	})
}
