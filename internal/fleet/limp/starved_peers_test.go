package limp

import (
	"testing"
	"time"

	"github.com/tidewater-imaging/varve/internal/base/knownbug"
)

func TestANodeThatRunsForATenthOfTheTimeIsMarkedAmongPeersThatAreShortOfCores(t *testing.T) {
	withFleet(t, ailment{runs: 0.45, waits: 1.55}, func(t *testing.T, f fleet) {
		f[:1].ail(ailment{runs: 0.2, waits: 1.8})
		for began := time.Now(); f[0].Slowness() == 0 && time.Since(began) < 30*time.Second; {
			time.Sleep(100 * ms)
		}
		knownbug.Expect(t, "slow-among-starved", f[0].Slowness() == 0, "it is not marked in 30 s, though its peers run for over twice as much of the time")
	})
}
