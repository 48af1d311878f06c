package collect

import (
	"fmt"
	"testing"

	"github.com/tidewater-imaging/varve/internal/base/block"
	"github.com/tidewater-imaging/varve/internal/fleet/membership"
	"github.com/tidewater-imaging/varve/internal/metadata/route"
	"github.com/tidewater-imaging/varve/internal/storage/packs"
	"github.com/tidewater-imaging/varve/proto/clusterpb"
	pb "github.com/tidewater-imaging/varve/proto/namespacepb"
	"github.com/tidewater-imaging/varve/proto/varvepb"
)

func (r *rig) raiseToFourCopies(ns *clusterpb.Namespace) {
	r.t.Helper()
	settings := &varvepb.Settings{Protection: new(block.Replicated), Copies: &block.Scheme{Data: 1, Parity: 3}}
	id := &varvepb.RequestId{NamespaceId: ns.Id, Nonce: random(16)}
	_, err := r.gateway.Commits.UpdateNamespace(r.t.Context(), &varvepb.UpdateNamespaceRequest{Name: ns.Name, Settings: settings, RequestId: id})
	must(r.t, err)
	r.eventually("the raise is noted", func() bool { return r.progress(ns).Raising })
}

func TestARaiseReachesEveryBlockOfAPackThatOutlastsASurveyAndEndsOnlyWithTheLast(t *testing.T) {
	r := newRig(t)
	ns, want := r.create("tiles", block.MaxBytes), files{}
	r.commit(ns, files{"lost": random(100)})
	for i := range 2500 {
		want[fmt.Sprint(i)] = random(16)
	}
	r.commit(ns, want)
	r.erase(ns, r.packOf(ns, "", "lost"))
	r.raiseToFourCopies(ns)
	r.run(firstMeta, gatewayNode, nil)
	for path := range want {
		r.eventually(path+" has four copies", func() bool { return r.packOf(ns, "", path).Scheme.Parity == 3 })
	}
	if r.wantFiles(ns, want); !r.progress(ns).Raising {
		t.Fatal("the raise is over, though a block could not be read")
	}
	r.commit(ns, files{"lost": nil})
	r.eventually("the raise is over", func() bool { return !r.progress(ns).Raising })
}

// tellOfStore changes a store's record, and has the namespace's log know of it at once.
func (r *rig) tellOfStore(ns *clusterpb.Namespace, node uint32, update *clusterpb.UpdateNode) {
	update.Id, update.Incarnation, update.SeenEpoch = node, 1, r.maps.Map().Node(node).Epoch
	r.tellRoot(&clusterpb.Command{Op: &clusterpb.Command_UpdateNode{UpdateNode: update}})
	news := &pb.TellStores{Since: r.maps.Map().Epoch(), Stores: []*pb.Store{route.StoreOf(r.maps.Map().Node(node))}}
	r.propose(ns, &pb.Command{Op: &pb.Command_TellStores{TellStores: news}})
}

// Two copies survive the loss of a zone throughout. The stripe does so only while the second zone has both its stores.
func TestARaiseOutlastsAStoreThatIsDeclaredDeadBetweenItsSurveyAndItsSwap(t *testing.T) {
	const b1, b2 = firstStore + 3, firstStore + 4
	r := newRigZoned(t, membership.FoundRoot, map[uint32]string{firstStore: "a", firstStore + 1: "a", firstStore + 2: "a", b1: "b", b2: "b"})
	settings := &varvepb.Settings{Protection: new(block.Replicated), Copies: &block.Scheme{Data: 1, Parity: 1}, Stripe: &block.Scheme{Data: 2, Parity: 2}}
	_, err := r.gateway.CreateNamespace(t.Context(), &varvepb.CreateNamespaceRequest{Name: "tiles", Settings: settings})
	must(t, err)
	ns := r.maps.Map().Namespace("tiles")
	r.commit(ns, files{"a": random(100)})
	spare := uint32(b1)
	for _, shard := range r.packOf(ns, "", "a").Shards {
		if shard.Node == b1 {
			spare = b2
		}
	}
	id := &varvepb.RequestId{NamespaceId: ns.Id, Nonce: random(16)}
	_, err = r.gateway.Commits.UpdateNamespace(t.Context(), &varvepb.UpdateNamespaceRequest{Name: ns.Name, Settings: &varvepb.Settings{Protection: new(block.Erasure)}, RequestId: id})
	must(t, err)

	// One round runs, and the test is its worker.
	moves := make(chan call, 1)
	var w *worker
	for node := range r.stores {
		w = newWorker(r.config(node), packs.NewUnhurried(r.mesh.Net(gatewayNode), r.maps))
		w.moves = moves
	}
	leader, ended := newRewriter(r.config(gatewayNode)), make(chan error, 1)
	defer leader.mover.leases.Close()
	go func() {
		_, err := leader.raise(t.Context(), ns, &turn{state: &state{}, plan: &pb.Survey{MostBytes: raisingBytes}})
		ended <- err
	}()
	select {
	case err := <-ended:
		t.Fatalf("the round moved nothing: %v", err)
	case move := <-moves:
		r.tellOfStore(ns, spare, &clusterpb.UpdateNode{Down: new(true)})
		r.tellOfStore(ns, spare, &clusterpb.UpdateNode{DeclaredDead: new(true)})
		moved, err := w.carry(t.Context(), move.request)
		must(t, err)
		if err := moved.Loads[0].Error; err != nil {
			t.Fatal(err)
		}
		move.reply(moved, nil)
	}
	t.Log("the round says:", <-ended)
	answer, _, err := r.meta.Query(t.Context(), ns, &pb.Query{Op: &pb.Query_Census{Census: &pb.Census{}}})
	must(t, err)
	if pack := r.packOf(ns, "", "a"); pack.Scheme.Parity != 1 || !answer.Counted.Raising {
		t.Fatalf("the pack is %s, and that the raise goes on is %v", block.FormatScheme(pack.Scheme), answer.Counted.Raising)
	}
}

func TestAPassDoesNotEndARaiseIfAStoreWasDeclaredDeadAndCameBackBetweenItsPages(t *testing.T) {
	r := newRig(t)
	ns, many := r.create("tiles", block.MaxBytes), files{}
	for i := range 1500 {
		many[fmt.Sprint(i)] = random(16)
	}
	r.commit(ns, many)
	r.raiseToFourCopies(ns)
	r.run(firstStore, gatewayNode, nil)
	leader, s := newRewriter(r.config(gatewayNode)), &state{}
	defer leader.mover.leases.Close()
	round := func() (more, raising bool) {
		var o outcome
		r.eventually("a round succeeds", func() bool {
			var err error
			o, err = leader.raise(t.Context(), ns, &turn{state: s, plan: &pb.Survey{MostBytes: raisingBytes}})
			return err == nil
		})
		answer, _, err := r.meta.Query(t.Context(), ns, &pb.Query{Op: &pb.Query_Census{Census: &pb.Census{}}})
		must(t, err)
		return o.more, answer.Counted.Raising
	}
	more, raising := round()
	if !more {
		t.Fatal("the pass has one page")
	}
	for _, update := range []*clusterpb.UpdateNode{{Down: new(true)}, {DeclaredDead: new(true)}, {Down: new(false)}} {
		r.tellOfStore(ns, firstStore, update)
	}
	for more {
		more, raising = round()
	}
	if !raising {
		t.Fatal("the raise is over")
	}
	r.eventually("another pass ends it", func() bool { _, raising := round(); return !raising })
}
