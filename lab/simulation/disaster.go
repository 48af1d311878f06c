package simulation

import (
	"context"
	"fmt"
	"time"

	"github.com/tidewater-imaging/varve/lab/disaster"
)

// firstDisaster is the seed from which on a run loses majorities, and is judged by lab/disaster.
const firstDisaster = 1_000_000_000

// firstHarsh is the seed from which on a disaster is harsh.
const firstHarsh = 2_000_000_000

// firstTotal is the seed from which on a disaster is total instead.
const firstTotal = 3_000_000_000

// fitForDisaster keeps the seed's timers and latencies.
func (s *settings) fitForDisaster() {
	s.Nodes = max(s.Nodes, disaster.LeastNodes)
	s.Zones = s.Nodes
}

func (s *site) runDisaster(ctx context.Context, seed uint64) Result {
	counts, err := disaster.Run(ctx, s, disaster.Config{Seed: seed, Harsh: seed >= firstHarsh && seed < firstTotal, Total: seed >= firstTotal, Log: s.log})
	result := Result{Trace: fmt.Sprintf("%016x", s.trace.hash), Simulated: time.Since(s.trace.began), Counts: counts}
	for _, m := range s.machines {
		m.end(m.running, m.host.PowerOff)
	}
	if err != nil {
		result.Failure = err.Error()
		s.log.Error("the run has failed", "error", err)
	}
	return result
}
