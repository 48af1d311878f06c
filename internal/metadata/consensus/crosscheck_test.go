package consensus

import (
	"encoding/binary"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tidewater-imaging/varve/internal/base/errs"
)

// newCheckedStage returns a group whose machines all give the same sums, its leader, and its followers.
func newCheckedStage(t *testing.T, level int) (s *stage, leader, a, b int) {
	s = newStage(t, 3, Config{Beat: time.Millisecond, Tick: defaultTick, AtLevelThree: isThree(level)}, 1, 2, 3)
	for _, node := range s.nodes[1:] {
		node.sum.Store(1)
	}
	leader = s.leader(1)
	a, b = others(leader)
	return s, leader, a, b
}

func onCheckedStage(t *testing.T, play func(t *testing.T, s *stage, leader, a, b int)) {
	for _, level := range bothLevels {
		synctest.Test(t, func(t *testing.T) {
			t.Logf("at level %d", level)
			s, leader, a, b := newCheckedStage(t, level)
			play(t, s, leader, a, b)
		})
	}
}

func (s *stage) beginChecked(n int) <-chan error {
	done := make(chan error, 1)
	s.host(n).ProposeChecked(1, binary.BigEndian.AppendUint64(nil, s.last.Add(1)), func(_ any, err error) { done <- err })
	return done
}

func TestAResultWaitsForASumAndOneThatWasLostIsAskedFor(t *testing.T) {
	onCheckedStage(t, func(t *testing.T, s *stage, leader, _, _ int) {
		s.deliver(func(l letter) bool { return l.message.Sums == nil })
		done := s.beginChecked(leader)
		if s.passTicks(leader, 4*askTicks); len(done) > 0 {
			t.Fatalf("with no sum from a follower, the proposal ended with %v", <-done)
		}
		s.deliverAll()
		must(t, <-done)
	})
}

func TestAResultNeedsOneVoterThatAgrees(t *testing.T) {
	onCheckedStage(t, func(t *testing.T, s *stage, leader, a, b int) {
		s.nodes[a].sum.Store(2)
		must(t, <-s.beginChecked(leader))
		s.nodes[b].sum.Store(2)
		if err := <-s.beginChecked(leader); !errs.Is(err, errs.Unknown) {
			t.Fatalf("a result that both followers contradict ended with %v", err)
		}
	})
}

func TestACopyOfRowsThatAreInDoubtConfirmsNothing(t *testing.T) {
	onCheckedStage(t, func(t *testing.T, s *stage, leader, a, b int) {
		s.nodes[a].sum.Store(2)
		s.host(b).replica(1).digests.origin.Store(uint64(id(leader)))
		must(t, <-s.beginChecked(leader))
		for _, doubter := range []int{leader, b} {
			disputed := &s.host(doubter).replica(1).digests.disputed
			disputed.Store(true)
			if err := <-s.beginChecked(leader); !errs.Is(err, errs.Unknown) {
				t.Fatalf("with node %d in doubt, a result that only a copy confirms ended with %v", doubter, err)
			}
			disputed.Store(false)
		}
	})
}
