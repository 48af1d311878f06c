package consensus

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tidewater-imaging/varve/internal/base/transport/transporttest"
)

// While the second naming is in the log, every set in force is empty, and nobody would answer a note.
func TestAGroupWithAVoterAwayGoesOnAfterItNamesNoNotariesTwice(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := stageOn(newClusterOn(t, transporttest.InMemory(t, 4), 4, Config{}), 1, 2, 3)
		s.openOffices(upTo(4)...)
		s.name(0, upTo(4)...)
		s.stop(3)
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		for i := range 2 {
			if err := s.host(s.leader(1)).NameNotaries(ctx, 1, nil); err != nil {
				t.Fatalf("naming %d: %v", i+1, err)
			}
			s.awaitNotaries(nil, 1, 2)
		}
		s.commit(1, 1, 0)
		s.verify(1, 1, 2)
	})
}
