package consensus

import (
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/tidewater-imaging/varve/internal/metadata/tables"
)

func TestAHostStartsOverABadSector(t *testing.T) {
	t.Parallel()
	for _, part := range []string{"/log/", ".sst", "MANIFEST-", endSuffix} {
		t.Run(part, func(t *testing.T) {
			s := newStage(t, 3, Config{Heal: true}, 1, 2, 3)
			s.commit(1, 3, 100)
			s.verify(1, 1, 2, 3)
			s.stop(3)
			var passed atomic.Bool
			config := s.config
			config.Dir, config.Net, config.MustExist, config.Recovering = "/meta", s.mesh.Restart(3, 1), true, true
			config.FS = errorfs.Wrap(s.nodes[3].fs, errorfs.InjectorFunc(func(op errorfs.Op) error {
				reads := op.Kind == errorfs.OpFileReadAt && op.Offset == 0 || op.Kind == errorfs.OpFileRead
				if reads && strings.Contains(op.Path, part) && !passed.Load() {
					return syscall.EIO
				}
				return nil
			}))
			h, err := Open(config)
			must(t, err)
			s.nodes[3].host.Store(h)
			if found := h.Soundness(); !found.Unreadable || found.Blank || h.Readable() || h.Lost(1, id(3), true) {
				t.Fatalf("%+v", found)
			}
			// The others wait for it only while the error may yet pass.
			s.stop(2)
			s.restart(2, true)
			s.passTicks(2, 2*maxProbeTicks)
			s.awaitWaitingFor(2, 1, id(3))
			if h.Despair(); !h.Lost(1, id(3), true) {
				t.Fatal("the replica would never be replaced")
			}
			s.commit(1, 3, 100)
			if passed.Store(true); !h.Readable() {
				t.Fatal("the error has not been seen to pass")
			}
			// Nothing was given up.
			s.stop(3)
			s.restart(3, true)
			s.verify(1, 1, 2, 3)
		})
	}
}

// openWithBadReads starts node 3 on a disk that cannot read the files whose paths hold any of the parts.
func (s *stage) openWithBadReads(parts ...string) *Host {
	config := s.config
	config.Dir, config.Net, config.MustExist, config.Recovering = "/meta", s.mesh.Restart(3, 1), true, true
	config.FS = errorfs.Wrap(s.nodes[3].fs, errorfs.InjectorFunc(func(op errorfs.Op) error {
		reads := op.Kind == errorfs.OpFileReadAt || op.Kind == errorfs.OpFileRead
		if reads && slices.ContainsFunc(parts, func(part string) bool { return strings.Contains(op.Path, part) }) {
			return syscall.EIO
		}
		return nil
	}))
	h, err := Open(config)
	must(s.t, err)
	s.nodes[3].host.Store(h)
	s.reopenOffice(3)
	return h
}

func TestAReadErrorThatPassesMakesAHostForgetNoStart(t *testing.T) {
	s := newStage(t, 3, Config{Heal: true}, 1, 2, 3)
	peer := id(9).Peer()
	for start := uint64(10); start < 14; start++ {
		// In turn, the newest record lies in either file.
		for range 1 + start%2 {
			s.host(3).starts.change()
			s.host(3).saveStarts()
		}
		s.host(3).starts.note(peer, start)
		s.stop(3)
		s.openWithBadReads("/meta")
		s.stop(3)
		if s.start(3); s.host(3).starts.of(peer) != start {
			t.Fatalf("it knew of start %d, and now of %d", start, s.host(3).starts.of(peer))
		}
	}
}

// Its peers would take the second start for an earlier one, and wait for a log that it has given up.
func TestAHostThatCannotReadItsLogCountsOnAfterACrash(t *testing.T) {
	s := newStage(t, 3, Config{Heal: true}, 1, 2, 3)
	s.stop(3)
	first := s.openWithBadReads("/log/").starts.own.Load()
	s.crash(3, 0, nil)
	if second := s.openWithBadReads("/log/").starts.own.Load(); second>>32 <= first>>32 {
		t.Fatalf("start %x follows %x", second, first)
	}
}

// To overwrite a part of a page, the kernel must first read it.
func TestABadSectorInTheRecordOfStartsDoesNotFailEveryStart(t *testing.T) {
	s := newStage(t, 3, Config{Heal: true}, 1, 2, 3)
	config, gone := s.host(3).config, atomic.Bool{}
	s.stop(3)
	config.Net, config.MustExist, config.Recovering = s.mesh.Restart(3, 1), true, true
	config.FS = errorfs.Wrap(s.nodes[3].fs, errorfs.InjectorFunc(func(op errorfs.Op) error {
		switch {
		case op.Path != config.Dir+startsSuffix+"-0" || gone.Load():
		case op.Kind == errorfs.OpRemove:
			gone.Store(true)
		case op.Kind == errorfs.OpFileRead, op.Kind == errorfs.OpFileWriteAt:
			return syscall.EIO
		}
		return nil
	}))
	h, err := Open(config)
	must(t, err)
	s.nodes[3].host.Store(h)
	for range 2 {
		h.starts.change()
		h.saveStarts()
	}
	must(t, h.Soundness().Failure)
	s.verify(1, 1, 2, 3)
}

// The host opens, and only this replica meets the error. Its log is whole, so it is no lost disk.
func TestOneFailedReadAtAReplicasStartBesideAnUnseenRollbackLosesNoCommit(t *testing.T) {
	s := newStage(t, 3, Config{Heal: true}, 1, 2, 3)
	s.stop(1)
	image := s.image(2)
	s.commit(1, 5, 0)
	s.verify(1, 2, 3)
	config := s.host(3).config
	s.stop(2)
	s.stop(3)
	config.Net, config.Recovering = s.mesh.Restart(3, 1), true
	config.Open = func(uint64, *tables.Reader) (Machine, error) { return nil, syscall.EIO }
	h, err := Open(config)
	must(t, err)
	s.nodes[3].host.Store(h)
	s.rollBack(2, image, true)
	s.restart(1, true)
	s.staysLeaderless(1, 2)
	s.stop(3)
	s.restart(3, true)
	s.verify(1, 1, 2, 3)
}
