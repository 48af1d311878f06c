package faults

import (
	"log/slog"
	"testing"

	"github.com/tidewater-imaging/varve/lab/disaster"
	"github.com/tidewater-imaging/varve/lab/processes"
)

// lostMajorities takes a namespace's majority and the root's away under load.
func lostMajorities(t *testing.T, binary string) { playDisaster(t, binary, disaster.Config{Seed: 1}) }

func rivalRecoveries(t *testing.T, binary string) {
	playDisaster(t, binary, disaster.Config{Seed: 2, Harsh: true})
}

// lostReplicas takes all of a namespace's replicas away under load.
func lostReplicas(t *testing.T, binary string) {
	playDisaster(t, binary, disaster.Config{Seed: 3, Total: true})
}

func playDisaster(t *testing.T, binary string, config disaster.Config) {
	site, err := processes.Open(t.Context(), binary, t.TempDir(), 9, config.Seed)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(site.Close)
	config.TokenHolder, config.Log = site.TokenHolder(), slog.New(slog.NewTextHandler(t.Output(), nil))
	counts, err := disaster.Run(t.Context(), site, config)
	if t.Log(counts); err != nil {
		t.Fatal(err)
	}
}
