package consensus

import (
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tidewater-imaging/varve/internal/base/errs"
	"github.com/tidewater-imaging/varve/internal/base/knownbug"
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
	written, stuck := make(chan error, 1), false
	go func() { written <- h.log.Wait() }()
	select {
	case err := <-written:
		must(t, err)
	case <-time.After(time.Second):
		stuck = true
	}
	knownbug.Expect(t, "queue-fills-last-segment", stuck, "the log writes nothing until there is room")
	c.nodes[1].fs.SetHook(nil)
	c.commit(1, 1, 0)
	c.verify(1, 1)
}
