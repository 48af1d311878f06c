package consensus

import (
	"math"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/tidewater-imaging/varve/internal/base/transport"
	"github.com/tidewater-imaging/varve/internal/metadata/tables/disktest"
)

func TestOnlyAReplicaThatHasStoppedOrWasDroppedOrShouldBeThereIsLost(t *testing.T) {
	c := newCluster(t, 1, Config{})
	c.found(1, 1)
	c.commit(1, 1, 0)
	h, next := c.host(1), NewReplicaID(transport.Peer{Node: 1, Incarnation: 1}, 2)
	if h.Lost(1, id(1), true) || h.Lost(1, next, false) || !h.Lost(1, next, true) {
		t.Fatal("a running replica or one that is yet to come is lost, or one that should be there is not")
	}
	c.nodes[1].poison.Store(c.last.Load() + 1)
	if c.propose(1, 1, 0) == nil {
		t.Fatal("the poison was applied")
	}
	c.eventually("the stopped replica is lost", func() bool { return h.Lost(1, id(1), false) })
	must(t, h.Drop(1))
	c.eventually("the dropped replica is lost", func() bool { return h.Lost(1, id(1), false) })
}

func TestALeaderHandsOverOnlyToAVoterThatIsThere(t *testing.T) {
	c := newCluster(t, 3, Config{})
	c.found(1, 1, 2, 3)
	c.commit(1, 1, 0)
	c.awaitIdle([]uint64{1}, 1, 2, 3)
	gone := c.leader(1)%3 + 1
	c.stop(gone)
	c.eventually("it refuses", func() bool { return c.host(c.leader(1)).HandOver(t.Context(), 1, id(gone)) != nil })
	heir := 6 - gone - c.leader(1)
	c.eventually("the heir leads", func() bool {
		return c.host(6-gone-heir).HandOver(t.Context(), 1, id(heir)) == nil && c.leader(1) == heir
	})
	c.eventually("it is counted as a hand-over", func() bool { return c.host(heir).HandOvers() > 0 })
}

func TestALeaderShowsThatALearnerIsFedOnlyOnceItTakesSomethingIn(t *testing.T) {
	c := newCluster(t, 2, Config{})
	c.found(1, 1)
	c.change((*Host).AddLearner, 1, id(2))
	c.commit(1, 10, 0)
	if c.passTicks(1, electionTicks); c.status(1, 1).Fed != 0 {
		t.Fatal("a learner that does not exist is fed")
	}
	must(t, c.host(2).Join(1, id(2)))
	c.eventually("it is fed", func() bool { return c.status(1, 1).Fed > 0 })
}

func TestAFollowerThatTheLogHasOutrunNeedsNoThirdSnapshotAndTheLogShrinksAgain(t *testing.T) {
	const logBytes = 512 << 10
	c := newCluster(t, 2, Config{MaxLogBytes: logBytes})
	c.found(1, 1)
	c.change((*Host).AddLearner, 1, id(2))
	arrived, gate := make(chan struct{}, 1), make(chan struct{})
	release := sync.OnceFunc(func() { close(gate) })
	defer release()
	var imports atomic.Int32
	c.nodes[2].fs.SetHook(func(op disktest.Op, path string) error {
		if op == disktest.Create && strings.Contains(path, "import") {
			imports.Add(1)
			signal(arrived)
			<-gate
		}
		return nil
	})
	must(t, c.host(2).Join(1, id(2)))
	const each = 4 << 10
	<-arrived
	c.commit(1, 3*logBytes/each, each)
	gate <- struct{}{}
	<-arrived
	c.eventually("the log is stretched", func() bool { return c.host(1).logLimit() > logBytes })
	c.commit(1, 3*logBytes/each, each)
	release()
	if c.verify(1, 1, 2); imports.Load() != 2 {
		t.Fatalf("%d snapshots", imports.Load())
	}
	c.eventually("the log is short again", func() bool { return c.host(1).logLimit() == logBytes && c.host(1).LogBytes() < logBytes })
}

func TestASnapshotThatIsLargerThanTheLogIsSentOnlyOnce(t *testing.T) {
	const logBytes, each = 512 << 10, 4 << 10
	c := newCluster(t, 2, Config{MaxLogBytes: logBytes})
	c.found(1, 1)
	c.commit(1, 2*logBytes/each, each)
	c.change((*Host).AddLearner, 1, id(2))
	gate := make(chan struct{})
	release := sync.OnceFunc(func() { close(gate) })
	defer release()
	var imports atomic.Int32
	c.nodes[2].fs.SetHook(func(op disktest.Op, path string) error {
		if op == disktest.Create && strings.Contains(path, "import") {
			imports.Add(1)
		}
		if op == disktest.Sync && strings.Contains(path, "import") {
			<-gate
		}
		return nil
	})
	must(t, c.host(2).Join(1, id(2)))
	c.eventually("the log may stretch", func() bool { return c.host(1).stretch.until.Load() != nil })
	c.commit(1, 3*logBytes/each, each)
	release()
	if c.verify(1, 1, 2); imports.Load() != 1 {
		t.Fatalf("%d snapshots", imports.Load())
	}
	c.eventually("the log is short again", func() bool { return c.host(1).logLimit() == logBytes && c.host(1).LogBytes() < logBytes })
}

func TestALeaderDoesNotHandOverToAVoterThatHasMuchToApply(t *testing.T) {
	c := newCluster(t, 3, Config{})
	c.found(1, 1, 2, 3)
	c.commit(1, 1, 0)
	behind := c.leader(1)%3 + 1
	release := c.hangApplies(behind)
	defer release()
	c.commit(1, maxUnappliedToLead+1, 0, behind)
	c.eventually("it says that it is unfit at once, and not only once its wait has been long", func() (unfit bool) {
		c.onLoop(behind, func() { unfit = c.host(behind).replica(1).recentTrouble() == math.MaxUint64 })
		return unfit
	})
	release()
	c.eventually("it leads", func() bool {
		leader := c.leader(1)
		return leader == behind || c.host(leader).HandOver(t.Context(), 1, id(behind)) == nil && c.leader(1) == behind
	})
}
