package consensus

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tidewater-imaging/varve/internal/base/errs"
	"github.com/tidewater-imaging/varve/internal/metadata/tables/disktest"
)

// change makes a change of members through whichever node leads.
func (c *cluster) change(how func(*Host, context.Context, uint64, ReplicaID) error, group uint64, member ReplicaID) {
	c.t.Helper()
	c.eventually("the change of members", func() bool { return how(c.host(c.leader(group)), c.t.Context(), group, member) == nil })
}

func TestGroupGrowsFromOneVoterAndLosesItsFounderUnderLoad(t *testing.T) {
	c := newCluster(t, 3, Config{})
	c.found(1, 1)
	stop := c.load([]uint64{1}, 2, 100)
	for n := 2; n <= 3; n++ {
		c.change((*Host).AddLearner, 1, id(n))
		must(t, c.host(n).Join(1, id(n)))
		c.change((*Host).Promote, 1, id(n))
	}
	c.eventually("node 2 leads", func() bool {
		c.host(c.leader(1)).Transfer(1, id(2))
		return c.leader(1) == 2
	})
	c.change((*Host).Remove, 1, id(1))
	must(t, c.host(1).Drop(1))
	c.commit(1, 10, 0)
	stop()
	c.verify(1, 2, 3)
	for n := 2; n <= 3; n++ {
		c.crash(n, 100, nil)
		c.start(n)
		c.verify(1, n)
		c.eventually("the members are known", func() bool { return slices.Equal(c.status(n, 1).Voters, []ReplicaID{id(2), id(3)}) })
	}
	c.awaitIdle([]uint64{1}, 2, 3)
}

func TestChangesOfMembersTakeTurnsAndRefuseTheImpossible(t *testing.T) {
	c := newCluster(t, 1, Config{})
	c.found(1, 1)
	h := c.host(c.leader(1))
	var adding sync.WaitGroup
	for n := 2; n <= 5; n++ {
		adding.Go(func() {
			if err := h.AddLearner(t.Context(), 1, id(n)); err != nil {
				t.Error(err)
			}
		})
	}
	adding.Wait()
	must(t, h.AddLearner(t.Context(), 1, id(1)))
	must(t, h.Remove(t.Context(), 1, id(9)))
	for _, err := range []error{h.Remove(t.Context(), 1, id(1)), h.Promote(t.Context(), 1, id(9))} {
		if !errs.Is(err, errs.Invalid) {
			t.Fatal(err)
		}
	}
	ctx, cancel := context.WithTimeout(t.Context(), 100*time.Millisecond)
	defer cancel()
	if err := h.Promote(ctx, 1, id(2)); !errs.Is(err, errs.Unavailable) {
		t.Fatalf("promoting a learner that has nothing: %v", err)
	}
	if s := c.status(1, 1); !slices.Equal(s.Voters, []ReplicaID{id(1)}) || len(s.Learners) != 4 {
		t.Fatalf("%+v", s)
	}
}

func TestDroppedReplicaStaysGoneAndANewGenerationStartsEmpty(t *testing.T) {
	c := newCluster(t, 3, Config{MaxLogBytes: 256 << 10})
	c.found(1, 1, 2, 3)
	c.found(2, 3)
	c.commit(1, 10, 0)
	c.verify(1, 3)
	must(t, c.host(3).db.Flush(t.Context()))
	c.change((*Host).Remove, 1, id(3))
	must(t, c.host(3).Drop(1))
	for range 2 {
		c.crash(3, 0, nil)
		c.start(3)
		must(t, errors.Join(c.foundOn(3, 1, 1, 2, 3), c.host(3).Join(1, id(3))))
		if groups, err := c.host(3).db.Groups(); err != nil || slices.Contains(groups, 1) || slices.Contains(c.host(3).Groups(), 1) {
			t.Fatalf("the replica or its rows are back (%v)", err)
		}
		c.commit(2, 400, 1000) // The log turns over, and must carry the tombstone along.
	}
	for _, next := range []ReplicaID{id(3) + 1, id(3) + 2} {
		must(t, c.host(3).Join(1, next))
		c.crash(3, 0, nil)
		c.start(3)
		if _, err := c.host(3).View(1); err == nil || c.status(3, 1).Self != next {
			t.Fatalf("replica %v is not there, or not empty", next)
		}
		c.change((*Host).AddLearner, 1, next)
		c.verify(1, 3)
	}
}

// leaveBehind stops node 3 until the others have truncated what it needs.
func (c *cluster) leaveBehind() {
	c.verify(1, 3)
	had := c.status(3, 1).Applied
	c.stop(3)
	c.eventually("the log is truncated", func() bool {
		c.commit(1, 32, 2<<10)
		return min(c.host(1).log.State(1).BaseIndex, c.host(2).log.State(1).BaseIndex) > had+64
	})
}

func TestFollowerFarBehindTakesOneSnapshotWhileOtherGroupsTurnTheLogOver(t *testing.T) {
	c := newCluster(t, 3, Config{MaxLogBytes: 1 << 20})
	c.found(1, 1, 2, 3)
	c.found(2, 1, 2)
	c.leaveBehind()
	arrived, gate := make(chan struct{}, 1), make(chan struct{})
	release := sync.OnceFunc(func() { close(gate) })
	defer release()
	var imports atomic.Int32
	c.nodes[3].fs.SetHook(func(op disktest.Op, path string) error {
		if op == disktest.Create && strings.Contains(path, "import") {
			imports.Add(1)
			signal(arrived)
			<-gate
		}
		return nil
	})
	c.start(3)
	<-arrived
	term := c.status(c.leader(1), 1).Term
	c.commit(1, 20, 100)
	c.commit(2, 500, 4<<10)
	release()
	c.verify(1, 1, 2, 3)
	// Only a leader that sent the snapshot knows to keep what follows it.
	if imports.Load() != 1 && c.status(3, 1).Term == term {
		t.Fatalf("%d snapshots", imports.Load())
	}
}

func TestPowerLossAtEachStepOfTakingASnapshotIn(t *testing.T) {
	t.Parallel()
	for _, unsyncedPercent := range []int{0, 100} {
		t.Run(fmt.Sprint(unsyncedPercent), func(t *testing.T) {
			c := newCluster(t, 3, Config{MaxLogBytes: 256 << 10})
			c.found(1, 1, 2, 3)
			c.commit(1, 5, 0)
			c.leaveBehind()
			fs := c.nodes[3].fs
			var mu sync.Mutex
			var disks []*disktest.FS
			fs.SetHook(func(op disktest.Op, path string) error {
				mu.Lock()
				defer mu.Unlock()
				if (len(disks) > 0 || strings.Contains(path, "import")) && (op != disktest.Write || !strings.HasSuffix(path, ".sst")) {
					disks = append(disks, fs.PowerLoss(unsyncedPercent, 0))
				}
				return nil
			})
			c.start(3)
			c.verify(1, 3)
			fs.SetHook(nil)
			c.stop(3)
			if len(disks) < 6 {
				t.Fatalf("only %d steps", len(disks))
			}
			// Each disk is a past that the others have moved on from, so it meets them only once they have a new leader.
			for _, disk := range disks {
				c.stop(1)
				c.stop(2)
				c.start(1)
				c.start(2)
				c.leader(1)
				c.nodes[3].fs = disk
				c.start(3)
				c.verify(1, 3)
				c.stop(3)
			}
		})
	}
}

func TestALearnerWhoseSyncsTakeLongerThanATickIsPromotedUnderLoad(t *testing.T) {
	c := newCluster(t, 3, Config{})
	c.found(1, 1, 2)
	// The voters' own syncs keep the load to what the learner can take in.
	for n, takes := range map[int]time.Duration{1: testTick / 10, 2: testTick / 10, 3: 5 * testTick / 2} {
		c.nodes[n].fs.SetHook(func(op disktest.Op, _ string) error {
			if op == disktest.Sync {
				time.Sleep(takes)
			}
			return nil
		})
	}
	stop := c.load([]uint64{1}, 2, 100)
	c.change((*Host).AddLearner, 1, id(3))
	must(t, c.host(3).Join(1, id(3)))
	c.eventually("the learner is promoted", func() bool {
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		return c.host(c.leader(1)).Promote(ctx, 1, id(3)) == nil
	})
	stop()
	c.verify(1, 1, 2, 3)
}
