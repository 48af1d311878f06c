package consensus

import (
	"slices"
	"testing"
	"testing/synctest"
	"time"
)

// The load is 9 KB a second. A writer that spent its syncs on beginning and retiring small segments would have none left for that.
func TestAFollowerWithSlowSyncsKeepsInStepWhileItsLogIsTrimmed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newCluster(t, 3, Config{Tick: defaultTick, MaxLogBytes: leastMaxLogBytes})
		c.found(1, 1, 2, 3)
		leader := c.leader(1)
		slow := 1 + leader%3
		c.nodes[slow].fs.SetHook(slowSyncs("/meta", 140*time.Millisecond))
		defer c.nodes[slow].fs.SetHook(nil)
		const commands = 900
		inStep := 0
		for range commands {
			must(t, c.propose(leader, 1, 400))
			time.Sleep(defaultTick)
			if slices.Contains(c.status(leader, 1).InStep, id(slow)) {
				inStep++
			}
		}
		if oldest, _ := c.host(slow).log.Span(); oldest < 20 {
			t.Errorf("only %d segments were retired", oldest-1)
		}
		if inStep < commands*3/4 {
			t.Errorf("the follower was in step after %d of %d commands", inStep, commands)
		}
	})
}
