package admin

import (
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tidewater-imaging/varve/internal/base/errs"
	"github.com/tidewater-imaging/varve/internal/base/transport"
	"github.com/tidewater-imaging/varve/internal/metadata/route"
	"github.com/tidewater-imaging/varve/proto/blockpb"
	"github.com/tidewater-imaging/varve/proto/varvepb"
)

// The root's nodes may go on by the word and remove the node themselves, so no later refusal is the last word.
func TestARemovalThatIsRefusedAfterTheRootWasToldNotToWaitIsUnknown(t *testing.T) {
	const kindGiveUp, gateway, gone = transport.KindWitness + 1, lastNode, lastNode - 1
	r := newRig(t)
	r.markDown(gone)
	var told atomic.Bool
	r.mesh.Net(headNode).Handle(kindGiveUp, func(_ transport.Peer, _ []byte, reply transport.Reply) {
		told.Store(true)
		reply(nil, nil)
	})
	net := r.mesh.Net(gateway)
	fleet := New(net, r.maps, route.NewClient(net, r.maps), time.Minute)
	// The root is silent until the request has found it so, and the caller's key is revoked once the word is given.
	ctx := route.WithPermit(t.Context(), func() error {
		if r.mesh.Heal(headNode); told.Load() {
			return errs.New(errs.Denied, "the key is revoked")
		}
		return nil
	})
	var err error
	r.eventually("the word is given", func() bool {
		r.mesh.Cut(headNode)
		_, err = fleet.RemoveNode(ctx, &varvepb.RemoveNodeRequest{Name: nameOf(gone)})
		return told.Load()
	})
	if r.wantWords(err, "were told not to wait"); !errs.Is(err, errs.Unknown) {
		t.Fatal(err)
	}
}

func TestNodesThatAreNamedTogetherAreJudgedTogether(t *testing.T) {
	r := newRig(t)
	pack := r.publish("file")
	first, second := pack.Shards[0].Node, pack.Shards[1].Node
	bystander := uint32(headNode + 1)
	for slices.ContainsFunc(pack.Shards, func(shard *blockpb.Shard) bool { return shard.Node == bystander }) {
		bystander++
	}
	remove := func(nodes ...uint32) error {
		request := &varvepb.RemoveNodeRequest{}
		for _, node := range nodes {
			request.Nodes = append(request.Nodes, &varvepb.NodeToRemove{Name: nameOf(node), Incarnation: 1})
		}
		_, err := r.RemoveNode(t.Context(), request)
		return err
	}
	r.markDown(bystander)
	r.wantWords(remove(bystander, first), "node "+nameOf(first)+" is running")
	r.wantWords(remove(bystander, lastNode+1), "there is no node")
	r.markDown(first)
	r.markDown(second)
	r.lose(pack, 2)
	r.wantWords(remove(bystander, first, second), "cannot all go: the other stores lack too many shards")
	if left := len(r.maps.Map().Members()); left != lastNode {
		t.Fatalf("refusals have left %d nodes of %d", left, lastNode)
	}
	r.eventually("the bystander goes, and a repeat succeeds", func() bool { return remove(bystander, bystander) == nil })
	must(t, remove(bystander))
}
