package consensus

import (
	"errors"
	"testing"
	"testing/synctest"

	"github.com/tidewater-imaging/varve/internal/base/transport/transporttest"
)

func (c *cluster) condemn(n int) {
	h := c.host(n)
	defer h.lock(1)()
	h.condemn(h.replica(1), "the test says so")
}

func TestStoppedReplicaHoldsUpNoRecovery(t *testing.T) {
	t.Parallel()
	for name, stop := range map[string]func(*stage){
		"condemned":             func(s *stage) { s.condemn(5) },
		"condemned and started": func(s *stage) { s.condemn(5); s.stop(5); s.restart(5, true) },
		"its host has failed":   func(s *stage) { s.host(5).fail(errors.New("a sync failed")) },
	} {
		t.Run(name, func(t *testing.T) {
			s := newStage(t, 5, Config{}, 1, 2, 3, 4, 5)
			for n := 1; n <= 4; n++ {
				s.crash(n, 0, nil)
			}
			stop(s)
			for n := 1; n <= 4; n++ {
				s.restart(n, true)
			}
			s.commit(1, 1, 0, 5)
			s.verify(1, 1, 2, 3, 4)
		})
	}
}

// The stopped replicas and the one that is rolled back are the majority that had the last commands.
func TestEntriesThatOnlyStoppedReplicasHaveAreNotPassedOver(t *testing.T) {
	s := newStage(t, 5, Config{}, 1, 2, 3, 4, 5)
	s.stop(1)
	s.stop(2)
	image := s.image(3)
	s.commit(1, 3, 0)
	s.verify(1, 3, 4, 5)
	s.host(4).fail(errors.New("a sync failed"))
	s.host(5).fail(errors.New("a sync failed"))
	s.rollBack(3, image, true)
	s.restart(1, false)
	s.restart(2, false)
	s.eventually("it waits for a stopped one, with its recovery over", func() bool {
		status := s.status(3, 1)
		return !status.Recovering && len(status.WaitingFor) == 1 && status.WaitingFor[0] >= id(4)
	})
	s.staysLeaderless(3, 1, 2)
}

// The others restart, and so vote for no log older than the stopped leader's.
func TestAStoppedVoterLendsTheEntriesThatItAloneHas(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := stageOn(newClusterOn(t, transporttest.InMemory(t, 3), 3, Config{}), 1, 2, 3)
		s.commit(1, 3, 0)
		leader := s.leader(1)
		a, b := others(leader)
		s.stop(a)
		s.stop(b)
		s.inside(leader, func(r *replica) {
			if err := r.raft.Propose(nil); err != nil {
				t.Error(err)
			}
			r.drain()
			panic("a read of the log failed")
		})
		s.eventually("the leader stops", func() bool { return s.status(leader, 1).Stopped != nil })
		s.restart(a, true)
		s.restart(b, true)
		s.commit(1, 1, 0, leader)
		s.verify(1, a, b)
	})
}

// With a majority of disks lost, the group must stop: node 3 lacks what nodes 1 and 2 had committed.
func TestBlankHostsDoNotSayThatTheirReplicasHeldNothing(t *testing.T) {
	s := newStage(t, 3, Config{}, 1, 2, 3)
	s.stop(3)
	s.commit(1, 3, 0)
	for n := 1; n <= 2; n++ {
		must(t, s.host(n).SetAside())
		s.stop(n)
		s.restart(n, true)
	}
	s.restart(3, true)
	s.passTicks(3, 2*maxProbeTicks)
	s.awaitWaitingFor(3, 1, id(1), id(2))
	if !s.status(3, 1).Recovering {
		t.Fatal("recovery has ended")
	}
}

// The leader has an entry that nobody else has, so a floor that took its log into account would be out of reach.
func TestDamagedReplicaIsNotWaitedFor(t *testing.T) {
	t.Parallel()
	setAside := func(s *stage, n int) {
		must(s.t, s.host(n).SetAside())
		s.stop(n)
		s.restart(n, true)
	}
	for name, damage := range map[string]func(*stage, int){
		"condemned":             func(s *stage, n int) { s.condemn(n) },
		"condemned and started": func(s *stage, n int) { s.condemn(n); s.stop(n); s.restart(n, true) },
		"set aside":             setAside,
		"set aside and forgotten": func(s *stage, n int) {
			setAside(s, n)
			must(s.t, s.host(n).Forget(map[uint64]ReplicaID{1: id(n)}))
			s.stop(n)
			s.restart(n, true)
		},
	} {
		t.Run(name, func(t *testing.T) {
			s := newStage(t, 3, Config{}, 1, 2, 3)
			leader := s.leader(1)
			a, b := others(leader)
			s.stop(a)
			s.stop(b)
			s.inside(leader, func(r *replica) { _ = r.raft.Propose(nil) }) // It may have stepped down.
			damage(s, leader)
			s.restart(a, true)
			s.restart(b, true)
			s.commit(1, 1, 0, leader)
			s.verify(1, a, b)
		})
	}
}
