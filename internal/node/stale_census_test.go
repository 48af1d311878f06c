package node_test

import (
	"slices"
	"testing"

	"github.com/tidewater-imaging/varve/client"
)

// The replica's node is not marked down, since the stores and gateways hear it.
func TestStatusDoesNotGoByAReplicaThatIsCutOffFromItsGroup(t *testing.T) {
	w, ctx := newWatcher(t, "a", "b"), t.Context()
	other := w.client(w.add("g2", "g", "gateway", nil))
	w.until("all have joined", func(s client.Status) bool { return s.NodesUp == len(w.nodes) })
	var ns client.Namespace
	w.await("the other gateway knows the leader", func() bool {
		var err error
		ns, err = other.GetNamespace(ctx, "tiles")
		return err == nil
	})
	cutOff := ns.Leader + ":1"
	w.partition(func(from, to string) bool { return from[0] == 'm' && to[0] == 'm' && (from == cutOff || to == cutOff) })
	w.await("the settings are changed", func() bool {
		_, err := w.c.UpdateNamespace(ctx, "tiles", copiesOn(1).Settings)
		return err == nil
	})
	var status client.Status
	w.await("every node answers", func() bool {
		var err error
		status, err = other.Status(ctx)
		return err == nil && status.NodesDown == 0 && len(status.NodesSilent) == 0
	})
	if !slices.ContainsFunc(status.Problems, func(p client.Problem) bool { return p.Code == "DATA_UNPROTECTED" }) {
		t.Errorf("of a namespace with one copy, status says %s, with %v", status.Health, status.Problems)
	}
}
