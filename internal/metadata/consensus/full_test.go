package consensus

import (
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tidewater-imaging/varve/internal/base/errs"
	"github.com/tidewater-imaging/varve/internal/metadata/consensus/quorum"
	"github.com/tidewater-imaging/varve/internal/metadata/tables/disktest"
)

// awaitReports has node 1 hear afresh from these followers, in a cluster whose clocks stand still.
func (s *stage) awaitReports(followers ...int) {
	for range 2 { // The first may have been on its way.
		s.inside(1, func(r *replica) {
			for _, n := range followers {
				r.follower(id(n)).report = report{}
			}
		})
		s.beat("the followers report", func() (all bool) {
			s.inside(1, func(r *replica) {
				all = !slices.ContainsFunc(followers, func(n int) bool { return r.follower(id(n)).report.until == 0 })
			})
			return all
		})
	}
}

func TestALeaderWithRoomSaysFullWhenNoMajorityHasAny(t *testing.T) {
	s := newStillStage(t, 3, 1, 2, 3)
	defer s.fill(2)()
	s.awaitReports(2, 3)
	must(t, s.propose(1, 1, 0))

	release := s.fill(3)
	defer release()
	s.awaitReports(2, 3)
	last, answer := s.lastIndex(1), s.begin(1, 1, 0)
	s.eventually("it is answered or logged", func() bool { return len(answer) > 0 || s.lastIndex(1) > last })
	if s.lastIndex(1) > last {
		t.Fatal("it has logged a command that cannot commit, and can only say that its fate is unknown")
	}
	if err := <-answer; !errs.Is(err, errs.Full) {
		t.Fatal(err)
	}
	must(t, s.fresh(1, 1))

	release()
	s.commit(1, 3, 0)
	s.verifyAt(1, 1, 0)
}

func TestALogWithMoreQueuedThanItsLastSegmentHoldsStillHasRoomForVotes(t *testing.T) {
	const commands, each = 100, 1 << 10
	c := newCluster(t, 1, Config{MaxLogBytes: segmentsPerLog * 64 << 10})
	c.found(1, 1)
	c.commit(1, 1, 0)
	var asked atomic.Bool
	gate := make(chan struct{})
	refuse := sync.OnceFunc(func() { close(gate) })
	defer refuse()
	c.nodes[1].fs.SetHook(func(op disktest.Op, path string) error {
		if op == disktest.Create && strings.HasSuffix(path, ".spare") {
			asked.Store(true)
			<-gate
			return disktest.Full(op, path)
		}
		return nil
	})
	defer c.nodes[1].fs.SetHook(nil)
	h := c.host(1)
	c.eventually("the last segment has begun", func() bool {
		c.begin(1, 1, each)
		c.eventually("it is written, or waits", func() bool { return asked.Load() || h.inFlight.requests.Load() == 0 })
		return asked.Load()
	})
	for range commands {
		c.begin(1, 1, each)
	}
	c.eventually("they are queued", func() bool { return h.log.QueuedBytes() > 32<<10 })
	c.inside(1, func(*replica) {})
	refuse()
	c.eventually("the disk is full", h.log.Full)

	// A vote is answered only after all that was given to the log before it.
	written := make(chan error, 1)
	go func() { written <- h.log.Wait() }()
	c.eventually("the log has served all that was queued", func() bool { return len(written) > 0 })
	must(t, <-written)
	c.eventually("it is elected again, and reads", func() bool { return c.fresh(1, 1) == nil })
	c.nodes[1].fs.SetHook(nil)
	c.commit(1, 1, 0)
	c.verify(1, 1)
}

// fillAtTheNextSegment has a node's disk take its time over the next spare segment, and then be full, once refuse is called.
func (s *stage) fillAtTheNextSegment(n int) (asked *atomic.Bool, refuse func()) {
	gate := make(chan struct{})
	asked, refuse = new(atomic.Bool), sync.OnceFunc(func() { close(gate) })
	s.t.Cleanup(refuse)
	s.nodes[n].fs.SetHook(func(op disktest.Op, path string) error {
		if op == disktest.Create && strings.HasSuffix(path, ".spare") {
			asked.Store(true)
			<-gate
			return disktest.Full(op, path)
		}
		return nil
	})
	return asked, refuse
}

func TestTwoVotersWhoseQueuesFindNoRoomElectALeaderWithoutTheThirdAndLoseNothing(t *testing.T) {
	for _, each := range []int{1 << 10, 100 << 10} {
		synctest.Test(t, func(t *testing.T) {
			s := newStage(t, 3, Config{MaxLogBytes: segmentsPerLog * 64 << 10}, 1, 2, 3)
			s.stop(3)
			s.commit(1, 1, 0)
			asked1, refuse1 := s.fillAtTheNextSegment(1)
			asked2, refuse2 := s.fillAtTheNextSegment(2)
			for !asked1.Load() || !asked2.Load() {
				s.commit(1, 1, 1<<10)
			}
			leader := s.leader(1)
			for range 200 << 10 / each {
				s.begin(leader, 1, each)
			}
			s.eventually("both have more queued than fits", func() bool {
				return min(s.host(1).log.QueuedBytes(), s.host(2).log.QueuedBytes()) > 64<<10
			})
			refuse1()
			refuse2()
			s.eventually("neither waits", func() bool { return s.host(1).log.QueuedBytes()+s.host(2).log.QueuedBytes() == 0 })
			term := s.status(leader, 1).Term
			s.eventually("a new leader is elected", func() bool { return s.status(1, 1).Term > term && s.status(1, 1).Leader != 0 })
			reads := false
			for deadline := time.Now().Add(timeout); !reads && time.Now().Before(deadline); time.Sleep(2 * time.Millisecond) {
				reads = s.fresh(1, 1) == nil || s.fresh(2, 1) == nil
			}
			if !reads && len(s.status(1, 1).CaughtUp)+len(s.status(2, 1).CaughtUp) != 1 {
				t.Fatal("no fresh read is answered, and not for want of a follower that has caught up")
			}
			s.nodes[1].fs.SetHook(nil)
			s.nodes[2].fs.SetHook(nil)
			s.start(3)
			s.commit(1, 3, each)
			s.verify(1, 1, 2, 3)
		})
	}
}

func TestAReplicaRecoversAgainIfItsRecoveryMayHaveEndedOnWhatWasDiscarded(t *testing.T) {
	for _, c := range []struct {
		floor         uint64
		ballot, again bool
	}{{floor: 7}, {floor: 8, again: true}, {floor: 7, ballot: true, again: true}} {
		r := &replica{standing: standing{served: true}}
		r.applied.Store(7)
		r.returnedTo.Store(&quorum.Position{Term: 1, Index: c.floor})
		r.discards.ballot.Store(c.ballot)
		if r.recoverIfOwed(); r.inRecovery() != c.again {
			t.Errorf("with %+v it is in recovery: %t", c, r.inRecovery())
		}
	}
}

// The room of a removed file is all that this disk has, and it overwrites nothing in place.
func TestAVoterOnAFullDiskThatCopiesOnWriteHelpsTheOthersRestartAndRemembersIt(t *testing.T) {
	s := newStage(t, 3, Config{}, 1, 2, 3)
	var freeFiles atomic.Int64
	s.stop(2)
	s.stop(3)
	s.nodes[1].fs.SetHook(func(op disktest.Op, path string) error {
		switch {
		case !strings.Contains(path, startsSuffix):
		case op == disktest.Remove:
			freeFiles.Store(1)
		case op == disktest.WriteAt && freeFiles.Swap(0) == 0:
			return syscall.ENOSPC
		}
		return nil
	})
	s.restart(2, true)
	s.restart(3, true)
	s.commit(1, 1, 0)
	s.eventually("it is settled", s.host(3).Settled)
	s.verify(1, 1, 2, 3)
	if start := s.host(3).starts.own.Load(); s.startKnownAfterACrash() != start {
		t.Fatal("the voter has forgotten the start")
	}
}

func TestALeaderSaysFullWhenOneFollowerIsFullAndTheOtherIsGone(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newStage(t, 3, Config{}, 1, 2, 3)
		leader := s.leader(1)
		full, gone := leader%3+1, (leader+1)%3+1
		release := s.fill(full)
		defer release()
		s.stop(gone)
		s.eventually("a command is refused", func() bool { return errs.Is(s.propose(leader, 1, 0), errs.Full) })
		must(t, s.fresh(leader, 1))
		s.start(gone)
		s.commit(1, 3, 0)
		release()
		s.verify(1, 1, 2, 3)
	})
}
