package consensus

import (
	"strings"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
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

func TestAHostThatCanNeitherReadNorSaveItsStartsIsHeard(t *testing.T) {
	s := withStartsToForget(t)
	config := s.config
	config.Dir, config.MustExist, config.Recovering = "/meta", true, true
	config.FS = errorfs.Wrap(s.nodes[3].fs, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if strings.Contains(op.Path, startsSuffix+"-") {
			return syscall.EIO
		}
		return nil
	}))
	var h *Host
	s.eventually("a start ends before its save has failed", func() bool {
		config.Net = s.mesh.Restart(3, 1)
		h, _ = Open(config)
		return h != nil
	})
	s.nodes[3].host.Store(h)
	s.eventually("the host has failed", func() bool { return h.Soundness().Failure != nil })
	s.wantNoWaitForTheFailedHost()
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
