package consensus

import (
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tidewater-imaging/varve/internal/metadata/tables/disktest"
)

// ageClock is logged time as one node's owner reckons it.
type ageClock struct {
	Uptime
	outages atomic.Int64
}

func (c *ageClock) read() time.Time { return c.Now().Add(-time.Duration(c.outages.Load())) }

type timedStage struct {
	*stage
	clocks [4]ageClock
}

func (s *timedStage) restartTimed(n int) {
	s.stop(n)
	s.config.Uptime = &s.clocks[n].Uptime
	s.config.Outage = func(_ uint64, lasted time.Duration) { s.clocks[n].outages.Add(int64(lasted)) }
	s.restart(n, true)
}

func newTimedStage(t *testing.T) *timedStage {
	s := &timedStage{stage: newStage(t, 3, Config{}, 1, 2, 3)}
	for n := 1; n <= 3; n++ {
		s.restartTimed(n)
	}
	s.commit(1, 1, 0)
	s.verify(1, 1, 2, 3)
	return s
}

// ageing returns by how many ticks each node's clock moves while so many pass. `every` is called each 25.
func (s *timedStage) ageing(ticks int, every func()) (aged [4]int) {
	var before [4]time.Time
	for n := range before {
		before[n] = s.clocks[n].read()
	}
	for range ticks / 25 {
		every()
		time.Sleep(25 * testTick)
	}
	for n := range aged {
		aged[n] = int(s.clocks[n].read().Sub(before[n]) / testTick)
	}
	return aged
}

// fill has a group of the node's own use up the room that its log has in advance.
func (s *timedStage) fill(n int) {
	group := uint64(10 + n)
	s.found(group, n)
	s.nodes[n].fs.SetHook(disktest.Full)
	s.t.Cleanup(func() { s.nodes[n].fs.SetHook(nil) })
	s.eventually("the disk is full", func() bool {
		_ = s.propose(n, group, 20<<10)
		return s.host(n).DiskFull()
	})
}

func (s *timedStage) hang(n int) {
	s.nodes[n].fs.SetHook(func(op disktest.Op, path string) error {
		if op == disktest.Sync && strings.Contains(path, "/log/") {
			<-s.t.Context().Done()
		}
		return nil
	})
}

func (s *timedStage) pause(n int) { s.host(n).inbox.post(func() { <-s.t.Context().Done() }) }

func TestAnOutageOfAnyKindAgesNothingOnAnyVoter(t *testing.T) {
	const ticks = 10 * outageTicks
	outages := map[string]func(s *timedStage, leader, one, other int){
		"the leader and a follower pause":    func(s *timedStage, leader, one, _ int) { s.pause(leader); s.pause(one) },
		"the followers pause":                func(s *timedStage, _, one, other int) { s.pause(one); s.pause(other) },
		"the followers' disks hang":          func(s *timedStage, _, one, other int) { s.hang(one); s.hang(other) },
		"all disks hang":                     func(s *timedStage, leader, one, other int) { s.hang(leader); s.hang(one); s.hang(other) },
		"the followers are full":             func(s *timedStage, _, one, other int) { s.fill(one); s.fill(other) },
		"the leader and a follower are full": func(s *timedStage, leader, one, _ int) { s.fill(one); s.fill(leader) },
		"a voter waits in recovery":          func(s *timedStage, _, one, other int) { s.stop(other); s.restartTimed(one) },
	}
	for name, begin := range outages {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				s := newTimedStage(t)
				leader := s.leader(1)
				one, other := others(leader)
				begin(s, leader, one, other)
				aged := s.ageing(ticks, func() {
					for n := 1; n <= 3; n++ {
						s.begin(n, 1, 0)
					}
				})
				if slices.Max(aged[1:]) > 2*outageTicks {
					t.Errorf("node %d led, and in %d ticks the voters have aged by %v", leader, ticks, aged[1:])
				}
			})
		})
	}
}

func TestAGroupThatCanDecideLosesNoTimeBeItIdleOrBusy(t *testing.T) {
	const ticks = 10 * outageTicks
	synctest.Test(t, func(t *testing.T) {
		s := newTimedStage(t)
		for _, every := range []func(){func() {}, func() { s.commit(1, 1, 0) }} {
			if aged := s.ageing(ticks, every); slices.Min(aged[1:]) < ticks {
				t.Errorf("in %d ticks the voters have aged by %v", ticks, aged[1:])
			}
		}
	})
}
