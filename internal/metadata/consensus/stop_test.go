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
