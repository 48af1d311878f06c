package consensus

import (
	"testing"
	"time"
)

func TestSyncsOfTwentyElectionTimeOutsStillElectALeader(t *testing.T) {
	const tick = 4 * time.Millisecond
	c := newCluster(t, 3, Config{Tick: tick})
	c.found(1, 1, 2, 3)
	c.verify(1, 1, 2, 3)
	old := c.leader(1)
	a, b := others(old)
	for _, n := range []int{a, b} {
		c.nodes[n].fs.SetHook(slowSyncs("/log/", 20*electionTicks*tick))
		defer c.nodes[n].fs.SetHook(nil)
	}
	c.stop(old)
	term := max(c.status(a, 1).Term, c.status(b, 1).Term)
	// Either may have taken over before its disk was slow. Terms are counted and not time, which a crowded machine stretches.
	for deadline := time.Now().Add(5 * patience); ; time.Sleep(tick) {
		s := c.status(a, 1)
		if s.Leader == id(a) || s.Leader == id(b) {
			return
		}
		if s.Term > term+16 || time.Now().After(deadline) {
			t.Fatalf("%d terms have had no leader", s.Term-term)
		}
	}
}
