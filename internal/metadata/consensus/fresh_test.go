package consensus

import (
	"slices"
	"testing"

	"go.etcd.io/raft/v3/raftpb"
)

func (l letter) isEcho() bool { return l.kind == raftpb.MsgHeartbeatResp && l.message.Round != 0 }

// beginFresh returns once node 2's echo for a new read has reached node 1, where the rule may have dropped it.
func (s *stage) beginFresh() (done chan error, echo letter) {
	var round uint64
	s.inside(1, func(r *replica) { round = r.backing.Round() + 1 })
	done = make(chan error, 1)
	s.host(1).Fresh(1, func(err error) { done <- err })
	s.eventually("node 2 echoes", func() bool {
		s.mu.Lock()
		defer s.mu.Unlock()
		i := slices.IndexFunc(s.letters, func(l letter) bool { return l.isEcho() && l.from == 2 && l.message.Round == round })
		if i >= 0 {
			echo = s.letters[i]
		}
		return i >= 0
	})
	return done, echo
}

func TestAnEchoConfirmsOnlyTheReadsThatCameBeforeItsRoundAndInItsTerm(t *testing.T) {
	s := newStillStage(t, 3, 1, 2, 3)
	s.deliver(func(l letter) bool { return !l.isEcho() })
	first, firstEcho := s.beginFresh()
	second, secondEcho := s.beginFresh()
	ofAnotherTerm := secondEcho
	ofAnotherTerm.message = secondEcho.message.CloneVT()
	ofAnotherTerm.message.Term--
	if s.deliverLate(ofAnotherTerm); len(first)+len(second) > 0 {
		t.Fatal("a read has ended with no echo of this term")
	}
	s.deliverLate(firstEcho)
	if must(t, <-first); len(second) > 0 {
		t.Fatal("an echo has confirmed a read that came after it")
	}
	s.deliverLate(secondEcho)
	must(t, <-second)
}

func TestAVoterOfALaterTermEchoesNothing(t *testing.T) {
	s := newStillStage(t, 3, 1, 2, 3)
	s.deliver(func(l letter) bool { return l.message.Round != 0 && l.to != 3 })
	s.inside(2, func(r *replica) {
		r.step(&raftpb.Message{Type: raftpb.MsgHeartbeat.Enum(), From: new(uint64(id(3))), To: new(uint64(r.id)), Term: new(r.term + 1)})
	})
	done := make(chan error, 1)
	s.host(1).Fresh(1, func(err error) { done <- err })
	for _, n := range []int{1, 2, 1} {
		s.inside(n, func(*replica) {})
		s.connect()
	}
	if len(done) > 0 {
		t.Fatalf("the deposed leader's read has ended with %v", <-done)
	}
}

func TestALostEchoIsAskedForAgain(t *testing.T) {
	s := newStillStage(t, 3, 1, 2, 3)
	s.deliver(func(l letter) bool { return !l.isEcho() })
	done, _ := s.beginFresh()
	s.deliver(func(l letter) bool { return l.from != 3 })
	s.inside(1, func(r *replica) { r.host.loop.tick() })
	s.eventually("the read ends", func() bool { return len(done) > 0 })
	must(t, <-done)
}

func TestAReadThatIsOutWhenALearnerIsPromotedAsksItToo(t *testing.T) {
	s := newStillStage(t, 4, 1, 2, 3)
	s.addLearner(4, id(4))
	s.stop(3)
	s.deliver(func(l letter) bool { return !l.isEcho() || l.from == 4 })
	done, echo := s.beginFresh()
	s.proposeChange(raftpb.ConfChangeAddNode, id(4))
	s.eventually("the leader applies the promotion", func() bool { return len(s.status(1, 1).Voters) == 4 })
	s.deliverLate(echo)
	s.eventually("the read ends", func() bool { return len(done) > 0 })
	must(t, <-done)
}

// Nothing else wakes the loop, and no heartbeat goes ahead.
func TestAFreshReadWaitsForNoTick(t *testing.T) {
	s := newStillStage(t, 3, 1, 2, 3)
	for _, together := range []int{1, 1, 20, 1} {
		done := make(chan error, together)
		for range together {
			s.host(1).Fresh(1, func(err error) { done <- err })
		}
		s.eventually("the reads are answered", func() bool { return len(done) == together })
		for range together {
			must(t, <-done)
		}
	}
}
