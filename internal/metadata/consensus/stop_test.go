package consensus

import (
	"strings"
	"syscall"
	"testing"

	"github.com/tidewater-imaging/varve/internal/metadata/tables/disktest"
)

func TestAStopEndsADropThatWaitsForRoom(t *testing.T) {
	s := newStage(t, 1, Config{}, 1)
	s.commit(1, 1, 0)
	s.nodes[1].fs.SetHook(func(op disktest.Op, path string) error {
		if op == disktest.WriteAt && strings.Contains(path, logFolder+"/") {
			return syscall.ENOSPC
		}
		return nil
	})
	h, dropped := s.host(1), make(chan error, 1)
	s.begin(1, 1, 0)
	s.eventually("the log waits for room", h.DiskFull)
	go func() { dropped <- h.Drop(1) }()
	s.eventually("the replica has halted", func() bool { return s.status(1, 1).Stopped != nil })
	h.Stop()
	s.eventually("the drop ends", func() bool { return len(dropped) > 0 })
	if err := <-dropped; err == nil {
		t.Error("the drop has succeeded, though the log takes nothing")
	}
	must(t, h.Close())
	s.nodes[1].fs.SetHook(nil)
	s.stop(1)
	s.restart(1, false)
	s.commit(1, 1, 0)
}

func TestAStopEndsADropBehindABatchThatWaitsForAFlush(t *testing.T) {
	c := newCluster(t, 1, Config{MemoryBytes: 256 << 10})
	c.found(1, 1)
	c.commit(1, 1, 0)
	// The flush is held up, and not refused: a host that knew its disk to be full would not take the next command.
	released := make(chan struct{})
	defer close(released)
	c.nodes[1].fs.SetHook(func(op disktest.Op, path string) error {
		if op == disktest.Create && strings.HasSuffix(path, ".sst") {
			<-released
		}
		return nil
	})
	c.commit(1, 1, 64<<10) // That is more than may be unsaved.
	h, dropped := c.host(1), make(chan error, 1)
	applying := &h.replica(1).applying
	idle := func() (is bool) {
		if is = applying.TryLock(); is {
			applying.Unlock()
		}
		return is
	}
	c.eventually("that batch has ended", idle)
	answer := c.begin(1, 1, 0)
	c.eventually("the next batch begins", func() bool { return !idle() })
	if c.passTicks(1, 5); idle() || len(answer) > 0 && <-answer == nil {
		t.Fatal("it does not wait")
	}
	go func() { dropped <- h.Drop(1) }()
	c.eventually("the replica has halted", func() bool { return c.status(1, 1).Stopped != nil })
	h.Stop()
	c.eventually("the drop ends", func() bool { return len(dropped) > 0 })
}
