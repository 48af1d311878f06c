package upgrade

import (
	"slices"
	"strings"
	"testing"

	"github.com/tidewater-imaging/varve/client"
)

func TestTheManualsRollingRestartFailsNoCallAndLeavesNoNodeInMaintenance(t *testing.T) {
	t.Parallel()
	s := start(t, thisBuild, 8)
	c := s.Client()
	_, err := c.CreateNamespace(t.Context(), "tiles", client.CreateOptions{Settings: client.Settings{Protection: "replicated", Copies: 3}})
	must(t, err)
	nodes, err := c.ListNodes(t.Context())
	must(t, err)
	stop := s.keepCiting(c)
	defer stop()

	// Two zones show that the second waits for the first.
	output := s.drill("Restarting nodes", "ZONES="+nodes[0].Zone+" "+nodes[1].Zone)
	stop()
	if strings.Count(output, "> restart") != 4 {
		t.Errorf("not all of the two zones' nodes were restarted:\n%s", output)
	}
	nodes, err = c.ListNodes(t.Context())
	must(t, err)
	if slices.ContainsFunc(nodes, func(n client.Node) bool { return !n.MaintenanceUntil.IsZero() }) {
		t.Errorf("the nodes are left as %+v", nodes)
	}
}
