package consensus

import (
	"slices"
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"

	"github.com/tidewater-imaging/varve/proto/consensuspb"
)

// These groups lose their leader while their members change. Each time the longest log would be left with a replica
// that cannot campaign. Their clocks stand still until the scene is set, so node 1 leads.

func newStillStage(t *testing.T, nodes int, founders ...int) *stage {
	s := newStage(t, nodes, Config{Tick: time.Hour}, founders...)
	s.awaitAllInStep()
	return s
}

func (s *stage) addLearner(n int, learner ReplicaID) {
	s.t.Helper()
	s.change((*Host).AddLearner, 1, learner)
	must(s.t, s.host(n).Join(1, learner))
	s.awaitAllInStep()
}

// awaitAllInStep runs node 1's clock until it sends every member each entry at once. Each tick waits for a round
// trip, so that a busy machine loses no leader.
func (s *stage) awaitAllInStep(except ...ReplicaID) {
	s.t.Helper()
	s.eventually("the members have caught up", func() bool {
		inStep := true
		s.inside(1, func(r *replica) {
			for member, p := range r.raft.Status().Progress {
				inStep = inStep && (p.State == tracker.StateReplicate && p.Match == r.last || slices.Contains(except, ReplicaID(member)))
			}
			if !inStep {
				r.host.loop.tick()
			}
		})
		// Only a real tick has a commit index written. Left waiting for sickTicks, it would make the leader hand over.
		must(s.t, s.host(1).log.Wait())
		return s.fresh(1, 1) == nil && inStep
	})
}

// deliverOnlyAppends also waits for a batch that has passed the last rule.
func (s *stage) deliverOnlyAppends(rule func(letter) bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.deliver(func(l letter) bool { return l.kind == raftpb.MsgApp && rule(l) })
}

func (s *stage) lastIndex(n int) (index uint64) {
	s.inside(n, func(r *replica) { index = r.last })
	return index
}

func (s *stage) awaitElection(nodes ...int) {
	s.t.Helper()
	s.eventually("the group elects a leader", func() bool {
		for _, n := range nodes {
			s.inside(n, func(r *replica) { r.host.loop.tick() })
		}
		return slices.ContainsFunc(nodes, func(n int) bool {
			status := s.status(n, 1)
			return status.Leader == status.Self && status.Applied == s.lastIndex(n)
		})
	})
}

// proposeChange has node 1 append a change of members, and returns its index.
func (s *stage) proposeChange(kind raftpb.ConfChangeType, member ReplicaID) uint64 {
	s.inside(1, func(r *replica) {
		_ = r.raft.ProposeConfChange(&raftpb.ConfChange{Type: &kind, NodeId: new(uint64(member))})
	})
	return s.lastIndex(1)
}

// awaitOffer returns once a node has dealt with an append that reaches this index.
func (s *stage) awaitOffer(n int, index uint64) {
	s.t.Helper()
	for term := s.status(1, 1).Term; ; {
		if m := s.await(1, n, raftpb.MsgApp, term).message; m.Index+uint64(len(m.Entries)) >= index {
			s.lastIndex(n)
			return
		}
	}
}

func (s *stage) awaitAck(n int, index uint64) letter {
	s.t.Helper()
	for term := s.status(1, 1).Term; ; {
		if l := s.await(n, 1, raftpb.MsgAppResp, term); !l.message.Reject && l.message.Index >= index {
			return l
		}
	}
}

func (s *stage) tellOfCommit(n int, index uint64) {
	s.deliverLate(letter{to: n, message: &consensuspb.Message{
		From: uint64(id(1)), To: uint64(id(n)), Type: int32(raftpb.MsgHeartbeat), Term: s.status(1, 1).Term, Commit: index,
	}})
}

// The two old voters know that the promotion is committed. The newcomer does not, and was sent one entry more than they.
func TestGroupThatLosesOnlyItsLeaderDuringAPromotionElectsAnother(t *testing.T) {
	s := newStillStage(t, 4, 1, 2, 3)
	s.addLearner(4, id(4))
	promotion := s.lastIndex(1) + 1
	s.deliverOnlyAppends(func(l letter) bool {
		return l.message.Commit < promotion && (l.to == 4 || l.message.Index < promotion)
	})
	s.proposeChange(raftpb.ConfChangeAddNode, id(4))
	ack := s.awaitAck(2, promotion)
	s.awaitAck(3, promotion)
	s.begin(1, 1, 0)
	s.awaitOffer(4, promotion+1)
	s.deliverLate(ack)
	for n := 1; n <= 3; n++ {
		if n > 1 {
			s.tellOfCommit(n, promotion)
		}
		s.eventually("an old voter applies the promotion", func() bool { return len(s.status(n, 1).Voters) == 4 })
	}
	s.stop(1)
	s.deliverAll()
	s.awaitElection(2, 3, 4)
}

// A group of two voters, as it is after a lost one was removed, is about to have a third. The leader crashes with an
// entry unsynced that was sent only to the learner. No disk is lost, and every node is back at once.
func TestLeaderThatCrashesDuringAPromotionLeavesAGroupThatElectsAgain(t *testing.T) {
	t.Parallel()
	for name, proposed := range map[string]bool{"the promotion is in the log": true, "it is only in the directory": false} {
		t.Run(name, func(t *testing.T) {
			s := newStillStage(t, 3, 1, 2)
			newcomer := NewReplicaID(id(3).Peer(), 2)
			s.addLearner(3, newcomer)
			s.deliverOnlyAppends(func(l letter) bool { return l.to == 3 })
			if proposed {
				s.proposeChange(raftpb.ConfChangeAddNode, newcomer)
			} else {
				s.nodes[1].knows.voters.Store(&[]ReplicaID{id(1), id(2), newcomer})
			}
			synced, last := s.image(1), s.lastIndex(1)
			s.begin(1, 1, 0)
			s.awaitOffer(3, last+1)
			s.stop(1)
			s.deliverAll()
			s.rollBack(1, synced, true)
			s.awaitElection(1, 2, 3)
		})
	}
}

// Only the leaver knows that its removal is committed, so the others still need its vote. It has one entry more than they.
func TestGroupThatLosesOnlyItsLeaderDuringARemovalElectsAnother(t *testing.T) {
	s := newStillStage(t, 4, 1, 2, 3, 4)
	removal := s.lastIndex(1) + 1
	s.deliverOnlyAppends(func(l letter) bool {
		return l.to == 4 || l.message.Commit < removal && l.message.Index < removal
	})
	s.proposeChange(raftpb.ConfChangeRemoveNode, id(4))
	acks := []letter{s.awaitAck(2, removal), s.awaitAck(3, removal)}
	s.begin(1, 1, 0)
	s.awaitOffer(4, removal+1)
	for _, ack := range acks {
		s.deliverLate(ack)
	}
	s.eventually("the leaver applies its removal", func() bool { return len(s.status(4, 1).Voters) == 3 })
	s.stop(1)
	s.deliverAll()
	s.awaitElection(2, 3, 4)
}

// Of three voters, the leader and the leaver are a majority, so an entry that only the leaver has may be committed.
func TestLeaderThatCrashesDuringARemovalLeavesAGroupThatElectsAgain(t *testing.T) {
	s := newStillStage(t, 3, 1, 2, 3)
	removal := s.lastIndex(1) + 1
	s.deliverOnlyAppends(func(l letter) bool { return l.to == 3 || l.message.Commit < removal && l.message.Index < removal })
	s.proposeChange(raftpb.ConfChangeRemoveNode, id(3))
	acks, synced := []letter{s.awaitAck(2, removal), s.awaitAck(3, removal)}, s.image(1)
	s.begin(1, 1, 0)
	s.awaitOffer(3, removal+1)
	for _, ack := range acks {
		s.deliverLate(ack)
	}
	s.eventually("the leaver applies its removal", func() bool { return len(s.status(3, 1).Voters) == 2 })
	s.stop(1)
	s.deliverAll()
	s.rollBack(1, synced, true)
	s.awaitElection(1, 2, 3)
	if max(s.applied(1), s.applied(2)) != 4 {
		t.Fatal("the command that only the leaver had is lost")
	}
}

// Node 1 is in recovery, and has an answer from a learner. While it hears nothing, the learner takes over from node 3.
// Then node 2's disk is lost. Nodes 1 and 4 are a majority, and hear each other.
func TestReplicaInRecoveryAsksAgainALearnerThatHasSinceBecomeAVoter(t *testing.T) {
	s := newStage(t, 4, Config{}, 1, 2, 3)
	newcomer, knows := NewReplicaID(id(4).Peer(), 2), &s.nodes[1].knows
	s.change((*Host).AddLearner, 1, newcomer)
	must(t, s.host(4).Join(1, newcomer))
	s.verify(1, 1, 2, 3, 4)
	s.deliver(func(l letter) bool { return l.from != 1 && l.to != 1 || l.from == 4 || l.to == 4 })
	s.crash(1, 0, nil)
	s.restart(1, true)
	s.eventually("node 1 has the learner's answer", func() (has bool) {
		s.inside(4, (*replica).nudge)
		s.inside(1, func(r *replica) { has = r.inquiry.answers[newcomer] != nil })
		return has
	})

	s.deliver(func(l letter) bool { return l.from != 1 && l.to != 1 })
	s.change((*Host).Promote, 1, newcomer)
	s.eventually("node 2 leads", func() bool {
		s.host(s.leader(1)).Transfer(1, id(2))
		return s.status(2, 1).Leader == id(2)
	})
	s.change((*Host).Remove, 1, id(3))
	s.eventually("node 4 knows of the removal", func() bool {
		return slices.Equal(s.status(4, 1).Voters, []ReplicaID{id(1), id(2), newcomer})
	})
	must(t, s.host(3).Drop(1))
	s.stop(2)
	knows.voters.Store(&[]ReplicaID{id(1), id(2), newcomer})
	knows.left[3].Store(true)
	knows.lost[2].Store(true)
	s.deliverAll()
	s.verify(1, 1, 4)
}

// Node 3 misses a whole move, and is lent its entries by the voter that left. If it did not learn that they are committed,
// the two would be a majority of the first members, beside a majority of the last.
func TestReplicaThatIsLentTwoChangesDoesNotLeadByTheMembersBeforeThem(t *testing.T) {
	s := newStillStage(t, 4, 1, 2, 3)
	s.addLearner(4, id(4))
	s.stop(3)
	s.proposeChange(raftpb.ConfChangeAddNode, id(4))
	s.awaitAllInStep(id(3))
	s.eventually("the leader applies the promotion", func() bool { return len(s.status(1, 1).Voters) == 4 })
	s.deliver(func(l letter) bool { return l.asks() || l.to == 2 || l.to == 4 })
	removal := s.proposeChange(raftpb.ConfChangeRemoveNode, id(2))
	acks := []letter{s.awaitAck(2, removal), s.awaitAck(4, removal)}
	s.restart(3, true)
	s.eventually("recovery ends", func() (ended bool) {
		s.inside(3, func(r *replica) {
			if ended = !r.inRecovery(); !ended {
				r.askAgain()
			}
		})
		return ended
	})
	s.deliver(func(l letter) bool { return (l.from == 1 || l.from == 4) == (l.to == 1 || l.to == 4) })
	for _, ack := range acks {
		s.deliverLate(ack)
	}
	s.tellOfCommit(2, removal)
	s.eventually("the leaver applies its removal", func() bool { return len(s.status(2, 1).Voters) == 3 })
	must(t, s.propose(1, 1, 0))

	s.inside(3, (*replica).askAgain)
	s.eventually("node 3 is lent the move", func() bool { return s.lastIndex(3) == removal })
	for range 10 * electionTicks {
		for n := 2; n <= 3; n++ {
			s.inside(n, func(r *replica) { r.host.loop.tick() })
		}
		s.connect() // A round trip.
	}
	if s.host(3).Elections() > 0 {
		t.Fatalf("node 3 was elected with %d of %d commands", s.applied(3), s.applied(1))
	}
	s.deliverAll()
	s.awaitAllInStep()
	s.verify(1, 1, 3, 4)
}

// The stage's own case: node 1's clock runs for longer than makes a leader sick before the learner has its snapshot.
func TestAStillStageKeepsItsLeaderWhileALearnerIsSlow(t *testing.T) {
	s := newStillStage(t, 4, 1, 2, 3)
	s.nodes[4].fs.SetHook(slowSyncs("", 100*time.Millisecond))
	s.addLearner(4, id(4))
}

// Until its first tick a leader counts only itself, which must not be taken for a lost majority.
func TestANewLeaderSaysThatItHasYetToFindItsFollowersInStep(t *testing.T) {
	s := newStillStage(t, 3, 1, 2, 3)
	if status := s.status(1, 1); len(status.InStep) < 3 && !status.JustElected {
		t.Errorf("a new leader has only %v in step, and takes that for certain", status.InStep)
	}
	s.inside(1, func(r *replica) { r.host.loop.tick() })
	s.eventually("it has found them", func() bool {
		status := s.status(1, 1)
		return len(status.InStep) == 3 && !status.JustElected
	})
}
