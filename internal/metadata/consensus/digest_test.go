package consensus

import (
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tidewater-imaging/varve/internal/base/errs"
	"github.com/tidewater-imaging/varve/proto/consensuspb"
)

const testCompareEvery = 100 * time.Millisecond

// tamper adds a row behind a replica's back, durably.
func (c *cluster) tamper(n int, group uint64) {
	c.t.Helper()
	batch := c.host(n).db.Batch(group)
	defer batch.Close()
	batch.Put([]byte("tampered"), &consensuspb.Entry{Term: uint64(n)})
	must(c.t, batch.Commit())
	must(c.t, c.host(n).db.Flush(c.t.Context()))
}

// awaitAgreements waits until each of the nodes has agreed with a majority that many more times.
func (c *cluster) awaitAgreements(count uint64, nodes ...int) {
	c.t.Helper()
	for _, n := range nodes {
		goal := c.host(n).Soundness().Agreements + count
		c.eventually("the replicas agree", func() bool { return c.host(n).Soundness().Agreements >= goal })
	}
}

func (c *cluster) awaitStopped(n int, group uint64, words string) {
	c.t.Helper()
	c.eventually("the replica stops, as "+words, func() bool {
		err := c.status(n, group).Stopped
		return err != nil && strings.Contains(err.Error(), words)
	})
}

func mismatches(h *Host) uint64 { return h.Soundness().Mismatches }

func TestReplicasAgreeUnderLoadAndAcrossCrashesAndSnapshots(t *testing.T) {
	c := newCluster(t, 3, Config{CompareEvery: testCompareEvery, MaxLogBytes: 256 << 10})
	c.found(1, 1, 2, 3)
	stop := c.load([]uint64{1}, 4, 100)
	for n := 1; n <= 3; n++ {
		c.awaitAgreements(2, 1, 2, 3)
		if count := c.sum(mismatches); count != 0 {
			t.Fatalf("%d mismatches", count)
		}
		c.crash(n, 50, nil)
		c.commit(1, 40, 8<<10)
		c.start(n)
	}
	c.awaitAgreements(2, 1, 2, 3)
	stop()
	c.verify(1, 1, 2, 3)
	for n := 1; n <= 3; n++ {
		if s := c.host(n).Soundness(); s.Mismatches+s.DamagedFiles != 0 {
			t.Fatalf("node %d: %+v", n, s)
		}
	}
}

func TestVotersThatHashForLongerThanAPeriodAreStillCompared(t *testing.T) {
	t.Parallel()
	for name, slow := range map[string]int{"one follower": 1, "both followers": 2} {
		t.Run(name, func(t *testing.T) {
			c := newCluster(t, 3, Config{CompareEvery: testCompareEvery})
			c.found(1, 1, 2, 3)
			c.commit(1, 2*hashStepBytes/(8<<10), 8<<10)
			followers := slices.DeleteFunc([]int{1, 2, 3}, func(n int) bool { return n == c.leader(1) })
			goal := map[int]uint64{}
			for _, n := range followers {
				goal[n] = c.host(n).Soundness().Agreements + 3
			}
			c.eventually("the followers agree", func() bool {
				for _, n := range followers[:slow] {
					p := &c.host(n).integrity.pacer
					p.mu.Lock()
					p.next = time.Now().Add(3 * testCompareEvery)
					p.mu.Unlock()
				}
				c.commit(1, 1, 0)
				return !slices.ContainsFunc(followers, func(n int) bool { return c.host(n).Soundness().Agreements < goal[n] })
			})
		})
	}
}

func TestOutvotedReplicaStopsForGood(t *testing.T) {
	t.Parallel()
	for _, role := range []string{"leader", "follower"} {
		t.Run(role, func(t *testing.T) {
			c := newCluster(t, 3, Config{CompareEvery: testCompareEvery})
			c.found(1, 1, 2, 3)
			c.found(2, 1, 2, 3)
			c.commit(1, 5, 0)
			odd := c.leader(1)
			if role == "follower" {
				odd, _ = others(odd)
			}
			c.tamper(odd, 1)
			c.awaitStopped(odd, 1, "differ from those of a majority")
			if _, err := c.host(odd).View(1); err == nil || mismatches(c.host(odd)) == 0 {
				t.Fatal("it serves its rows, or did not count the mismatch")
			}
			a, b := others(odd)
			c.stop(a)
			c.stop(b)
			c.stop(odd)
			c.start(odd)
			c.awaitStopped(odd, 1, "differ from those of a majority")
			c.start(a)
			c.start(b)
			c.commit(1, 5, 0)
			c.verify(1, a, b)
			c.verify(2, 1, 2, 3)
		})
	}
}

func TestWithNoMajorityNothingStopsAndNothingIsCopied(t *testing.T) {
	c := newCluster(t, 4, Config{CompareEvery: testCompareEvery})
	c.found(1, 1, 2, 3)
	c.commit(1, 5, 0)
	c.stop(3)
	c.tamper(2, 1)
	c.eventually("both are in doubt", func() bool { return c.status(1, 1).Disputed && c.status(2, 1).Disputed })
	c.commit(1, 5, 0)
	c.stop(1)
	c.stop(2)
	c.config.CompareEvery = 0 // Only its disk can tell it now.
	c.start(2)
	if s := c.status(2, 1); !s.Disputed || s.Stopped != nil {
		t.Fatalf("after a restart: %+v", s)
	}
	must(t, c.host(4).Join(1, id(4)))
	if _, err := c.host(2).replica(1).streamSnapshot(t.Context(), id(4), 0); !errs.Is(err, errs.Unavailable) || c.status(4, 1).Applied != 0 {
		t.Fatalf("it was the source of a snapshot: %v", err)
	}

	c.stop(2)
	c.config.CompareEvery = testCompareEvery
	for n := 1; n <= 3; n++ {
		c.start(n)
	}
	c.awaitStopped(2, 1, "differ from those of a majority")
	c.eventually("the doubt ends", func() bool { return !c.status(1, 1).Disputed })
	c.change((*Host).AddLearner, 1, id(4))
	c.verify(1, 1, 3, 4)
}

func TestALateAgreementOnAnEarlierCheckpointEndsNoDispute(t *testing.T) {
	c := newCluster(t, 1, Config{})
	c.found(1, 1)
	r := c.host(1).replica(1)
	r.setDisputed(9, true)
	if r.setDisputed(5, false); !c.status(1, 1).Disputed {
		t.Fatal("an agreement at entry 5 has ended a dispute at entry 9")
	}
	if r.setDisputed(9, false); c.status(1, 1).Disputed {
		t.Fatal("an agreement at entry 9 has not ended it")
	}
}

func TestLearnerIsNotFilledFromRowsThatWentWrongSinceTheLastCheckpoint(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newCluster(t, 4, Config{CompareEvery: 1000 * time.Hour})
		c.found(1, 1, 2, 3)
		c.commit(1, 5, 0)
		c.verify(1, 1, 2, 3)
		c.stop(3)
		c.tamper(c.leader(1), 1)
		must(t, c.host(4).Join(1, id(4)))
		c.change((*Host).AddLearner, 1, id(4))
		c.eventually("the difference is found, or it is too late", func() bool {
			return c.status(1, 1).Disputed && c.status(2, 1).Disputed || c.status(4, 1).Applied != 0
		})
		if c.passTicks(c.leader(1), 2*electionTicks); c.status(4, 1).Applied != 0 {
			t.Fatal("the learner was filled")
		}
	})
}

func TestUnchangedGroupIsLeftAloneUntilAVoterRestarts(t *testing.T) {
	c := newCluster(t, 3, Config{CompareEvery: testCompareEvery, ScrubEvery: time.Hour})
	c.found(1, 1, 2, 3)
	c.commit(1, 5, 0)
	c.eventually("turns pass with no checkpoint", func() bool {
		before := c.status(1, 1).Applied
		c.passTicks(1, uint64(5*testCompareEvery/testTick))
		last, _ := c.host(1).replica(1).digests.latest()
		return c.status(1, 1).Applied == before && last.index == before
	})
	odd, _ := others(c.leader(1))
	c.tamper(odd, 1)
	c.stop(odd)
	c.start(odd)
	c.awaitStopped(odd, 1, "differ from those of a majority")
}

func TestEntryThatFailsEverywhereCostsNoReplica(t *testing.T) {
	c := newCluster(t, 3, Config{CompareEvery: testCompareEvery, Heal: true})
	c.config.MustExist = true
	c.found(1, 1, 2, 3)
	c.commit(1, 5, 0)
	c.eventually("the group has no majority left", func() bool {
		stopped := 0
		for n := 1; n <= 3; n++ {
			if c.status(n, 1).Stopped != nil {
				stopped++
			}
		}
		for n := 1; n <= 3 && c.nodes[1].poison.Load() == 0; n++ {
			if c.fresh(n, 1) == nil {
				c.poisonNext(n)
			}
		}
		return stopped >= 2
	})
	for n := 1; n <= 3; n++ {
		if s := c.host(n).Soundness(); s.Damage != nil || s.Failure != nil {
			t.Fatalf("node %d blames its disk: %+v", n, s)
		}
		c.stop(n)
		c.nodes[n].poison.Store(0) // The bug is fixed.
	}
	for n := 1; n <= 3; n++ {
		c.start(n)
	}
	c.verify(1, 1, 2, 3)
}

// poisonNext has the leader propose an entry that every replica fails on. If it is not applied, none is poisoned.
func (c *cluster) poisonNext(leader int) {
	set := func(number uint64) {
		for n := 1; n <= 3; n++ {
			c.nodes[n].poison.Store(number)
		}
	}
	set(c.last.Load() + 1)
	if _ = c.propose(leader, 1, 0); c.status(leader, 1).Stopped == nil {
		set(0)
	}
}
