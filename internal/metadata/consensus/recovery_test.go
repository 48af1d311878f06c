package consensus

import (
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/tidewater-imaging/varve/internal/base/errs"
	"github.com/tidewater-imaging/varve/internal/metadata/tables/disktest"
)

// forgetEntries has node 2 acknowledge commands that only node 1 shares, and then forget them. Node 1 is
// left cut off. It returns an image of node 1 from before those commands.
func forgetEntries(s *stage, recovery bool) (before *disktest.FS) {
	s.stop(3)
	s.leader(1)
	before, image := s.image(1), s.image(2)
	s.commit(1, 5, 0)
	s.verify(1, 1)
	s.deliver(func(l letter) bool { return l.from != 1 && l.to != 1 })
	s.rollBack(2, image, recovery)
	s.restart(3, false)
	return before
}

func onlyProbesReachNode1(l letter) bool {
	return l.from != 1 && l.to != 1 || l.message.Probe != nil || l.message.Answer != nil
}

func TestForgottenEntriesSurviveWhileTheirOnlyHolderIsCutOff(t *testing.T) {
	withAndWithoutRecovery(t, func(t *testing.T, recovery bool) {
		s := newStage(t, 3, Config{}, 1, 2, 3)
		forgetEntries(s, recovery)
		if !recovery {
			if leader := s.leader(1, 1); s.applied(leader) >= s.applied(1) {
				t.Fatal("nothing was lost")
			}
			return
		}
		s.awaitWaitingFor(2, 1, id(1))
		s.staysLeaderless(2, 3)
		if _, err := s.host(2).View(1); !errs.Is(err, errs.Unavailable) || !s.status(2, 1).Recovering {
			t.Fatalf("it serves its rows: %v", err)
		}
		// Being told of the entries ends recovery, but it is not having them.
		s.deliver(onlyProbesReachNode1)
		s.eventually("recovery ends", func() bool { return !s.status(2, 1).Recovering })
		s.staysLeaderless(2, 3)
		s.awaitWaitingFor(2, 1, id(1))
		if s.host(2).Settled() {
			t.Fatal("it is settled below its floor")
		}
		s.deliverAll()
		s.verify(1, 1, 2, 3)
		s.eventually("it is settled", s.host(2).Settled)
		s.awaitWaitingFor(2, 1)
	})
}

func TestFloorThatNobodyCanReachAnyMoreIsLowered(t *testing.T) {
	t.Parallel()
	for _, fate := range []string{"forgets too", "loses its disk"} {
		t.Run("its holder "+fate, func(t *testing.T) {
			s := newStage(t, 3, Config{}, 1, 2, 3)
			before := forgetEntries(s, true)
			s.deliver(onlyProbesReachNode1)
			s.eventually("recovery ends", func() bool { return !s.status(2, 1).Recovering })
			s.awaitWaitingFor(2, 1, id(1))
			if fate == "forgets too" {
				s.rollBack(1, before, true)
				s.deliverAll()
			} else {
				s.stop(1)
				s.nodes[2].knows.lost[1].Store(true)
			}
			s.commit(1, 1, 0)
			s.eventually("it is settled", s.host(2).Settled)
		})
	}
}

// forgetVote leaves node 1 leading term 2, and node 3 a candidate in term 3 with a vote that node 2 has
// forgotten. Node 3's other requests have not arrived. No time passes but what the test makes.
func forgetVote(t *testing.T, recovery bool, then func(letter) bool) *stage {
	s := newStage(t, 5, Config{Tick: time.Hour}, 1, 2, 3, 4, 5)
	image := s.image(2)
	s.deliver(func(l letter) bool { return l.kind == raftpb.MsgVote && l.to == 2 || l.kind == raftpb.MsgVoteResp })
	s.campaign(3)
	if s.await(2, 3, raftpb.MsgVoteResp, 3).message.Reject {
		t.Fatal("the vote was refused")
	}
	s.stop(2)
	s.deliver(func(l letter) bool { return (l.from != 3 || l.kind != raftpb.MsgVote) && then(l) })
	s.rollBack(2, image, recovery)
	return s
}

func TestForgottenVoteIsNotGivenAgain(t *testing.T) {
	withAndWithoutRecovery(t, func(t *testing.T, recovery bool) {
		s := forgetVote(t, recovery, func(l letter) bool {
			return l.message.Probe != nil || l.message.Answer != nil || l.kind == raftpb.MsgVoteResp ||
				l.kind == raftpb.MsgVote && (l.to == 2 || l.to == 5)
		})
		s.eventually("it is settled", s.host(2).Settled)
		// The spent vote must be on the disk.
		s.stop(2)
		s.restart(2, false)
		s.campaign(4)
		s.deliverLate(s.await(3, 1, raftpb.MsgVote, 3))
		s.eventually("node 3 wins with the forgotten vote", func() bool { return s.leads(3, 3) })
		if !recovery {
			s.eventually("the term has a second leader", func() bool { return s.leads(4, 3) })
		} else if !s.await(2, 4, raftpb.MsgVoteResp, 3).message.Reject {
			t.Fatal("it voted twice in one term")
		}
	})
}

func TestLeaderOfFiveVouchesOnlyByCommittingWithoutTheReplica(t *testing.T) {
	withAndWithoutRecovery(t, func(t *testing.T, recovery bool) {
		var appendsReachNode5 atomic.Bool
		s := forgetVote(t, recovery, func(l letter) bool {
			return l.kind == raftpb.MsgVoteResp || l.from != 3 && l.to != 3 && (l.to != 5 || l.kind != raftpb.MsgApp || appendsReachNode5.Load())
		})
		request := s.await(3, 5, raftpb.MsgVote, 3)
		if !recovery {
			must(t, s.propose(1, 1, 0))
			s.deliverLate(request)
			s.eventually("a leader lacks a committed command", func() bool { return s.leads(3, 3) && s.applied(3) < s.applied(1) })
			return
		}
		// Nodes 1, 4 and 5 confirm reads, which does not keep node 5 from voting for node 3.
		pleadOnce := func() (inRecovery bool) {
			must(t, s.fresh(1, 1))
			s.inside(2, func(r *replica) {
				if inRecovery = r.inRecovery(); inRecovery {
					r.host.loop.tick()
				}
			})
			return inRecovery
		}
		s.eventually("the leader hears the plea", func() (heard bool) {
			pleadOnce()
			s.inside(1, func(r *replica) { heard = len(r.pleas) > 0 })
			return heard
		})
		for range 2 * maxProbeTicks {
			if !pleadOnce() {
				t.Fatal("recovery ended while the candidate could still win")
			}
		}
		appendsReachNode5.Store(true)
		s.eventually("recovery ends with no word from node 3", func() bool { return !pleadOnce() })
		must(t, s.propose(1, 1, 0))
		s.deliverLate(request)
		if !s.await(5, 3, raftpb.MsgVoteResp, 3).message.Reject {
			t.Fatal("the candidate has won")
		}
	})
}

func TestClusterThatCrashesWholeNeedsNoOperatorAndGoesIdleAgain(t *testing.T) {
	c := newCluster(t, 3, Config{Recovering: true})
	groups := c.foundMany(50)
	stop := c.load(groups[:3], 2, 100)
	c.commit(1, 20, 0)
	for n := 1; n <= 3; n++ {
		c.crash(n, 50, nil)
	}
	stop()
	c.start(1)
	c.start(2)
	for _, group := range groups {
		c.awaitWaitingFor(1, group, id(3))
		c.awaitWaitingFor(2, group, id(3))
	}
	c.passTicks(1, 2*maxProbeTicks)
	c.passTicks(2, 2*maxProbeTicks)
	ticks := func() (sum uint64) {
		for n := 1; n <= 2; n++ {
			c.inside(n, func(r *replica) { sum += r.host.loop.ticks })
		}
		return sum
	}
	since, sent := ticks(), c.sum((*Host).MessagesSent)
	c.staysLeaderless(1, 2)
	sent = c.sum((*Host).MessagesSent) - sent
	// In a round a replica sends two probes, and gets one answer.
	if rounds := (ticks()-since)/maxProbeTicks + 6; sent > 3*rounds*uint64(len(groups)) {
		t.Fatalf("waiting took %d messages in %d rounds", sent, rounds)
	}
	c.start(3)
	for _, group := range groups {
		c.verify(group, 1, 2, 3)
	}
	c.awaitIdle(groups, 1, 2, 3)
	for n := 1; n <= 3; n++ {
		if !c.host(n).Settled() {
			t.Fatalf("node %d is not settled", n)
		}
	}
}

func TestVoterThatHasLostItsDiskNeedNotAnswer(t *testing.T) {
	s := newStage(t, 3, Config{}, 1, 2, 3)
	s.stop(3)
	s.crash(2, 0, nil)
	s.restart(2, true)
	s.awaitWaitingFor(2, 1, id(3))
	s.nodes[2].knows.lost[3].Store(true)
	s.commit(1, 3, 0)
	s.verify(1, 1, 2)
}

func TestUnsureFounderWaitsForTheOtherNodesButNotForTheirReplicas(t *testing.T) {
	c := newCluster(t, 3, Config{})
	c.stop(3)
	for n := 1; n <= 2; n++ {
		c.nodes[n].knows.unsure.Store(true)
		must(t, c.foundOn(n, 1, 1, 2, 3))
	}
	c.awaitWaitingFor(1, 1, id(3))
	c.start(3)
	c.commit(1, 3, 0)
	c.verify(1, 1, 2)
}

func TestRollbacksAndPowerLossesAtRandomLoseNothing(t *testing.T) {
	c := newCluster(t, 3, Config{MaxLogBytes: 512 << 10, Recovering: true})
	groups := c.foundMany(3)
	random := rand.New(rand.NewPCG(8, 0))
	stop := c.load(groups, 2, 1000)
	for round := range 6 {
		victim := 1 + random.IntN(3)
		holder, laggard := others(victim)
		image := c.nodes[victim].fs.PowerLoss(50*random.IntN(3), uint64(round))
		c.crash(laggard, 50*random.IntN(3), after(random.IntN(50)))
		c.commit(groups[round%3], 1+random.IntN(100), 1000)
		var crashing sync.WaitGroup
		for _, n := range []int{victim, holder} {
			share, when := 50*random.IntN(3), after(random.IntN(50))
			crashing.Go(func() { c.crash(n, share, when) })
		}
		crashing.Wait()
		c.nodes[victim].fs = image
		c.start(victim)
		c.start(laggard)
		c.passTicks(victim, uint64(random.IntN(4*electionTicks)))
		c.start(holder)
		// Two rollbacks before the first is made good could leave no holder at all.
		for _, group := range groups {
			applied := c.status(c.leader(group), group).Applied
			c.eventually("all catch up", func() bool {
				return !slices.ContainsFunc([]int{1, 2, 3}, func(n int) bool { return c.status(n, group).Applied < applied })
			})
		}
	}
	stop()
	for _, group := range groups {
		c.verify(group, 1, 2, 3)
	}
}
