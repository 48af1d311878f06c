package host

import (
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tidewater-imaging/varve/internal/base/transport"
	"github.com/tidewater-imaging/varve/internal/metadata/consensus"
	"github.com/tidewater-imaging/varve/internal/metadata/route"
	"github.com/tidewater-imaging/varve/proto/clusterpb"
	"github.com/tidewater-imaging/varve/proto/metapb"
)

func TestADeletedNamespaceIsErasedOnlyOnceASecondReplicaOfTheRootAnswers(t *testing.T) {
	withTrio(t, func(g *trio) {
		heal := g.cutOff(2)
		g.nets[3].Close()
		g.foundRoot(3, 3, &clusterpb.Namespace{Tombstone: &clusterpb.Tombstone{SealIndex: 1}})
		time.Sleep(time.Minute)
		if g.client.DeletionIsSeconded(g.t.Context(), g.ns.Id) || !slices.Contains(g.hosts[1].Groups(), g.ns.Id) {
			g.t.Fatal("shards or a replica are erased on the word of one of the root's replicas")
		}
		heal()
		for range 60 { // A node is probed only while somebody asks for it, as each round of collection does.
			g.client.DeletionIsSeconded(g.t.Context(), g.ns.Id)
			time.Sleep(time.Second)
		}
		if !g.client.DeletionIsSeconded(g.t.Context(), g.ns.Id) || slices.Contains(g.hosts[1].Groups(), g.ns.Id) {
			g.t.Errorf("two of the root's replicas have the tombstone, and shards are kept, or one of the replicas %v", g.hosts[1].Groups())
		}
	})
}

func TestARemovalWhoseGatewayDiedEndsOnlyOnceASecondReplicaAnswers(t *testing.T) {
	withSeals(t, 3, func(g *trio) {
		heal := g.cutOff(2)
		g.nets[3].Close()
		var told atomic.Bool
		g.nets[4].Handle(route.KindPropose, func(_ transport.Peer, _ []byte, reply transport.Reply) {
			told.Store(true)
			reply(&metapb.Reply{}, nil)
		})
		root := uint64(consensus.NewReplicaID(g.nets[4].Self(), 1))
		g.maps[1].Merge(&clusterpb.Delta{ClusterId: "c", Epoch: 1, Root: []uint64{root}, Namespaces: []*clusterpb.Namespace{g.ns}})
		time.Sleep(time.Minute)
		if told.Load() {
			g.t.Fatal("the root is told to delete a namespace on one replica's word")
		}
		heal()
		time.Sleep(time.Minute)
		if !told.Load() {
			g.t.Error("the root is not told, though two replicas have the seal")
		}
	})
}
