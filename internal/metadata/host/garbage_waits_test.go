package host

import (
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tidewater-imaging/varve/internal/base/knownbug"
	"github.com/tidewater-imaging/varve/internal/base/transport"
	"github.com/tidewater-imaging/varve/internal/metadata/consensus"
	"github.com/tidewater-imaging/varve/internal/metadata/route"
	"github.com/tidewater-imaging/varve/proto/clusterpb"
	"github.com/tidewater-imaging/varve/proto/metapb"
)

func TestADeletedNamespaceIsErasedWhileOneReplicaOfTheRootIsLeft(t *testing.T) {
	withTrio(t, func(g *trio) {
		g.nets[2].Close()
		g.nets[3].Close()
		g.foundRoot(3, 3, &clusterpb.Namespace{Tombstone: &clusterpb.Tombstone{SealIndex: 1}})
		time.Sleep(time.Minute)
		knownbug.Expect(g.t, "garbage-waits", !g.client.DeletionIsSeconded(g.t.Context(), g.ns.Id), "the shards of a deleted namespace may not be erased")
		knownbug.Expect(g.t, "garbage-waits", slices.Contains(g.hosts[1].Groups(), g.ns.Id), "a deleted namespace's replica is kept")
	})
}

func TestARemovalWhoseGatewayDiedEndsWhileOneReplicaIsLeft(t *testing.T) {
	withSeals(t, 3, func(g *trio) {
		g.nets[2].Close()
		g.nets[3].Close()
		var told atomic.Bool
		g.nets[4].Handle(route.KindPropose, func(_ transport.Peer, _ []byte, reply transport.Reply) {
			told.Store(true)
			reply(&metapb.Reply{}, nil)
		})
		root := uint64(consensus.NewReplicaID(g.nets[4].Self(), 1))
		g.maps[1].Merge(&clusterpb.Delta{ClusterId: "c", Epoch: 1, Root: []uint64{root}, Namespaces: []*clusterpb.Namespace{g.ns}})
		time.Sleep(time.Minute)
		knownbug.Expect(g.t, "garbage-waits", !told.Load(), "the root is not told of a namespace that is sealed")
	})
}
