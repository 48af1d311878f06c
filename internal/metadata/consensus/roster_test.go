package consensus

import (
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/tidewater-imaging/varve/proto/consensuspb"
)

func TestDroppedReplicaIsNotAnsweredFor(t *testing.T) {
	s := newStage(t, 3, Config{}, 1, 2, 3)
	must(t, s.host(3).Drop(1))
	s.crash(2, 0, nil)
	s.restart(2, true)
	s.passTicks(2, 2*maxProbeTicks)
	s.awaitWaitingFor(2, 1, id(3))
}

func TestImageFromBeforeAChangeOfMembersAsksTheNewVoterAndNotTheOld(t *testing.T) {
	s := newStage(t, 4, Config{}, 1, 2, 3)
	image := s.image(2)
	s.stop(3)
	s.change((*Host).AddLearner, 1, id(4))
	must(t, s.host(4).Join(1, id(4)))
	s.change((*Host).Promote, 1, id(4))
	s.change((*Host).Remove, 1, id(3))
	s.commit(1, 3, 0)
	s.verify(1, 1, 2, 4)
	s.stop(4)
	s.stop(2)
	s.rollBack(1, s.image(1), true)
	s.rollBack(2, image, true)
	s.awaitWaitingFor(2, 1, id(4))
	s.restart(4, true)
	s.verify(1, 1, 2, 4)
}

func TestLoneVoterThatForgotAPromotionDoesNotLeadAlone(t *testing.T) {
	s := newStage(t, 2, Config{}, 1)
	s.change((*Host).AddLearner, 1, id(2))
	must(t, s.host(2).Join(1, id(2)))
	image := s.image(1)
	s.change((*Host).Promote, 1, id(2))
	s.commit(1, 3, 0)
	s.verify(1, 1, 2)
	s.stop(2)
	s.rollBack(1, image, true)
	s.awaitWaitingFor(1, 1, id(2))
	s.restart(2, false)
	s.verify(1, 1, 2)
}

func TestVoterThatForgotItsWholeLifeJoinsAgainThroughASnapshot(t *testing.T) {
	s := newStage(t, 3, Config{}, 1, 2)
	image := s.image(3)
	s.change((*Host).AddLearner, 1, id(3))
	must(t, s.host(3).Join(1, id(3)))
	s.change((*Host).Promote, 1, id(3))
	s.verify(1, 3)
	s.deliver(func(l letter) bool { return l.to != 3 })
	s.rollBack(3, image, true)
	s.nodes[3].knows.unsure.Store(true)
	must(t, s.host(3).Join(1, id(3)))
	s.eventually("it has nobody to ask, and does not run", func() bool { return s.status(3, 1).Idle })
	if !s.status(3, 1).Recovering {
		t.Fatal("knowing of no voter passed for having heard from all")
	}
	s.deliverAll()
	s.commit(1, 1, 0)
	s.verify(1, 1, 2, 3)
	s.eventually("it is settled", s.host(3).Settled)
}

func TestLearnerWhosePromotionIsInSomeLogMustAnswer(t *testing.T) {
	t.Parallel()
	for name, restarted := range map[string]bool{"just appended": false, "found at a start": true} {
		t.Run(name, func(t *testing.T) {
			s := newStage(t, 4, Config{Tick: time.Hour}, 1, 2, 3)
			image := s.image(2)
			s.change((*Host).AddLearner, 1, id(4))
			s.stop(4)
			s.deliver(func(l letter) bool { return l.kind != raftpb.MsgApp })
			s.inside(1, func(r *replica) {
				_ = r.raft.ProposeConfChange(&raftpb.ConfChange{Type: raftpb.ConfChangeAddNode.Enum(), NodeId: new(uint64(id(4)))})
			})
			if restarted {
				s.stop(1)
				s.restart(1, false)
			}
			s.rollBack(2, image, true)
			s.awaitWaitingFor(2, 1, id(4))
		})
	}
}

func TestRemovedVoterGetsNoPromise(t *testing.T) {
	s := newStage(t, 4, Config{Tick: time.Hour}, 1, 2, 3, 4)
	image := s.image(2)
	s.stop(4)
	s.change((*Host).Remove, 1, id(4))
	s.verify(1, 1, 3)
	// Node 2 knows of the removal only from the answers to its probes.
	s.deliver(func(l letter) bool { return l.message.Probe != nil || l.message.Answer != nil })
	s.rollBack(2, image, true)
	s.eventually("recovery ends", func() bool { return !s.status(2, 1).Recovering })
	for _, kind := range []raftpb.MessageType{raftpb.MsgVote, raftpb.MsgApp, raftpb.MsgHeartbeat} {
		for n := 2; n <= 3; n++ {
			s.deliverLate(letter{to: n, message: &consensuspb.Message{
				From: uint64(id(4)), To: uint64(id(n)), Type: int32(kind), Term: 9, LogTerm: 8, Index: 99, Context: []byte("CampaignTransfer"),
			}})
			if s.status(n, 1).Term == 9 {
				t.Fatalf("node %d heeded a %v", n, kind)
			}
		}
	}
}

func TestRemovedVoterMustAnswerOnlyIfItCouldWinWithAForgottenVoteAlone(t *testing.T) {
	s := newStage(t, 3, Config{}, 1, 2, 3)
	before := s.image(2)
	s.stop(3)
	s.change((*Host).Remove, 1, id(3))
	s.commit(1, 1, 0)
	s.verify(1, 1, 2)
	s.rollBack(2, s.image(2), true)
	s.commit(1, 1, 0)
	s.rollBack(2, before, true)
	s.awaitWaitingFor(2, 1, id(3))
	s.staysLeaderless(2, 1)
}
