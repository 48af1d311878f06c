package admin

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/tidewater-imaging/varve/internal/base/errs"
	"github.com/tidewater-imaging/varve/internal/base/transport"
	"github.com/tidewater-imaging/varve/internal/metadata/route"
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
