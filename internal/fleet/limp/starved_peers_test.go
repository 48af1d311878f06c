package limp

import (
	"testing"
	"time"

	"github.com/tidewater-imaging/varve/internal/metadata/cluster"
)

func TestANodeThatRunsForATenthOfTheTimeIsMarkedAmongPeersThatAreShortOfCores(t *testing.T) {
	withFleet(t, ailment{runs: 0.45, waits: 1.55}, func(t *testing.T, f fleet) {
		f[:1].ail(ailment{runs: 0.2, waits: 1.8})
		time.Sleep(findWithin)
		f.want(t, cluster.SlowProcess, 2*hold)
	})
}
