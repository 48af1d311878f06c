//go:build !race

package sweep_test

import (
	"strings"
	"testing"

	"github.com/tidewater-imaging/varve/internal/base/knownbug"
	"github.com/tidewater-imaging/varve/lab/simulation/sweep"
)

// A change to the product changes what a seed does, so this may miss although the bug is there.
func TestALeaderBehindASlowLinkHandsOver(t *testing.T) {
	var failure string
	_, err := sweep.Run(t.Context(), sweep.Config{
		Program: build(t, "", ""), Dir: t.TempDir(), First: 54002644, Seeds: 1, AtOnce: 1, MaxFailures: 1,
		Each: func(o sweep.Outcome, _ *sweep.Totals) { failure = o.Failure },
	})
	must(t, err)
	stillLeads := strings.Contains(failure, "and still leads")
	if failure != "" && !stillLeads {
		t.Fatal(failure)
	}
	knownbug.ExpectSometimes(t, "slow-leader-cannot-hand-over", stillLeads, failure)
}
