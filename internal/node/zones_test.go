package node_test

import (
	"testing"

	"github.com/tidewater-imaging/varve/client"
)

// With stores in two zones, two copies survive the loss of one, and 2+1 does not.
func TestStatusTellsOfStripesThatAZoneDestroys(t *testing.T) {
	w, ctx := newWatcher(t, "x", "x", "y", "y"), t.Context()
	set := func(settings client.Settings) {
		w.await("the settings are changed", func() bool {
			_, err := w.c.UpdateNamespace(ctx, "tiles", settings)
			return err == nil
		})
	}
	w.seesAllClear()
	set(client.Settings{Protection: "erasure", Stripe: client.Stripe{Data: 2, Parity: 1}})
	w.sees("TOO_FEW_ZONES tiles")
	set(client.Settings{Protection: "replicated"})
	w.seesAllClear()

	t.Log("The settings say copies, and one commit asks for the stripe.")
	_, err := w.c.Publish(ctx, "tiles", []client.Change{client.Put("striped", client.Bytes([]byte("bytes")))}, client.PublishOptions{Protection: "erasure"})
	must(t, err)
	w.sees("TOO_FEW_ZONES tiles")
}

// The stores are in zones enough, so only the replicas are at risk.
func TestStatusTellsOfGroupsWhoseMajorityIsInOneZone(t *testing.T) {
	w := newWatcher(t, "x", "y")
	w.seesAllClear()
	w.add("m4", "m1", "meta", nil)
	w.until("m4 has joined", func(s client.Status) bool { return s.NodesUp == len(w.nodes) })
	must(t, w.c.DrainNode(t.Context(), "m3"))
	w.await("the drained node is removed", func() bool {
		_, err := w.c.RemoveNode(t.Context(), "m3", client.RemoveOptions{})
		return err == nil
	})
	w.sees("TOO_FEW_ZONES (root), tiles")
	w.add("m5", "m5", "meta", nil)
	w.seesAllClear()
}
