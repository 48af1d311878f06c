package consensus

import (
	"errors"
	"log/slog"
	"math/rand/v2"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tidewater-imaging/varve/internal/base/errs"
	"github.com/tidewater-imaging/varve/internal/metadata/consensus/raftlog"
	"github.com/tidewater-imaging/varve/internal/metadata/tables/disktest"
)

func (c *cluster) countFiles(n int, dir string) int {
	names, err := c.nodes[n].fs.List(dir)
	must(c.t, err)
	return len(names)
}

// after chooses the nth change to the disk from now.
func after(n int) func(disktest.Op, string) bool {
	var seen atomic.Int64
	return func(disktest.Op, string) bool { return seen.Add(1) > int64(n) }
}

func TestLogStaysBoundedAndIdleGroupsPinNothing(t *testing.T) {
	t.Run("followers keep pace", func(t *testing.T) { fillLog(t, true) })
	t.Run("a follower may lag", func(t *testing.T) { fillLog(t, false) })
}

// fillLog lets a log grow further only while it is stretched for a follower whose snapshot it has outrun.
func fillLog(t *testing.T, keepPace bool) {
	const limit = 1 << 20
	c := newCluster(t, 3, Config{MaxLogBytes: limit})
	groups := c.foundMany(6)
	for _, group := range groups {
		c.commit(group, 3, 100)
	}
	for range 40 {
		if c.commit(1, 16, 8<<10); keepPace {
			c.verify(1, 1, 2, 3)
		}
		for n := 1; n <= 3; n++ {
			// The limit is checked before entries are queued, and the queue may hold a quarter as much again.
			held := &c.host(n).stretch.held
			wasHeld, bytes := held.Load(), c.host(n).LogBytes()
			most := int64(limit + limit/2)
			if !keepPace && (wasHeld || held.Load()) {
				most = stretchFactor*limit + limit/2
			}
			if bytes > most {
				t.Fatalf("node %d has %d bytes of log", n, bytes)
			}
		}
	}
	for n := 1; n <= 3; n++ {
		c.eventually("the log shrinks", func() bool { return c.host(n).LogBytes() < limit })
		c.crash(n, 0, nil)
	}
	for n := 1; n <= 3; n++ {
		c.start(n)
	}
	for _, group := range groups {
		c.verify(group, 1, 2, 3)
	}
}

func TestAStretchedLogIsStillReclaimedAndShrinksAfterwards(t *testing.T) {
	const limit = 1 << 20
	c := newCluster(t, 1, Config{MaxLogBytes: limit})
	c.found(1, 1)
	c.host(1).stretch.until.Store(new(time.Now().Add(time.Hour)))
	most := int64(0)
	for range 2 * stretchFactor * limit / (16 * 8 << 10) {
		c.commit(1, 16, 8<<10)
		most = max(most, c.host(1).LogBytes())
	}
	if most < 2*limit || most > stretchFactor*limit+limit/2 {
		t.Errorf("the log reached %d bytes", most)
	}
	c.host(1).stretch.until.Store(nil)
	c.eventually("the log shrinks", func() bool { return c.host(1).LogBytes() < limit && !c.host(1).stretch.held.Load() })
}

func TestPowerLossAtRandomPointsLosesNothingAndRepeatsNothing(t *testing.T) {
	t.Parallel()
	for _, nodes := range [][]int{{1}, {1, 2, 3}} {
		t.Run(strings.Repeat("I", len(nodes)), func(t *testing.T) {
			c := newCluster(t, len(nodes), Config{MaxLogBytes: 512 << 10})
			groups := []uint64{1, 2, 3}
			for _, group := range groups {
				c.found(group, nodes...)
			}
			random := rand.New(rand.NewPCG(4, uint64(len(nodes))))
			stop := c.load(groups, 3, 1000)
			for round := range 15 {
				victims := nodes
				if round%3 != 0 {
					victims = nodes[random.IntN(len(nodes)):][:1]
				}
				var crashing sync.WaitGroup
				for _, n := range victims {
					share, when := 50*random.IntN(3), after(random.IntN(150))
					crashing.Go(func() { c.crash(n, share, when) })
				}
				crashing.Wait()
				for _, n := range victims {
					c.start(n)
				}
				c.commit(groups[round%3], 1, 0)
			}
			stop()
			for _, group := range groups {
				c.verify(group, nodes...)
			}
		})
	}
}

func TestFoundSurvivesPowerLossWithoutAFlush(t *testing.T) {
	c := newCluster(t, 1, Config{})
	files := c.countFiles(1, "/meta/tables")
	c.found(1, 1)
	if c.countFiles(1, "/meta/tables") != files {
		t.Fatal("the tables were flushed")
	}
	c.crash(1, 0, nil)
	c.start(1)
	c.verify(1, 1)
}

func TestLoneSurvivorAppliesWhatItKnewCommitted(t *testing.T) {
	c := newCluster(t, 3, Config{})
	c.found(1, 1, 2, 3)
	c.commit(1, 20, 0)
	c.verify(1, 1, 2, 3)
	applied := c.status(3, 1).Applied
	c.stop(1)
	c.stop(2)
	c.eventually("a commit index that came by a heartbeat has had its tick", func() (given bool) {
		c.inside(3, func(r *replica) { given = r.unsavedCommit.Term == 0 })
		return given
	})
	must(t, c.host(3).log.Wait())
	c.crash(3, 100, nil)
	c.start(3)
	c.verifyAt(3, 1, applied)
}

func TestTablesMayBeAheadOfTheLoggedCommitIndex(t *testing.T) {
	c := newCluster(t, 1, Config{})
	c.found(1, 1)
	c.eventually("a power loss finds the tables ahead", func() bool {
		c.commit(1, 3, 0)
		must(t, c.host(1).db.Flush(t.Context()))
		applied := c.status(1, 1).Applied
		c.crash(1, 0, nil)
		commit := loggedCommit(t, c.nodes[1].fs.PowerLoss(0, 0), 1)
		c.start(1)
		c.verify(1, 1)
		return commit < applied
	})
}

func TestHostRefusesToRunWithHalfOfItsDisk(t *testing.T) {
	t.Parallel()
	for _, lost := range []string{"log", "tables"} {
		t.Run(lost, func(t *testing.T) {
			c := newCluster(t, 1, Config{})
			c.found(1, 1)
			c.stop(1)
			must(t, c.nodes[1].fs.RemoveAll("/meta/"+lost))
			for range 2 {
				if _, err := c.open(1); !errs.Is(err, errs.Damaged) {
					t.Fatal(err)
				}
			}
		})
	}
}

func TestReplicaDoesNotRunWhenHalfOfItsDiskIsOld(t *testing.T) {
	t.Parallel()
	for _, old := range []string{"/meta/log", "/meta/tables"} {
		t.Run(old[6:], func(t *testing.T) {
			c := newCluster(t, 1, Config{MaxLogBytes: 256 << 10})
			c.found(1, 1)
			c.stop(1)
			fs, earlier := c.nodes[1].fs, c.nodes[1].fs.PowerLoss(100, 0)
			c.start(1)
			c.commit(1, 400, 1000)
			c.stop(1)
			must(t, fs.RemoveAll(old))
			_, err := vfs.Clone(earlier, fs, old, old)
			must(t, err)
			c.start(1)
			_, viewErr := c.host(1).View(1)
			if err := c.propose(1, 1, 0); !errs.Is(err, errs.Unavailable) || viewErr == nil || c.status(1, 1).Stopped == nil {
				t.Fatalf("the replica runs: %v, %v", err, viewErr)
			}
			c.found(2, 1)
			c.commit(2, 3, 0)
		})
	}
}

func TestFailedBatchStopsOnlyItsReplica(t *testing.T) {
	c := newCluster(t, 3, Config{})
	c.found(1, 1, 2, 3)
	c.found(2, 1, 2, 3)
	c.eventually("the replica stops", func() bool {
		c.nodes[3].poison.Store(c.last.Load() + 1)
		c.commit(1, 1, 0)
		return c.status(3, 1).Stopped != nil
	})
	c.commit(1, 5, 0)
	c.commit(2, 5, 0)
	c.verify(1, 1, 2)
	c.verify(2, 1, 2, 3)
}

func TestFailedSyncStopsTheHostForGood(t *testing.T) {
	c := newCluster(t, 1, Config{})
	c.found(1, 1)
	c.commit(1, 3, 0)
	fs := c.nodes[1].fs
	fs.SetHook(func(op disktest.Op, path string) error {
		if op != disktest.Sync || !strings.Contains(path, "/log/") {
			return nil
		}
		fs.SetHook(nil) // A second try would seem to succeed.
		return syscall.EIO
	})
	if err := c.propose(1, 1, 0); !errs.Is(err, errs.Unknown) && !errs.Is(err, errs.Unavailable) {
		t.Fatal(err)
	}
	_, viewErr := c.host(1).View(1)
	for _, err := range []error{c.propose(1, 1, 0), c.fresh(1, 1), viewErr, c.foundOn(1, 2, 1)} {
		if !errs.Is(err, errs.Unavailable) {
			t.Fatal(err)
		}
	}
}

func TestFullDiskRefusesWritesServesReadsAndRecovers(t *testing.T) {
	t.Parallel()
	for name, part := range map[string]string{"everywhere": "/", "for the tables": "/tables/"} {
		t.Run(name, func(t *testing.T) {
			c := newCluster(t, 3, Config{MaxLogBytes: 1 << 20})
			c.found(1, 1, 2, 3)
			c.commit(1, 5, 0)
			for n := 1; n <= 3; n++ {
				c.nodes[n].fs.SetHook(func(op disktest.Op, path string) error {
					if strings.Contains(path, part) {
						return disktest.Full(op, path)
					}
					return nil
				})
			}
			c.eventually("a write is refused", func() bool { return errs.Is(c.propose(c.leader(1), 1, 4<<10), errs.Full) })
			leader := c.leader(1)
			// The refusal may have been for the followers' sake, before the leader's own tables had to write.
			if h := c.host(leader); !h.DiskFull() {
				go func() { _ = h.db.Flush(t.Context()) }()
				c.eventually("the leader finds its own disk full", h.DiskFull)
			}
			c.eventually("it refuses a write for its own sake", func() bool {
				err := c.propose(leader, 1, 4<<10)
				return errs.Is(err, errs.Full) && strings.Contains(err.Error(), "the disk of node") || c.leader(1) != leader
			})
			c.verifyAt(leader, 1, 0)
			if err := c.foundOn(leader, 2, leader); !errs.Is(err, errs.Full) {
				t.Fatal(err)
			}
			for n := 1; n <= 3; n++ {
				c.nodes[n].fs.SetHook(nil)
			}
			c.commit(1, 300, 4<<10)
			c.verify(1, 1, 2, 3)
		})
	}
}

func TestGroupGoesOnWithoutAFollowerWhoseDiskIsFull(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newCluster(t, 3, Config{MaxLogBytes: 1 << 20})
		c.found(1, 1, 2, 3)
		follower, _ := others(c.leader(1))
		c.nodes[follower].fs.SetHook(disktest.Full)
		c.commit(1, 400, 4<<10)
		if h := c.host(follower); !errs.Is(h.room(), errs.Full) || errors.Join(h.stopped(), c.status(follower, 1).Stopped) != nil {
			t.Fatal(h.room(), h.stopped())
		}
		c.nodes[follower].fs.SetHook(nil)
		c.verify(1, 1, 2, 3)
	})
}

func loggedCommit(t *testing.T, fs vfs.FS, group uint64) uint64 {
	log, err := raftlog.Open(raftlog.Config{FS: fs, Dir: "/meta/log", SegmentBytes: 64 << 10, Log: slog.Default(), Failed: func(error) {}})
	must(t, err)
	defer func() { must(t, log.Close()) }()
	return log.State(group).Commit
}

func TestTheEntriesOfAStoppedReplicaDoNotTakeTheLogFromTheOthers(t *testing.T) {
	c := newCluster(t, 1, Config{MaxLogBytes: 1 << 20})
	c.found(1, 1)
	c.stop(1)
	fs, earlier := c.nodes[1].fs, c.nodes[1].fs.PowerLoss(100, 0)
	c.start(1)
	c.eventually("the log has been cut once, and holds more than the next limit", func() bool {
		c.commit(1, 16, 1000)
		return c.host(1).log.State(1).BaseIndex > seedIndex && c.host(1).LogBytes() > 400<<10
	})
	c.stop(1)
	must(t, fs.RemoveAll("/meta/tables"))
	_, err := vfs.Clone(earlier, fs, "/meta/tables", "/meta/tables")
	must(t, err)
	c.config.MaxLogBytes = 256 << 10
	c.start(1)
	c.found(2, 1)
	c.commit(2, 400, 1000)
}
