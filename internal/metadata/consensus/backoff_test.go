package consensus

import (
	"context"
	"io"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tidewater-imaging/varve/internal/base/errs"
	"github.com/tidewater-imaging/varve/internal/base/transport"
	"github.com/tidewater-imaging/varve/internal/metadata/consensus/backing"
)

// repeatOnSimulatedTime is for what rests on Raft's random time-outs.
func repeatOnSimulatedTime(t *testing.T, times int, test func(*testing.T)) {
	for range times {
		synctest.Test(t, test)
	}
}

func (s *stage) expectLeaderWithin(ticks int) {
	s.t.Helper()
	began := time.Now()
	if s.leader(1); time.Since(began) > time.Duration(ticks)*testTick {
		s.t.Fatalf("the election took %d ticks", time.Since(began)/testTick)
	}
}

func TestAGroupWithoutNotariesElectsSoonAfterItsLastVoterReturns(t *testing.T) {
	repeatOnSimulatedTime(t, 3, func(t *testing.T) {
		s, o := newStageBearing(t, 3, 0, Config{})
		s.stop(3)
		s.commit(1, 1, 0)
		s.endNotaries(o)
		s.begin(1, 1, 0)
		time.Sleep(4000 * testTick)
		s.restart(3, true)
		s.expectLeaderWithin(20 * electionTicks)
	})
}

// Node 1 has an entry more than the others, and the longest time-out, so they would go on standing first.
func TestWithoutNotariesTheOnlyVoterThatCanWinSoonStands(t *testing.T) {
	repeatOnSimulatedTime(t, 3, func(t *testing.T) {
		s, o := newStageBearing(t, 3, 0, Config{})
		s.endNotaries(o)
		s.deliver(func(l letter) bool { return l.from != 1 && l.to != 1 || l.message.Nudge })
		s.begin(1, 1, 0)
		s.host(2).Suspect(1)
		s.eventually("node 1 steps down", func() bool { return s.status(1, 1).Leader == 0 })
		s.inside(1, func(r *replica) { r.leaderlessTerms = maxDoublings + 1 })
		s.deliverAll()
		s.expectLeaderWithin(20 * electionTicks)
	})
}

func TestALeaderWithoutNotariesOutlastsTheSnapshotThatItNeedsAndRefusesMeanwhile(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s, o := newStageBearing(t, 3, 0, Config{})
		s.stop(3)
		s.commit(1, 100, 50<<10)
		s.endNotaries(o)
		s.cutOff(3)
		s.restart(3, true)
		h := s.host(3)
		s.mesh.Net(3).HandleStream(kindSnapshot, func(ctx context.Context, from transport.Peer, header []byte, body io.Reader, reply io.Writer) error {
			sleep(ctx, 5*backing.StalledTicks*testTick)
			return h.receiveSnapshot(ctx, from, header, body, reply)
		})
		s.deliverAll()
		s.awaitRecovered(3)
		s.eventually("an entry waits", func() (waits bool) {
			s.begin(1, 1, 0) // It is refused while the log is at its limit.
			s.inside(1, func(r *replica) { waits = r.last > r.commit })
			return waits
		})
		s.passTicks(1, 2*backing.StalledTicks)
		if err := s.propose(1, 1, 0); err == nil || errs.Is(err, errs.Unknown) {
			t.Fatalf("a command that cannot commit yet gave %v", err)
		}
		s.commit(1, 1, 0)
		s.verify(1, 1, 2, 3)
	})
}
