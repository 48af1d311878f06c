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
