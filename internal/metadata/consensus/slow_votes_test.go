package consensus

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/tidewater-imaging/varve/internal/base/transport/transporttest"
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
	for deadline := time.Now().Add(5 * timeout); ; time.Sleep(tick) {
		s := c.status(a, 1)
		if s.Leader == id(a) || s.Leader == id(b) {
			return
		}
		if s.Term > term+16 || time.Now().After(deadline) {
			t.Fatalf("%d terms have had no leader", s.Term-term)
		}
	}
}

func TestAHandOverAmongVotersWhoseSyncsTakeSecondsNeedsOneTerm(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const sync = 1700 * time.Millisecond
		c := newClusterOn(t, transporttest.InMemory(t, 5), 5, Config{Tick: defaultTick})
		c.found(1, 1, 2, 3, 4, 5)
		c.verify(1, 1, 2, 3, 4, 5)
		old := c.leader(1)
		for _, n := range c.nodes[1:] {
			n.fs.SetHook(slowSyncs("/log/", sync))
			defer n.fs.SetHook(nil)
		}
		must(t, c.propose(old, 1, 0))
		next, term := old%5+1, c.status(old, 1).Term
		c.eventually("a new term", func() bool { c.host(old).Transfer(1, id(next)); return c.status(next, 1).Term > term })
		c.eventually("a new leader", func() bool { return c.status(next, 1).Leader != 0 })
		if s := c.status(next, 1); s.Leader != id(next) || s.Term != term+1 {
			t.Errorf("%v leads after %d terms", s.Leader, s.Term-term)
		}
	})
}

// To begin a segment of the log takes several syncs in a row, which the followers may not have had to do lately.
func TestALeaderDoesNotHandOverToVotersWhoseSyncsAreAsSlow(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const sync = 1700 * time.Millisecond
		c := newCluster(t, 3, Config{Tick: defaultTick})
		c.found(1, 1, 2, 3)
		c.verify(1, 1, 2, 3)
		leader := c.leader(1)
		c.found(2, leader)
		for _, n := range c.nodes[1:] {
			n.fs.SetHook(slowSyncs("/log", sync))
			defer n.fs.SetHook(nil)
		}
		for i := range 300 {
			c.begin(leader, 1, 0)
			c.begin(leader, 2, i%40<<10)
			time.Sleep(200 * time.Millisecond)
		}
		c.wantNoHandOver()
	})
}
