package consensus

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/tidewater-imaging/varve/internal/base/errs"
)

func TestWorkThatWroteLittleIsNotAppliedAgainAfterACrash(t *testing.T) {
	c := newCluster(t, 1, Config{})
	c.found(1, 1)
	c.leader(1)
	_, before := c.host(1).TableOperations()
	c.nodes[1].effort.Store(int64(maxUnflushedWork))
	c.commit(1, 1, 0)
	c.eventually("the tables are flushed", func() bool {
		_, writes := c.host(1).TableOperations()
		return writes > before
	})
	c.crash(1, 0, nil)
	c.nodes[1].poison.Store(1) // To apply it again would stop the replica.
	c.start(1)
	c.verify(1, 1)
}

func TestALeaderThatLagsBeyondAnyAnswerTakesNoMoreEntries(t *testing.T) {
	c := newCluster(t, 1, Config{})
	c.found(1, 1)
	c.commit(1, 1, 0)
	release := c.hangApplies(1)
	defer release()
	c.eventually("a proposal is refused", func() bool { return errs.Is(c.propose(1, 1, 0), errs.Overloaded) })
	release()
	c.commit(1, 1, 0)
	c.verify(1, 1)
}

func TestALeaderWithMuchToApplyHandsOverToTheOneOtherReplicaThatIsUp(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		// Eight of its commands may be in flight. Four are exactly sickTicks of work, which their age may never reach.
		c := newCluster(t, 3, Config{MaxLogBytes: 4 << 20})
		c.found(1, 1, 2, 3)
		c.verify(1, 1, 2, 3)
		slow := c.leader(1)
		gone, quick := others(slow)
		c.stop(gone)
		// Each entry is a batch of its own that soon ends, so only the age of the backlog tells.
		c.nodes[slow].effort.Store(int64(sickTicks * testTick / 4))
		defer c.nodes[slow].effort.Store(0)
		c.eventually("the other leads", func() bool {
			c.begin(slow, 1, maxApplyBytes)
			time.Sleep(testTick)
			return c.status(quick, 1).Leader == id(quick)
		})
		c.commit(1, 5, 0, slow)
		c.nodes[slow].effort.Store(0)
		c.verify(1, slow, quick)
	})
}

// Four commands, each a batch of a quarter of sickTicks, on a clock that the test drives.
func TestALeaderHandsOverAsSoonAsItsBacklogIsOldEnough(t *testing.T) {
	s := newStillStage(t, 3, 1, 2, 3)
	s.stop(3)
	r := s.host(1).replica(1)
	release := s.hangApplies(1)
	defer release()
	await := func(what string, holds func() bool) {
		s.eventually(what, func() (held bool) {
			s.onLoop(1, func() { held = holds() })
			return held
		})
	}
	last := s.lastIndex(1) + 4
	for range 4 {
		s.begin(1, 1, maxApplyBytes)
	}
	await("the commands are committed", func() bool { return r.commit == last })
	for age := range sickTicks + 1 {
		must(t, s.host(1).log.Wait())
		await("the follower reports", func() bool { return r.follower(id(2)).report.until >= r.host.loop.ticks+reportTicks-heartbeatTicks })
		var begun bool
		s.inside(1, func(r *replica) {
			r.host.loop.tick()
			begun = r.raft.BasicStatus().LeadTransferee != 0
		})
		if begun != (age == sickTicks) {
			t.Fatalf("with a backlog of %d ticks it hands over: %v", age, begun)
		}
		if next := r.applied.Load() + 1; age%(sickTicks/4+1) == sickTicks/4 {
			// The loop hands out the next batch, so while that is held just one is applied.
			s.onLoop(1, func() {
				r.applying.Unlock()
				defer r.applying.Lock()
				for r.applied.Load() < next && r.stopped() == nil {
					time.Sleep(time.Millisecond)
				}
			})
			await("the batch has ended", func() bool { return r.seen.Index == next })
		}
	}
	s.eventually("the other leads", func() bool { return s.status(2, 1).Leader == id(2) })
	s.commit(1, 5, 0, 1)
	release()
	s.verify(1, 1, 2)
}

func TestAFreshReadOutlastsABacklogAtWhichProposalsAreRefused(t *testing.T) {
	c := newCluster(t, 1, Config{})
	c.found(1, 1)
	c.commit(1, 1, 0)
	release := c.hangApplies(1)
	defer release()
	c.begin(1, 1, 0)
	r, committed := c.host(1).replica(1), false
	c.eventually("the command is committed", func() bool {
		c.onLoop(1, func() { committed = r.commit > r.seen.Index })
		return committed
	})
	done, asked := make(chan error, 1), time.Now()
	c.host(1).Fresh(1, func(err error) { done <- err })
	c.onLoop(1, func() { r.reads.expire(asked.Add(2 * answerWait)) })
	release()
	must(t, <-done)
}
