package consensus

import (
	"log/slog"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/tidewater-imaging/varve/internal/metadata/tables"
)

// withStartsToForget has node 3 restart until its peers know of a number that it cannot reach by chance, and stops it.
func withStartsToForget(t *testing.T) *stage {
	s := newStage(t, 3, Config{Heal: true}, 1, 2, 3)
	for range 2 {
		s.stop(3)
		s.restart(3, true)
		s.commit(1, 3, 100)
		s.verify(1, 1, 2, 3)
	}
	for _, n := range []int{1, 2} {
		s.eventually("its peers know of its start", func() bool { return s.host(n).starts.of(id(3).Peer()) == s.host(3).starts.own.Load() })
	}
	s.stop(3)
	return s
}

func (s *stage) wantNoWaitForTheFailedHost() {
	s.stop(2)
	s.restart(2, true)
	s.eventually("the voter that has restarted hears the failed one, and ends its recovery", func() bool { return !s.status(2, 1).Recovering })
	s.commit(1, 3, 100)
	s.verify(1, 1, 2)
}

func TestAHostThatCanReadNeitherItsLogNorItsStartsIsHeard(t *testing.T) {
	s := withStartsToForget(t)
	s.openWithBadReads("/log/", startsSuffix).Despair()
	s.wantNoWaitForTheFailedHost()
}

// logWatch notes that a text has been logged.
type logWatch struct {
	text string
	seen atomic.Bool
}

func (w *logWatch) Write(line []byte) (int, error) {
	if strings.Contains(string(line), w.text) {
		w.seen.Store(true)
	}
	return len(line), nil
}

func TestAHostThatCanNeitherReadNorSaveItsStartsIsHeard(t *testing.T) {
	t.Parallel()
	for _, when := range []string{"while it opens", "once it is open"} {
		t.Run("the save fails "+when, func(t *testing.T) {
			s := withStartsToForget(t)
			config, failed, opened := s.host(1).config, &logWatch{text: "cannot save the nodes' starts"}, make(chan struct{})
			release := sync.OnceFunc(func() { close(opened) })
			defer release()
			s.mesh.Cut(3) // Else its loop might learn the later start before the failure ends it.
			config.Net, config.MustExist, config.Recovering = s.mesh.Restart(3, 1), true, true
			config.Log, config.Directory = slog.New(slog.NewTextHandler(failed, nil)), &s.nodes[3].knows
			var opens atomic.Int64
			config.FS = errorfs.Wrap(s.nodes[3].fs, errorfs.InjectorFunc(func(op errorfs.Op) error {
				if !strings.Contains(op.Path, startsSuffix+"-") {
					return nil
				}
				// Open itself reads both files, and then tries to make room in both.
				if op.Kind == errorfs.OpOpen && opens.Add(1) > 4 && when == "once it is open" {
					<-opened
				}
				return syscall.EIO
			}))
			openMachine := config.Open
			config.Open = func(group uint64, rows *tables.Reader) (Machine, error) {
				if when == "while it opens" {
					s.eventually("the save has failed", failed.seen.Load)
				}
				return openMachine(group, rows)
			}
			h, err := Open(config)
			must(t, err)
			s.nodes[3].host.Store(h)
			release()
			s.eventually("the host has failed", func() bool { return h.Soundness().Failure != nil })
			<-h.loopDone
			s.mesh.Heal(3)
			s.wantNoWaitForTheFailedHost()
		})
	}
}

// The copy says that its log is lost, and a recovery ends on that word. The original must not count as if nothing had been said.
func TestProcessThatAFailedCopyHasOvertakenDoesNotVote(t *testing.T) {
	s := withStartsToForget(t)
	s.restart(3, true)
	s.verify(1, 1, 2, 3)
	original, disk := s.host(3), s.nodes[3].fs
	t.Cleanup(func() { _ = original.Close() })
	s.mesh.Stop(3)
	s.nodes[3].fs = s.image(3)
	s.openWithBadReads("/log/", startsSuffix).Despair()
	s.wantNoWaitForTheFailedHost()
	s.eventually("the voter has heard the copy", func() bool { return s.host(2).starts.of(id(3).Peer()) > original.starts.own.Load() })
	s.deliver(func(l letter) bool { return l.to != 1 && l.from != 1 })
	s.stop(3)
	s.mesh.Cut(3)
	net := s.mesh.Restart(3, 1)
	s.nodes[3].fs = disk
	s.nodes[3].host.Store(original)
	s.onLoop(3, func() { original.config.Net = net })
	s.intercept(3)
	s.mesh.Heal(3)
	s.connect()
	s.inside(3, (*replica).rouse)
	s.awaitWaitingFor(3, 1, id(1))
	s.deliverAll()
	s.verify(1, 1, 2, 3)
}
