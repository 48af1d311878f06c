package admin

import (
	"testing"

	"github.com/tidewater-imaging/varve/internal/metadata/consensus"
)

func TestALeaderReportsVotersOutOfStepOnlyOnceTheyHaveHadTime(t *testing.T) {
	voters := []consensus.ReplicaID{1, 2, 3}
	for _, justElected := range []bool{true, false} {
		alone := consensus.Status{Self: 1, Leader: 1, Voters: voters, CaughtUp: voters[:1], InStep: voters[:1], JustElected: justElected}
		if reported := len(leading(9, alone).Voters) > 0; reported == justElected {
			t.Errorf("just elected: %v; reports that its followers lag: %v", justElected, reported)
		}
	}
}
