package consensus

import (
	"strings"
	"sync"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tidewater-imaging/varve/internal/metadata/tables/disktest"
)

func TestAFollowerCatchesUpHoweverMuchIsWrittenDuringEachSnapshot(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const logBytes, each = leastMaxLogBytes, 8 << 10
		const flood = (stretchFactor + 2) * logBytes / each
		c := newCluster(t, 2, Config{MaxLogBytes: logBytes, Tick: 5 * testTick})
		// Were its commits to take no time, the load would keep the clock from moving.
		c.nodes[1].fs.SetHook(slowSyncs("/log/", time.Millisecond))
		c.found(1, 1)
		c.found(2, 1)
		c.change((*Host).AddLearner, 1, id(2))
		arrived, gate := make(chan struct{}, 1), make(chan struct{})
		release := sync.OnceFunc(func() { close(gate) })
		defer release()
		c.nodes[2].fs.SetHook(func(op disktest.Op, path string) error {
			if op == disktest.Create && strings.Contains(path, "import") {
				signal(arrived)
				<-gate
			}
			return nil
		})
		now := func() (ticks uint64) {
			c.inside(1, func(r *replica) { ticks = r.host.loop.ticks })
			return ticks
		}
		// outrun ends the snapshot that is under way.
		outrun := func() bool {
			applied := c.status(1, 1).Applied
			gate <- struct{}{}
			c.eventually("the follower catches up or needs another snapshot", func() bool {
				return len(arrived) > 0 || c.status(2, 1).Applied >= applied
			})
			return len(arrived) > 0
		}
		must(t, c.host(2).Join(1, id(2)))
		// The log is stretched for the second snapshot, in vain.
		var lasted uint64
		for range 2 {
			<-arrived
			began := now()
			c.commit(1, flood, each)
			c.commit(2, flood, each)
			c.passTicks(1, 2*electionTicks)
			if lasted = now() - began; !outrun() {
				t.Fatal("the log was not outrun")
			}
		}
		<-arrived
		c.commit(1, 1, each)
		c.commit(2, flood, each) // Another group is not slowed, and does not crowd that entry out.
		began, before := now(), c.applied(1)
		stop := c.load([]uint64{1}, 16, each)
		defer stop()
		c.eventually("the third has lasted as long", func() bool {
			return now() >= began+lasted && c.applied(1) > before || c.applied(1) >= before+flood
		})
		if outrun() {
			t.Fatal("the follower needs a fourth snapshot")
		}
		release()
		stop()
		c.verify(1, 1, 2)
		c.eventually("the writers are free again", func() (free bool) {
			c.inside(1, func(r *replica) { free = r.follower(id(2)).snapshot.pace.bytesPerTick == 0 })
			return free
		})
	})
}

// Each answers heartbeats, so it is never absent.
func TestAFollowerThatIsStuckDoesNotSlowItsGroupForEver(t *testing.T) {
	t.Parallel()
	for _, how := range []string{"busy", "failing", "not syncing"} {
		t.Run(how, func(t *testing.T) {
			c := newCluster(t, 2, Config{})
			c.found(1, 1)
			c.change((*Host).AddLearner, 1, id(2))
			gate := make(chan struct{})
			defer close(gate)
			switch how {
			case "busy":
				for range maxSnapshots {
					c.host(2).receiving <- struct{}{}
				}
			case "failing":
				c.nodes[2].fs.SetHook(func(op disktest.Op, path string) error {
					if op == disktest.Create && strings.Contains(path, "import") {
						return syscall.ENOSPC
					}
					return nil
				})
			}
			if must(t, c.host(2).Join(1, id(2))); how == "not syncing" {
				c.verify(1, 1, 2)
				c.nodes[2].fs.SetHook(func(op disktest.Op, path string) error {
					if op == disktest.Sync && strings.Contains(path, "/log/") {
						<-gate
					}
					return nil
				})
			}
			c.commit(1, 1, 0)
			c.passTicks(1, 2*electionTicks)
			// As after a second snapshot that was outrun: about one of these commands passes in a second.
			c.inside(1, func(r *replica) {
				p := &r.follower(id(2)).snapshot.pace
				p.stretched = true
				p.snapshotBegins(r.host.loop.ticks, 1)
			})
			c.commit(1, 1000, 100)
		})
	}
}
