package consensus

import (
	"runtime"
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
	c.nodes[1].fs.SetHook(func(op disktest.Op, path string) error {
		if strings.HasSuffix(path, ".sst") {
			return disktest.Full(op, path)
		}
		return nil
	})
	c.commit(1, 1, 64<<10) // That is more than may be unsaved.
	h, dropped := c.host(1), make(chan error, 1)
	c.begin(1, 1, 0)
	c.eventually("the next batch waits", func() bool {
		stacks := make([]byte, 64<<20)
		return strings.Contains(string(stacks[:runtime.Stack(stacks, true)]), "awaitRoom")
	})
	go func() { dropped <- h.Drop(1) }()
	c.eventually("the replica has halted", func() bool { return c.status(1, 1).Stopped != nil })
	h.Stop()
	c.eventually("the drop ends", func() bool { return len(dropped) > 0 })
}
