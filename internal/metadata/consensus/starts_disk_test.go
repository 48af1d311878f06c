package consensus

import (
	"errors"
	"strings"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tidewater-imaging/varve/internal/metadata/tables/disktest"
)

// startKnownAfterACrash returns the latest start of node 3 that node 1 knows of when nobody can remind it.
func (s *stage) startKnownAfterACrash() uint64 {
	s.stop(3)
	s.stop(2)
	s.crash(1, 0, nil)
	s.start(1)
	return s.host(1).starts.of(id(3).Peer())
}

func TestVoterOnAFullDiskRemembersTheRecoveriesThatItHelps(t *testing.T) {
	s := newStage(t, 3, Config{}, 1, 2, 3)
	disk := s.nodes[1].fs
	disk.SetHook(func(op disktest.Op, path string) error {
		if !strings.Contains(path, startsSuffix) {
			return nil
		}
		if info, err := disk.Stat(path); op == disktest.WriteAt && (err != nil || info.Size() == 0) {
			return syscall.ENOSPC
		}
		return disktest.Full(op, path)
	})
	for range 3 {
		s.stop(3)
		s.restart(3, true)
		s.eventually("it is settled", s.host(3).Settled)
	}
	if start := s.host(3).starts.own.Load(); s.startKnownAfterACrash() != start {
		t.Fatal("the voter has forgotten the start")
	}
}

// A file system that copies on write needs room even to overwrite.
func TestVoterThatCannotSaveAStartHelpsItOnlyOnceItCan(t *testing.T) {
	s := newStage(t, 3, Config{}, 1, 2, 3)
	s.stop(3)
	s.nodes[1].fs.SetHook(func(_ disktest.Op, path string) error {
		if strings.Contains(path, startsSuffix) {
			return syscall.ENOSPC
		}
		return nil
	})
	s.restart(3, true)
	if s.passTicks(3, 2*maxProbeTicks); !s.status(3, 1).Recovering {
		t.Fatal("recovery has ended")
	}
	s.nodes[1].fs.SetHook(nil)
	s.eventually("it is settled", s.host(3).Settled)
	if start := s.host(3).starts.own.Load(); s.startKnownAfterACrash() != start {
		t.Fatal("the voter has forgotten the start")
	}
}

func TestStartsOutlastATornWrite(t *testing.T) {
	c := newCluster(t, 1, Config{})
	overwrite := func(path string, b []byte) {
		f, err := c.nodes[1].fs.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
		must(t, err)
		_, err = f.WriteAt(b, 0)
		must(t, errors.Join(err, f.Close()))
	}
	c.host(1).starts.own.Store(5)
	c.host(1).starts.note(id(2).Peer(), 7)
	for start := uint64(10); start < 14; start++ {
		h := c.host(1)
		h.starts.note(id(3).Peer(), start)
		c.stop(1)
		overwrite(h.starts.file.OlderPath(), []byte("torn"))
		c.start(1)
		if s := &c.host(1).starts; s.own.Load() != 5 || s.of(id(2).Peer()) != 7 || s.of(id(3).Peer()) != start {
			t.Fatalf("after start %d it has %d and %v", start, s.own.Load(), s.latest)
		}
	}
}
