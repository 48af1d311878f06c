package consensus

import (
	"cmp"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tidewater-imaging/varve/internal/base/transport/transporttest"
)

func TestABusyGroupThatMissesItsLeaderWakesThatNodesIdleGroups(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const busy, idle = 1, 2
		c := newClusterOn(t, transporttest.InMemory(t, 3), 3, Config{Tick: defaultTick})
		c.found(busy, 1, 2, 3)
		c.found(idle, 1, 2, 3)
		leader := c.leader(busy)
		c.eventually("one node leads both", func() bool {
			c.host(c.leader(idle)).Transfer(idle, id(leader))
			return c.leader(idle) == leader
		})
		c.awaitIdle([]uint64{busy, idle}, 1, 2, 3)
		c.commit(busy, 1, 0)
		synctest.Wait()
		c.mesh.Cut(uint32(leader))
		time.Sleep((electionTicks + 2) * defaultTick)
		if a, b := others(leader); c.status(a, idle).Idle || c.status(b, idle).Idle {
			t.Fatal("the idle group sleeps on")
		}
	})
}

func TestAWaitForALivingVoterToBeElectedIsEarlyOnlyAtFirst(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := stageOn(newClusterOn(t, transporttest.InMemory(t, 3), 3, Config{}), 1, 2, 3)
		forgetEntries(s, true)
		s.deliver(onlyProbesReachNode1)
		s.eventually("recovery ends", func() bool { return !s.status(2, 1).Recovering })
		if s.awaitWaitingFor(2, 1, id(1)); !s.status(2, 1).Early {
			t.Fatal("it tells of a wait before there has been time for an election")
		}
		s.eventually("it tells of the wait", func() bool { return !s.status(2, 1).Early })
		s.awaitWaitingFor(2, 1, id(1))
	})
}

func TestAWaitIsEarlyBetweenTheRoundsThatPassOverADeadVoter(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := stageOn(newClusterOn(t, transporttest.InMemory(t, 5), 5, Config{}), 1, 2, 3)
		s.openOffices(1, 3, 4, 5)
		s.openOfficeOnItsDisk(2)
		s.name(1, upTo(5)...)
		s.awaitNotaries(upTo(5), 1, 2, 3)
		s.commit(1, 1, 0)
		s.verify(1, 1, 2, 3)
		s.stop(3)
		s.stop(2)
		var firstRound uint64
		s.deliver(func(l letter) bool {
			answer := l.message.Answer
			if answer == nil || l.to != 2 {
				return l.to != 2
			}
			firstRound = cmp.Or(firstRound, answer.Nonce)
			return answer.Nonce == firstRound
		})
		s.restart(2, true)
		s.eventually("the second round begins", func() (begun bool) {
			s.inside(2, func(r *replica) { begun = r.inquiry.round > 0 })
			return begun
		})
		if status := s.status(2, 1); len(status.WaitingFor) != 2 || !status.Early {
			t.Fatalf("node 1 has had no time to answer again, and the status is %+v", status)
		}
		s.eventually("it tells of the wait", func() bool { return !s.status(2, 1).Early })
	})
}
