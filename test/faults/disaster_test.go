package faults

import (
	"log/slog"
	"testing"

	"github.com/tidewater-imaging/varve/lab/disaster"
	"github.com/tidewater-imaging/varve/lab/processes"
)

// lostMajorities takes a namespace's majority and the root's away under load.
func lostMajorities(t *testing.T, binary string) { playDisaster(t, binary, 1, false) }

func rivalRecoveries(t *testing.T, binary string) { playDisaster(t, binary, 2, true) }

func playDisaster(t *testing.T, binary string, seed uint64, harsh bool) {
	site, err := processes.Open(t.Context(), binary, t.TempDir(), 9, seed)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(site.Close)
	counts, err := disaster.Run(t.Context(), site, disaster.Config{Seed: seed, Harsh: harsh, TokenHolder: site.TokenHolder(), Log: slog.New(slog.NewTextHandler(t.Output(), nil))})
	if t.Log(counts); err != nil {
		t.Fatal(err)
	}
}
