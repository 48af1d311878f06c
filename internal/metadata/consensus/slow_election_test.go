package consensus

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/tidewater-imaging/varve/internal/base/transport/transporttest"
)

// One term takes two syncs, so there is time for two of them.
func TestVotersWhoseSyncsTakeSecondsElectALeaderInThirtySeconds(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newClusterOn(t, transporttest.InMemory(t, 5), 5, Config{Tick: defaultTick})
		c.found(1, 1, 2, 3, 4, 5)
		c.verify(1, 1, 2, 3, 4, 5)
		old := c.leader(1)
		c.stop(old)
		for _, n := range c.nodes[1:] {
			n.fs.SetHook(slowSyncs("/log/", 6*time.Second))
			defer n.fs.SetHook(nil)
		}
		elected := false
		for began := time.Now(); !elected && time.Since(began) < 30*time.Second; time.Sleep(defaultTick) {
			leader := c.status(old%5+1, 1).Leader
			elected = leader != 0 && leader != id(old)
		}
		if !elected {
			t.Error("four voters of five, whose syncs take 6 s, have no leader for 30 s")
		}
	})
}
