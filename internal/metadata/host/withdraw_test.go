package host

import (
	"fmt"
	"testing"
	"time"

	"github.com/tidewater-imaging/varve/internal/metadata/namespace"
	"github.com/tidewater-imaging/varve/internal/metadata/namespace/requests"
	"github.com/tidewater-imaging/varve/internal/metadata/route"
	"github.com/tidewater-imaging/varve/proto/clusterpb"
	pb "github.com/tidewater-imaging/varve/proto/namespacepb"
	"github.com/tidewater-imaging/varve/proto/varvepb"
)

// No log here has the removal. One replica stands for a laggard, and another for the paused original of a copied node,
// which is never told, since its copy answers. Those two were enough to vouch.
func TestALaggardThatWasToldOfARemovalDoesNotVouchBesideAPausedOriginal(t *testing.T) {
	withTrio(t, func(g *trio) {
		id := &varvepb.RequestId{NamespaceId: g.ns.Id, Nonce: make([]byte, requests.NonceBytes)}
		create := &pb.Command{Request: id, Op: &pb.Command_CreateSnapshot{CreateSnapshot: &pb.CreateSnapshot{Name: "draft"}}}
		if result, err := g.client.Propose(g.t.Context(), g.ns, create, new(route.Doubt)); err != nil || result.Error != nil {
			g.t.Fatal(result, err)
		}
		time.Sleep(5 * time.Second) // All apply it.
		laggard := &clusterpb.Namespace{Id: g.ns.Id, Replicas: g.ns.Replicas[:1]}
		both := &clusterpb.Namespace{Id: g.ns.Id, Replicas: g.ns.Replicas[:2]}
		if answer := g.client.QueryStale(g.t.Context(), both, namespace.ReadOf("draft"), true); answer == nil || answer.Error != nil {
			g.t.Fatalf("the two answer %v", answer)
		}
		if unheard := g.client.Withdraw(g.t.Context(), laggard, "draft", nil); len(unheard) > 0 {
			g.t.Fatal("the laggard has not heard")
		}
		if answer := g.client.QueryStale(g.t.Context(), both, namespace.ReadOf("draft"), true); !answer.GetWithdrawn() {
			g.t.Errorf("once the removal is acknowledged, the two answer %v", answer)
		}
	})
}

func TestANodeKeepsOnlySoManyWithdrawalsAndForgetsNoneThatIsNeeded(t *testing.T) {
	withTrio(t, func(g *trio) {
		heard := func(group uint64, n int) bool {
			ns := &clusterpb.Namespace{Id: group, Replicas: g.ns.Replicas[:1]}
			return len(g.client.Withdraw(g.t.Context(), ns, fmt.Sprint("s", n), nil)) == 0
		}
		// The node has no replica of the first group, and so may forget those.
		for _, group := range []uint64{g.ns.Id + 1, g.ns.Id} {
			for n := range maxWithdrawals {
				if !heard(group, n) {
					g.t.Fatalf("removal %d in group %d is not heard", n, group)
				}
			}
		}
		if heard(g.ns.Id, maxWithdrawals) || !heard(g.ns.Id, 0) {
			g.t.Error("a full node takes one more, or does not own to one that it has")
		}
	})
}
