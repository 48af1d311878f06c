//go:build !race

package sweep_test

import (
	"testing"

	"github.com/tidewater-imaging/varve/lab/simulation/sweep"
)

// This seed once left the leader in place. A change to the product changes what it does, so consensus has a test of its own.
func TestALeaderBehindASlowLinkHandsOver(t *testing.T) {
	var failure string
	_, err := sweep.Run(t.Context(), sweep.Config{
		Program: build(t, "", ""), Dir: t.TempDir(), First: 54002644, Seeds: 1, AtOnce: 1, MaxFailures: 1,
		Each: func(o sweep.Outcome, _ *sweep.Totals) { failure = o.Failure },
	})
	must(t, err)
	if failure != "" {
		t.Fatal(failure)
	}
}
