package node_test

import (
	"slices"
	"testing"
	"time"

	"github.com/tidewater-imaging/varve/client"
	"github.com/tidewater-imaging/varve/internal/node"
)

func TestStatusIsNeverOKWhileStripesWaitToMoveIntoANewZone(t *testing.T) {
	w, ctx := newWatcher(t, "x", "x", "y", "y"), t.Context()
	w.await("the settings are changed", func() bool {
		_, err := w.c.UpdateNamespace(ctx, "tiles", client.Settings{Protection: "erasure", Stripe: client.Stripe{Data: 2, Parity: 1}})
		return err == nil
	})
	// A write may be given two copies in its place, which are as strong.
	data := make([]byte, 1<<20)
	w.await("a stripe is written", func() bool {
		data[0]++
		must(t, w.change(w.c, client.Put("striped", client.Bytes(data))))
		stat, err := w.c.Stat(ctx, client.Address{Namespace: "tiles", Path: "striped"})
		must(t, err)
		return stat.Blocks[0].Protection == "2+1"
	})
	w.sees("TOO_FEW_ZONES tiles")
	w.add("s5", "z", "store", func(c *node.Config) { c.RepairBytesPerSecond = 1 })
	// The namespace hears of the store a moment after the map does, so there is no pause between the questions.
	for deadline, crowded := time.Now().Add(timeout), false; !crowded; {
		status, err := w.c.Status(ctx)
		if must(t, err); status.Health == "ok" || time.Now().After(deadline) {
			stat, err := w.c.Stat(ctx, client.Address{Namespace: "tiles", Path: "striped"})
			if must(t, err); !slices.Contains(stat.Blocks[0].Nodes, "s5") {
				t.Errorf("while a zone has two shards of a 2+1 stripe, status says %s, with %v; the blocks are %+v", status.Health, status.Problems, stat.Blocks)
			}
			return
		}
		crowded = slices.ContainsFunc(status.Problems, func(p client.Problem) bool { return p.Code == "PACKS_CROWDED" })
	}
}

// With stores in two zones, two copies survive the loss of one and 3+2 does not, so the copies stay until there is a third.
func TestARaiseThatAZoneHeldBackGoesOnWhenThereIsAnother(t *testing.T) {
	w, ctx := newWatcher(t, "x", "x", "x", "y", "y", "y"), t.Context()
	w.await("the settings are changed", func() bool {
		_, err := w.c.UpdateNamespace(ctx, "tiles", client.Settings{Protection: "erasure", Stripe: client.Stripe{Data: 3, Parity: 2}})
		return err == nil
	})
	w.sees("TOO_FEW_ZONES tiles")
	time.Sleep(2 * time.Second) // It only gives a pass the time to end, as it used to.
	w.add("s7", "z", "store", nil)
	w.seesAllClear()
	stat, err := w.c.Stat(ctx, client.Address{Namespace: "tiles", Path: "0"})
	if must(t, err); stat.Blocks[0].Protection != "3+2" {
		t.Errorf("status says ok, and a block is %s", stat.Blocks[0].Protection)
	}
}
