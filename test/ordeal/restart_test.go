package ordeal

import (
	"testing"
	"time"

	"github.com/tidewater-imaging/varve/test/harness"
)

func TestEachNodeIsStoppedAndRestartedInTurnWithNoFailedCall(t *testing.T) {
	t.Parallel()
	restartInTurn(t, (*harness.Cluster).Stop)
}

func TestEachNodeIsKilledAndRestartedInTurnWithNoFailedCall(t *testing.T) {
	t.Parallel()
	restartInTurn(t, (*harness.Cluster).Kill)
}

// restartInTurn does just what docs/operating.md says, and waits for nothing else.
func restartInTurn(t *testing.T, end func(*harness.Cluster, ...string)) {
	cluster := harness.Start(t, harness.Options{})
	c := cluster.Client()
	load := startLoad(t, cluster, 20*time.Second)
	began := time.Now()
	for _, name := range cluster.Names() {
		await(t, "leave to stop "+name, func() error {
			verdict, err := c.OkToStop(t.Context(), name)
			return unless(err == nil && verdict.OK, "%q (%v)", verdict.Reasons, err)
		})
		end(cluster, name)
		cluster.Restart(name)
	}
	t.Logf("all were restarted in %v", since(began))
	awaitHealed(t, cluster)

	for _, report := range load.finish() {
		for name, group := range report.Groups {
			if group.Refused+group.Unknown+group.Errors > 0 {
				t.Errorf("of %d calls of %s, %d were refused, %d unknown and %d errors: %q", group.Due, name, group.Refused, group.Unknown, group.Errors, report.FailedWith)
			}
		}
	}
	nodes, err := c.ListNodes(t.Context())
	must(t, err)
	for _, node := range nodes {
		if node.Incarnation != 1 {
			t.Errorf("%s kept its disk, and was taken for an old one", node.Name)
		}
	}
}
