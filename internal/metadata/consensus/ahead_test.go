package consensus

import (
	"testing"
	"testing/synctest"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/tidewater-imaging/varve/proto/consensuspb"
)

func (s *stage) countAhead(n int) int {
	r := s.host(n).replica(1)
	r.applying.Lock()
	defer r.applying.Unlock()
	return len(r.ahead.entries)
}

func TestAResultIsCheckedBeforeAnyFollowerHasHeardOfItsCommit(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s, leader, a, b := newCheckedStage(t, 3)
		before := s.status(leader, 1).Commit
		s.deliver(func(l letter) bool { return l.message.Commit <= before })
		must(t, <-s.beginChecked(leader))
		if s.status(a, 1).Applied != before || s.status(b, 1).Applied != before {
			t.Fatalf("the followers had entry %d, and now %v and %v", before, s.status(a, 1), s.status(b, 1))
		}
		s.deliverAll()
		s.verify(1, 1, 2, 3)
	})
}

func TestWhatIsAppliedAheadIsNeitherReadNorAnsweredNorKeptUntilItIsNoted(t *testing.T) {
	onStrictStageAt(t, 3, 3, 8, 1, func(s strictStage) {
		before := s.applied(1)
		resume := s.stallANote()
		for _, n := range upTo(3) {
			s.eventually("the entry is applied ahead", func() bool { return s.countAhead(n) == 1 })
			must(s.t, s.host(n).db.Flush(s.t.Context()))
			if total := s.applied(n); total != before {
				s.t.Errorf("node %d shows %d commands, of which %d are noted", n, total, before)
			}
		}
		resume()
		s.verify(1, 1, 2, 3)
	})
}

// loseAnEntry has a leader apply an entry ahead that only it has, and the others commit another in its place. It returns the new leader.
func (s *stage) loseAnEntry(leader int) (next int) {
	s.cutOff(leader)
	s.begin(leader, 1, 0)
	s.begin(leader, 1, 0)
	s.eventually("the entries are applied ahead", func() bool { return s.countAhead(leader) == 2 })
	s.commit(1, 3, 0, leader)
	return s.leader(1, leader)
}

func TestEntriesThatWereAppliedAheadAndAreReplacedLeaveNoTrace(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s, leader, _, _ := newCheckedStage(t, 3)
		s.loseAnEntry(leader)
		s.deliverAll()
		s.commit(1, 3, 0)
		s.verify(1, 1, 2, 3)
	})
}

func TestAnEntryThatFailsAheadAndIsReplacedStopsNoReplica(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s, leader, _, _ := newCheckedStage(t, 3)
		opens := s.nodes[leader].opens.Load()
		s.nodes[leader].poison.Store(s.last.Load() + 1)
		s.cutOff(leader)
		s.begin(leader, 1, 0)
		s.eventually("the machine is dropped", func() bool { return s.nodes[leader].opens.Load() > opens })
		s.commit(1, 3, 0, leader)
		s.deliverAll()
		s.verify(1, 1, 2, 3)
	})
}

func TestASumOfAnotherTermsEntryConfirmsNothing(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s, leader, a, _ := newCheckedStage(t, 3)
		s.deliver(func(l letter) bool { return l.message.Sums == nil })
		done := s.beginChecked(leader)
		s.passTicks(leader, 1)
		status := s.status(leader, 1)
		tell := func(term uint64) {
			sums := &consensuspb.Sums{Triples: []uint64{status.Applied, 1, 0}, Origin: uint64(id(a)), AheadInTerm: term}
			s.inside(leader, func(r *replica) { r.hearSums(id(a), sums) })
			time.Sleep(time.Millisecond)
		}
		tell(status.Term - 1)
		if len(done) > 0 {
			t.Fatalf("the proposal has ended with %v", <-done)
		}
		tell(status.Term)
		must(t, <-done)
	})
}

func TestALeaderThatStepsDownForgetsTheSumsOfItsUncommittedEntries(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s, leader, _, _ := newCheckedStage(t, 3)
		s.deliver(func(l letter) bool { return l.kind != raftpb.MsgAppResp })
		s.beginChecked(leader)
		s.passTicks(leader, 1)
		s.inside(leader, func(r *replica) {
			heard := len(r.checks.early)
			r.stepDown()
			if heard != 2 || len(r.checks.early) > 0 {
				t.Errorf("it had %d sums, and still has %d", heard, len(r.checks.early))
			}
		})
	})
}

func TestNothingGoesAheadBelowLevel3(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newStage(t, 3, Config{AtLevelThree: func() bool { return false }}, 1, 2, 3)
		leader := s.leader(1)
		s.deliver(func(l letter) bool { return l.kind != raftpb.MsgAppResp })
		s.begin(leader, 1, 0)
		s.passTicks(leader, 1)
		if ahead := s.countAhead(1) + s.countAhead(2) + s.countAhead(3); ahead > 0 {
			t.Errorf("%d entries are ahead", ahead)
		}
	})
}
