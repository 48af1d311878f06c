package consensus

import (
	"slices"
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"
)

func (l letter) asks() bool { return l.message.Probe != nil || l.message.Answer != nil }

func (s *stage) awaitAnswers(n int, from ...int) {
	s.t.Helper()
	s.eventually("it has been answered", func() (has bool) {
		s.inside(n, func(r *replica) {
			r.askAgain()
			has = !slices.ContainsFunc(from, func(other int) bool { return r.inquiry.answers[id(other)] == nil })
		})
		return has
	})
}

// Node 2 acknowledges a command and forgets it. Node 3 tells it of a log without that command, and only then takes it
// in, which commits it. The leader forgets it too, before it is asked. No time passes but what the test makes.
func TestTwoRollbacksAmongFiveVotersLoseNoCommit(t *testing.T) {
	s := newStage(t, 5, Config{Tick: time.Hour}, 1, 2, 3, 4, 5)
	first, second := s.image(1), s.image(2)
	s.deliver(func(l letter) bool { return l.from <= 2 && l.to <= 2 })
	s.mu.Lock()
	s.letters = nil
	s.mu.Unlock()
	term, done := s.status(1, 1).Term, s.begin(1, 1, 0)
	late := s.await(1, 3, raftpb.MsgApp, term)
	for len(late.message.Entries) == 0 {
		late = s.await(1, 3, raftpb.MsgApp, term)
	}
	for last := late.message.Index + 1; s.await(2, 1, raftpb.MsgAppResp, term).message.Index < last; {
	}
	s.deliver(func(l letter) bool { return l.asks() && l.from != 1 && l.to != 1 || l.from == 3 && l.to == 1 })
	s.rollBack(2, second, true)
	s.awaitAnswers(2, 3, 4, 5)
	s.deliver(func(l letter) bool { return l.from == 3 && l.to == 1 })
	s.deliverLate(late)
	must(t, <-done)

	s.rollBack(1, first, true)
	s.deliver(letter.asks)
	s.eventually("recovery ends", func() (ended bool) {
		s.inside(2, func(r *replica) {
			if ended = !r.inRecovery(); !ended {
				r.probe(id(1), false)
			}
		})
		return ended
	})
	if s.host(2).Settled() {
		t.Fatal("node 2 has no floor, and would help nodes 4 and 5 to elect a leader without the command")
	}
}

func TestLostDisksAreWaitedForOnceTheyAreNoMinority(t *testing.T) {
	s := newStage(t, 5, Config{}, 1, 2, 3, 4, 5)
	for n := 1; n <= 5; n++ {
		s.stop(n)
	}
	for n := 3; n <= 5; n++ {
		s.nodes[1].knows.lost[n].Store(true)
	}
	s.restart(1, true)
	s.restart(2, false)
	s.passTicks(1, 2*maxProbeTicks)
	s.awaitWaitingFor(1, 1, id(3), id(4), id(5))
	s.nodes[1].knows.lost[3].Store(false)
	s.restart(3, false)
	s.commit(1, 1, 0)
	s.verify(1, 1, 2, 3)
}

// If this disk is old too, its watchers may be about to say so.
func TestLostDiskIsWaitedForUntilThisOneHasBeenChecked(t *testing.T) {
	s := newStage(t, 3, Config{}, 1, 2, 3)
	s.stop(3)
	s.stop(2)
	s.nodes[2].knows.lost[3].Store(true)
	s.nodes[2].knows.unchecked.Store(true)
	s.restart(2, true)
	s.staysLeaderless(2)
	if !s.status(2, 1).Recovering {
		t.Fatal("recovery has ended")
	}
	s.nodes[2].knows.unchecked.Store(false)
	s.commit(1, 1, 0)
	s.verify(1, 1, 2)
}

func TestVoterThatWasGivenUpIsWaitedForAgainOnceItHasSpoken(t *testing.T) {
	s := newStage(t, 5, Config{}, 1, 2, 3, 4, 5)
	for n := 1; n <= 5; n++ {
		s.stop(n)
	}
	s.restart(1, true)
	s.restart(2, true)
	s.restart(3, true)
	s.host(1).GiveUp(1, id(4).Peer())
	s.awaitWaitingFor(1, 1, id(5))
	s.restart(4, true)
	s.awaitAnswers(1, 4)
	s.stop(4)
	s.host(1).GiveUp(1, id(5).Peer())
	s.awaitWaitingFor(1, 1, id(4))
	s.host(1).GiveUp(1, id(4).Peer())
	s.eventually("recovery ends", func() bool { return !s.status(1, 1).Recovering })
}

// The image knows of nodes 2 and 3 alone. Without the directory's voters it would have nobody to ask, and lead by itself.
func TestImageWhoseFellowsHaveAllLeftAsksThoseThatTheDirectoryNames(t *testing.T) {
	s := newStage(t, 4, Config{}, 1, 2, 3)
	image, successor := s.image(1), NewReplicaID(id(4).Peer(), 2)
	s.change((*Host).AddLearner, 1, successor)
	must(t, s.host(4).Join(1, successor))
	s.change((*Host).Promote, 1, successor)
	for n := 2; n <= 3; n++ {
		s.change((*Host).Remove, 1, id(n))
		s.stop(n)
		s.nodes[1].knows.left[n].Store(true)
	}
	s.commit(1, 3, 0)
	s.stop(4)
	s.nodes[1].knows.voters.Store(&[]ReplicaID{id(1), successor})
	s.rollBack(1, image, true)
	s.awaitWaitingFor(1, 1, successor)
	s.restart(4, true)
	s.verify(1, 1, 4)
}

// Node 1 sleeps through a move, of which only the newcomer is left to tell: one voter has gone, and one has lost its disk.
func TestReplicaThatMissedAMoveAsksTheNewcomerThatTheDirectoryNames(t *testing.T) {
	s := newStage(t, 4, Config{}, 1, 2, 3)
	newcomer, knows := NewReplicaID(id(4).Peer(), 2), &s.nodes[1].knows
	s.change((*Host).AddLearner, 1, newcomer)
	must(t, s.host(4).Join(1, newcomer))
	s.verify(1, 1, 4)
	s.stop(1)
	s.change((*Host).Promote, 1, newcomer)
	s.change((*Host).Remove, 1, id(2))
	s.commit(1, 3, 0)
	must(t, s.host(2).Drop(1))
	s.stop(3)
	s.deliver(func(l letter) bool { return l.to != 1 || l.asks() })
	knows.left[2].Store(true)
	knows.lost[3].Store(true)
	knows.voters.Store(&[]ReplicaID{id(1), id(3), newcomer})
	s.restart(1, true)
	s.eventually("recovery ends", func() bool { return !s.status(1, 1).Recovering })
	s.deliverAll()
	s.verify(1, 1, 4)
}
