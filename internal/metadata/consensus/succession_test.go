package consensus

import (
	"testing"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
)

// newOrphanedStage has lost node 1, its leader, and delivers nothing. Both followers have begun to wait for their turns.
func newOrphanedStage(t *testing.T) (s *stage, term uint64) {
	s = newStillStage(t, 3, 1, 2, 3)
	return s, s.orphan(2, 3)
}

func (s *stage) orphan(followers ...int) (term uint64) {
	term = s.status(1, 1).Term
	s.deliver(func(letter) bool { return false })
	s.stop(1)
	for _, n := range followers {
		s.inside(n, func(r *replica) {
			r.host.loop.peer(id(1).Peer()).suspect, r.silentTicks = true, heartbeatTicks+1
			r.tickSuccession()
		})
	}
	return term
}

// passTurn runs a follower's succession alone, so that Raft's own time-out plays no part.
func (s *stage) passTurn(n int) (campaigns bool) {
	for range firstTurnTicks + turnTicks {
		if s.inside(n, (*replica).tickSuccession); s.roleOf(n) != raft.StateFollower {
			return true
		}
	}
	return false
}

func (s *stage) roleOf(n int) (role raft.StateType) {
	s.inside(n, func(r *replica) { role = r.role })
	return role
}

func TestFollowersWhoseTurnsMeetDoNotSplitTheVote(t *testing.T) {
	s, term := newOrphanedStage(t)
	s.passTurn(2)
	s.passTurn(3)
	s.deliverLate(s.await(2, 3, raftpb.MsgPreVote, term+1))
	s.deliverLate(s.await(3, 2, raftpb.MsgPreVote, term+1))
	// All answers have left before any arrives.
	must(t, s.host(2).log.Wait())
	s.roleOf(2)
	grant := s.await(3, 2, raftpb.MsgPreVoteResp, term+1)
	s.connect()
	s.mu.Lock()
	letters := s.letters
	s.mu.Unlock()
	for _, l := range letters {
		if l.from == 2 && l.to == 3 && l.kind == raftpb.MsgPreVoteResp && l.message.Term == term+1 {
			s.deliverLate(l)
		}
	}
	s.deliverAll()
	s.deliverLate(grant)
	s.eventually("the first in turn leads", func() bool { return s.leads(2, term+1) })
}

func TestAFollowerThatHasGrantedAPreVoteLetsItsTurnPass(t *testing.T) {
	s, term := newOrphanedStage(t)
	s.passTurn(3)
	s.deliverLate(s.await(3, 2, raftpb.MsgPreVote, term+1))
	grant := s.await(2, 3, raftpb.MsgPreVoteResp, term+1)
	if s.passTurn(2) {
		t.Fatal("it campaigns against the one that it has backed")
	}
	s.deliverAll()
	s.deliverLate(grant)
	s.eventually("the other leads", func() bool { return s.leads(3, term+1) })
}

func TestAFollowerThatCannotWinStandsInNobodysWayAfterItsTurn(t *testing.T) {
	s, _ := newOrphanedStage(t)
	s.passTurn(2)
	s.deliver(func(l letter) bool { return l.from != 2 || l.kind != raftpb.MsgPreVote })
	s.awaitElection(2, 3)
}

func TestAFollowerThatWasAskedTooEarlyIsAskedAgain(t *testing.T) {
	s, term := newOrphanedStage(t)
	s.passTurn(2)
	s.await(2, 3, raftpb.MsgPreVote, term+1) // It is lost.
	s.deliverAll()
	s.passTurn(3)
	s.eventually("one of them leads", func() bool { return s.leads(2, term+1) || s.leads(3, term+1) })
}

func TestAFollowerDoesNotWaitOutTheTurnOfOneThatItHasRefused(t *testing.T) {
	s := newStillStage(t, 3, 1, 2, 3)
	s.deliver(func(l letter) bool { return l.to != 2 })
	must(t, s.propose(1, 1, 0))
	term := s.orphan(2, 3)
	s.passTurn(2)
	for range firstTurnTicks {
		s.inside(3, (*replica).tickSuccession)
	}
	s.deliverLate(s.await(2, 3, raftpb.MsgPreVote, term+1))
	s.deliver(func(l letter) bool { return l.from != 1 })
	if s.inside(3, (*replica).tickSuccession); s.roleOf(3) == raft.StateFollower {
		t.Fatal("it waits, though nobody else can win")
	}
	s.eventually("the one with the newer log leads", func() bool { return s.leads(3, term+1) })
}

// The others back it and let their turns pass, so it is Raft's own time-out that elects one of them.
func TestAFollowerThatIsHeardAndHearsNothingDoesNotKeepTheOthersFromElecting(t *testing.T) {
	s := newStillStage(t, 5, 1, 2, 3, 4, 5)
	term := s.orphan(2, 3, 4, 5)
	s.passTurn(2)
	for n := 3; n <= 5; n++ {
		s.deliverLate(s.await(2, n, raftpb.MsgPreVote, term+1))
	}
	s.deliver(func(l letter) bool { return l.to != 2 })
	s.awaitElection(2, 3, 4, 5)
}
