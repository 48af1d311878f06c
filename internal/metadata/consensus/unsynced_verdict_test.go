package consensus

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/tidewater-imaging/varve/internal/base/transport/transporttest"
)

func TestAnOutvotedReplicaThatCrashesWhileItSavesTheVerdictServesNoRows(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newClusterOn(t, transporttest.InMemory(t, 3), 3, Config{CompareEvery: 5 * time.Second})
		c.found(1, 1, 2, 3)
		c.commit(1, 5, 0)
		c.verify(1, 1, 2, 3)
		odd, _ := others(c.leader(1))
		c.nodes[odd].fs.SetHook(slowSyncs("/log/", 300*time.Millisecond))
		c.tamper(odd, 1)
		must(t, c.host(odd).db.Flush(t.Context()))
		c.awaitStopped(odd, 1, "cannot be believed")
		c.crash(odd, 0, nil)
		c.config.Recovering = true // As at every start of a node.
		c.start(odd)
		c.eventually("it has stopped for good", func() bool {
			if rows, err := c.host(odd).View(1); err == nil {
				rows.Close()
				t.Fatal("it runs again, and serves the rows that a majority has outvoted")
			}
			return c.host(odd).log.State(1).GetCondemned() != ""
		})
	})
}

func TestAnOutvotedReplicaThatLosesTheVerdictIsOutvotedAgainAtOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newClusterOn(t, transporttest.InMemory(t, 3), 3, Config{CompareEvery: 1000 * time.Hour})
		c.found(1, 1, 2, 3)
		c.commit(1, 5, 0)
		c.verify(1, 1, 2, 3)
		odd, _ := others(c.leader(1))
		c.nodes[odd].fs.SetHook(slowSyncs("/log/", 300*time.Millisecond))
		c.tamper(odd, 1)
		c.host(c.leader(1)).CompareSoon(1)
		c.awaitStopped(odd, 1, "cannot be believed")
		must(t, c.host(odd).db.Flush(t.Context())) // Or its start would apply the checkpoint again.
		c.crash(odd, 0, nil)
		c.start(odd)
		if time.Sleep(8 * time.Second); c.status(odd, 1).Stopped == nil {
			t.Error("it runs on, with the rows that a majority has outvoted")
		}
	})
}
