package consensus

import (
	"strings"
	"sync"
	"testing"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/tidewater-imaging/varve/internal/base/transport"
	"github.com/tidewater-imaging/varve/internal/metadata/tables/disktest"
)

// deafen keeps all that one node says from another, until that is intercepted anew.
func (s *stage) deafen(n, to int) {
	h := s.host(n)
	s.mesh.Net(uint32(n)).Handle(kindBatch, func(from transport.Peer, request []byte, reply transport.Reply) {
		if from != id(to).Peer() && (*s.rule.Load())(letter{from: int(from.Node), to: n}) || reply != nil {
			h.receive(from, request, reply)
		}
	})
}

// pauseAndCopy takes a node's links away while it runs on, and starts a copy of its disk in its place. The function
// that it returns takes the copy away, and gives the links back.
func (s *stage) pauseAndCopy(n int) (wake func()) {
	original, disk := s.host(n), s.nodes[n].fs
	s.t.Cleanup(func() { _ = original.Close() })
	s.mesh.Stop(uint32(n))
	s.nodes[n].fs = s.image(n)
	s.restart(n, true)
	s.eventually("the copy has recovered", func() bool {
		s.host(2).Transfer(1, id(1)) // Node 2 may be deaf to it.
		return s.host(n).Settled()
	})
	return func() {
		s.stop(n)
		s.mesh.Cut(uint32(n))
		net := s.mesh.Restart(uint32(n), 1)
		s.nodes[n].fs = disk
		s.nodes[n].host.Store(original)
		s.onLoop(n, func() { original.config.Net = net })
		s.intercept(n)
		s.mesh.Heal(uint32(n))
		s.connect()
	}
}

// The copy makes commits with the leader. The original never restarted, and would make a second majority with the
// voter that lacks them.
func TestProcessThatWasPausedDoesNotVoteBesideACopyOfItsDisk(t *testing.T) {
	t.Parallel()
	for _, laggard := range []string{"has heard from the copy", "has heard only from the leader", "has restarted since"} {
		t.Run(laggard, func(t *testing.T) {
			s := newStage(t, 3, Config{}, 1, 2, 3)
			if laggard == "has heard only from the leader" {
				s.deafen(2, 3)
			}
			wake := s.pauseAndCopy(3)
			s.verify(1, 1, 2, 3)
			s.deliver(func(l letter) bool { return l.to != 2 && l.from != 2 })
			s.commit(1, 3, 0, 2)
			s.verify(1, 1, 3)
			s.deliver(func(l letter) bool { return l.to != 1 && l.from != 1 })
			if laggard == "has restarted since" {
				s.stop(3)
				s.stop(2)
				s.restart(2, false)
			}
			wake()
			s.intercept(2)
			s.inside(2, (*replica).nudge)
			s.inside(3, (*replica).rouse)
			s.staysLeaderless(2, 3)
			s.awaitWaitingFor(3, 1, id(1))
			s.deliverAll()
			s.verify(1, 1, 2, 3)
		})
	}
}

// Node 4 joins after the copy has recovered, and hears only from the leader.
func TestNewcomerDoesNotVoteWithAProcessThatACopyHasOvertaken(t *testing.T) {
	s := newStage(t, 4, Config{}, 1, 2, 3)
	s.deliver(func(l letter) bool { return l.from != 3 || l.kind != raftpb.MsgPreVote })
	wake := s.pauseAndCopy(3)
	s.deafen(4, 3)
	s.change((*Host).AddLearner, 1, id(4))
	must(t, s.host(4).Join(1, id(4)))
	s.change((*Host).Promote, 1, id(4))
	s.change((*Host).Remove, 1, id(2))
	s.stop(2)
	s.verify(1, 1, 3, 4)
	s.deliver(func(l letter) bool { return l.to != 4 && l.from != 4 })
	s.commit(1, 3, 0, 4)
	s.deliver(func(l letter) bool { return l.to != 1 && l.from != 1 })
	wake()
	s.intercept(4)
	s.inside(4, (*replica).rouse)
	s.staysLeaderless(4, 3)
	s.deliverAll()
	s.verify(1, 1, 3, 4)
}

// A copy that ran for a moment has overtaken the node, which leads. It must take its place again.
func TestProcessGoesOnOnceTheCopyThatOvertookItHasStopped(t *testing.T) {
	s := newStage(t, 3, Config{}, 1, 2, 3)
	leader := s.leader(1)
	s.pauseAndCopy(leader)()
	s.commit(1, 3, 0)
	s.verify(1, 1, 2, 3)
	s.eventually("it is settled", s.host(leader).Settled)
	s.stop(leader%3 + 1)
	s.commit(1, 3, 0)
}

// A lone voter commits without a word to anyone, so there is nobody to drop its messages. The guarantees end here.
func TestEachCopyOfALoneVoterHasWhatWasCommittedBeforeItWasCopied(t *testing.T) {
	s := newStage(t, 2, Config{}, 1)
	s.commit(1, 2, 0)
	copied := s.applied(1)
	wake := s.pauseAndCopy(1)
	s.commit(1, 3, 0)
	ofCopy := s.applied(1)
	wake()
	if ofOriginal := s.applied(s.leader(1)); ofOriginal != copied || ofCopy != copied+3 {
		t.Errorf("there were %d commands, and now the original has %d and the copy %d", copied, ofOriginal, ofCopy)
	}
}

// If the voters crashed before they had saved the copy's number, they would hear the original again.
func TestRecoveryEndsOnlyOnceThoseWhoHelpHaveSavedItsNumber(t *testing.T) {
	t.Parallel()
	for _, slow := range []string{"hears the replica", "hears only the leader"} {
		t.Run("a voter that "+slow, func(t *testing.T) {
			s := newStage(t, 3, Config{}, 1, 2, 3)
			s.stop(3)
			follower, saved := 3-s.leader(1), make(chan struct{})
			release := sync.OnceFunc(func() { close(saved) })
			defer release()
			s.nodes[follower].fs.SetHook(func(_ disktest.Op, path string) error {
				if strings.Contains(path, startsSuffix) {
					<-saved
				}
				return nil
			})
			if slow == "hears only the leader" {
				s.deafen(follower, 3)
			}
			s.restart(3, true)
			if s.passTicks(3, 2*maxProbeTicks); !s.status(3, 1).Recovering {
				t.Fatal("recovery has ended")
			}
			release()
			s.intercept(follower)
			s.eventually("it is settled", s.host(3).Settled)
			s.crash(follower, 0, nil)
			s.stop(3 - follower)
			start := s.host(3).starts.own.Load()
			s.stop(3)
			if s.start(follower); s.host(follower).starts.of(id(3).Peer()) != start {
				t.Fatal("the voter has forgotten the start")
			}
		})
	}
}

// It answers for its stopped replicas, and goes on later without a recovery in which it would be told of the start.
func TestHostThatHungRemembersTheStartThatItAnswered(t *testing.T) {
	s := newStage(t, 3, Config{}, 1, 2, 3)
	s.stop(3)
	hung := s.host(2)
	hung.Hung()
	<-hung.loopDone
	s.restart(3, true)
	s.eventually("recovery ends", func() bool { return !s.status(3, 1).Recovering })
	start := s.host(3).starts.own.Load()
	s.stop(3)
	s.stop(1)
	if s.stop(2); !hung.Resumable() {
		t.Fatal("it may not resume")
	}
	if s.restart(2, false); s.host(2).starts.of(id(3).Peer()) != start {
		t.Fatal("it would hear the process that ran before")
	}
}
