package admin

import (
	"testing"

	"github.com/tidewater-imaging/varve/proto/varvepb"
)

func TestAFailedStoreCountsBeforeTheRootHasHeardOfIt(t *testing.T) {
	r := newRig(t)
	shards := r.publish("a").Shards
	r.wantLeaveToStop(shards[1:]...)

	failing := shards[0].Node
	r.stores[failing].SetHung(true)
	status, err := r.Status(t.Context(), &varvepb.StatusRequest{})
	if must(t, err); status.PacksDegraded != 1 {
		t.Errorf("%d packs count as degraded", status.PacksDegraded)
	}
	r.wantWords(status.Problems, "so their shards are rebuilt elsewhere: "+nameOf(failing))
	r.wantWords(r.whyNotStop(shards[1:]...), "packs would become unreadable: 1 of tiles")
	if r.maps.Map().Node(failing).StoreDead {
		t.Error("the node's word has changed the gateway's own map")
	}

	r.stores[failing].SetHung(false)
	r.wantLeaveToStop(shards[1:]...)
}
