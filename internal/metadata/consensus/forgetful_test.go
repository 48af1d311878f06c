package consensus

import (
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"
)

// beat has node 1 send heartbeats until the condition holds, in a cluster whose clocks stand still.
func (s *stage) beat(what string, holds func() bool) {
	s.t.Helper()
	s.eventually(what, func() bool { return s.fresh(1, 1) == nil && holds() })
}

func TestLeaderCatchesUpAFollowerThatForgotWithoutAnElection(t *testing.T) {
	t.Parallel()
	for name, recovery := range map[string]bool{"after recovery": true, "that found out by itself": false} {
		t.Run(name, func(t *testing.T) {
			s := newStage(t, 3, Config{Tick: time.Hour}, 1, 2, 3)
			image := s.image(2)
			s.commit(1, 20, 0)
			s.verify(1, 1, 2, 3)
			s.awaitAllInStep() // The leader has heard every acknowledgement.
			s.rollBack(2, image, recovery)
			s.beat("it catches up", func() bool { return s.applied(2) == s.applied(1) })
			s.inside(2, func(r *replica) {
				if !r.served {
					t.Error("it has not been in recovery")
				}
			})
			s.stop(3)
			s.commit(1, 3, 0)
			s.verify(1, 1, 2)
			if !s.leads(1, 2) {
				t.Fatalf("%+v", s.status(1, 1))
			}
		})
	}
}

func TestStartingAfreshWithAFollowerCommitsNothingOnAMinority(t *testing.T) {
	s := newStage(t, 4, Config{Tick: time.Hour}, 1, 2, 3, 4)
	image := s.image(2)
	s.commit(1, 5, 0)
	s.verify(1, 1, 2, 3, 4)
	s.awaitAllInStep() // The leader has heard every acknowledgement.
	committed := s.status(1, 1).Applied
	s.deliver(func(l letter) bool { return l.kind != raftpb.MsgApp || l.to == 3 })
	s.begin(1, 1, 0)
	match := func(n int) (index uint64) {
		s.inside(1, func(r *replica) { index = r.raft.Status().Progress[uint64(id(n))].Match })
		return index
	}
	s.beat("two of four have the entry", func() bool { return match(1) > committed && match(3) > committed })
	s.rollBack(2, image, true)
	s.beat("the leader starts afresh", func() bool { return match(2) == 0 })
	s.inside(1, func(r *replica) {
		if r.commit != committed {
			t.Error("two of four have committed an entry")
		}
	})
}

func TestHeartbeatDoesNotCommitAnOldDisksOverwrittenEntries(t *testing.T) {
	s := newStage(t, 3, Config{}, 1, 2, 3)
	old := 0
	s.eventually("a leader is cut off with entries of its own", func() bool {
		s.deliverAll()
		old = s.leader(1)
		cut := old
		s.deliver(func(l letter) bool { return l.from != cut && l.to != cut })
		for range 50 {
			s.begin(old, 1, 0)
		}
		var uncommitted uint64
		s.inside(old, func(*replica) {})
		s.inside(old, func(r *replica) { uncommitted = r.last - r.commit })
		return uncommitted >= 50
	})
	image := s.image(old)
	s.commit(1, 3, 0, old)
	s.deliverAll()
	s.verify(1, 1, 2, 3)
	s.awaitIdle([]uint64{1}, 1, 2, 3)
	s.rollBack(old, image, true)
	s.verify(1, 1, 2, 3)
	s.commit(1, 1, 0)
	s.verify(1, 1, 2, 3)
	s.awaitIdle([]uint64{1}, 1, 2, 3)
}
