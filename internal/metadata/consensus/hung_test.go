package consensus

import (
	"testing"

	"github.com/tidewater-imaging/varve/internal/base/errs"
)

func TestAnIdleGroupLeavesALeaderWhoseLoopHangs(t *testing.T) {
	c := newCluster(t, 3, Config{})
	c.found(1, 1, 2, 3)
	c.commit(1, 3, 0)
	c.awaitIdle([]uint64{1}, 1, 2, 3)
	hung := c.leader(1)
	c.awaitIdle([]uint64{1}, 1, 2, 3)
	h, entered, release := c.host(hung), make(chan struct{}), make(chan struct{})
	defer close(release)
	h.inbox.post(func() { close(entered); <-release }) // as a read of the log would
	<-entered

	if !h.Hung() || h.Hung() {
		t.Fatal("only the first call should stop the host")
	}
	if err := c.propose(hung, 1, 0); !errs.Is(err, errs.Unavailable) || !h.Lost(1, id(hung), true) {
		t.Fatalf("the replica should be lost, and a proposal gets %v", err)
	}
	c.eventually("the others elect a leader unasked", func() bool {
		leader := c.status(1+hung%3, 1).Leader
		return leader != 0 && leader != id(hung)
	})
}

func TestAHostThatHungMayResumeUnlessAReplicaWasInRecovery(t *testing.T) {
	s := newStage(t, 3, Config{}, 1, 2, 3)
	s.stop(3)
	s.stop(2)
	s.restart(2, true)
	for n, want := range map[int]bool{1: true, 2: false} {
		h := s.host(n)
		h.Hung()
		if s.stop(n); h.Resumable() != want {
			t.Errorf("node %d should be resumable: %v", n, want)
		}
	}
}
