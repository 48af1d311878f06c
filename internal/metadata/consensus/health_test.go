package consensus

import (
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/tidewater-imaging/varve/internal/base/errs"
	"github.com/tidewater-imaging/varve/internal/base/transport"
	"github.com/tidewater-imaging/varve/internal/metadata/tables/disktest"
	"github.com/tidewater-imaging/varve/proto/consensuspb"
)

// onLoop runs a step on the node's loop, and waits for it.
func (c *cluster) onLoop(n int, step func()) {
	done := make(chan struct{})
	c.host(n).inbox.post(func() { step(); close(done) })
	<-done
}

func (c *cluster) hangSyncs(n int) (release func()) {
	gate := make(chan struct{})
	c.nodes[n].fs.SetHook(func(op disktest.Op, _ string) error {
		if op == disktest.Sync {
			<-gate
		}
		return nil
	})
	return sync.OnceFunc(func() { close(gate) })
}

func (c *cluster) hangApplies(n int) (release func()) {
	r := c.host(n).replica(1)
	r.applying.Lock()
	return sync.OnceFunc(r.applying.Unlock)
}

// fill takes the room from the nodes' disks, and writes to groups of their own until they have noticed.
func (c *cluster) fill(nodes ...int) (release func()) {
	for _, n := range nodes {
		group := uint64(100 + n)
		c.found(group, n)
		c.nodes[n].fs.SetHook(disktest.Full)
		c.eventually("the disk is full", func() bool { return errs.Is(c.propose(n, group, 1<<10), errs.Full) })
	}
	return func() {
		for _, n := range nodes {
			c.nodes[n].fs.SetHook(nil)
		}
	}
}

func slowSyncs(part string, delay time.Duration) disktest.Hook {
	return func(op disktest.Op, path string) error {
		if op == disktest.Sync && strings.Contains(path, part) {
			time.Sleep(delay)
		}
		return nil
	}
}

func TestSickLeaderHandsOver(t *testing.T) {
	t.Parallel()
	for name, sicken := range map[string]func(*cluster, int) func(){
		"hung sync":  (*cluster).hangSyncs,
		"hung apply": (*cluster).hangApplies,
		"full":       func(c *cluster, n int) func() { return c.fill(n) },
	} {
		t.Run(name, func(t *testing.T) {
			c := newCluster(t, 3, Config{})
			c.found(1, 1, 2, 3)
			c.commit(1, 5, 0)
			sick := c.leader(1)
			release := sicken(c, sick)
			defer release()
			c.begin(sick, 1, 0)
			c.commit(1, 20, 0, sick)
			release()
			c.verify(1, 1, 2, 3)
		})
	}
}

// wantNoHandOver looks at the attempts, since a busy machine may cause an ordinary election.
func (c *cluster) wantNoHandOver() {
	c.t.Helper()
	for n := 1; n <= 3; n++ {
		c.onLoop(n, func() {
			if c.host(n).replica(1).nextHandOver != 0 {
				c.t.Errorf("node %d tried to hand over", n)
			}
		})
	}
}

func TestFullLeaderStaysAndSaysFullWhenNoMajorityHasRoom(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newCluster(t, 3, Config{Tick: 50 * time.Millisecond})
		c.found(1, 1, 2, 3)
		c.commit(1, 5, 0)
		leader := c.leader(1)
		follower, _ := others(leader)
		defer c.fill(follower, leader)()
		for range 2 * sickTicks / lullTicks {
			if err := c.propose(leader, 1, 0); !errs.Is(err, errs.Full) {
				t.Fatal(err)
			}
			must(t, c.fresh(leader, 1))
			c.passTicks(leader, lullTicks)
		}
		c.wantNoHandOver()
	})
}

func TestLongApplyOnEveryReplicaMovesNoLeader(t *testing.T) {
	c := newCluster(t, 3, Config{Tick: 50 * time.Millisecond})
	c.found(1, 1, 2, 3)
	c.verify(1, 1, 2, 3)
	leader := c.leader(1)
	a, b := others(leader)
	releases := []func(){c.hangApplies(a), c.hangApplies(b), c.hangApplies(leader)}
	c.begin(leader, 1, 0)
	c.passTicks(leader, 2*sickTicks)
	for _, release := range releases {
		release()
		c.passTicks(leader, electionTicks)
	}
	c.wantNoHandOver()
}

func TestSickReplicaLeavesTheElectionToAnotherAndVotesInIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newCluster(t, 3, Config{})
		c.found(1, 1, 2, 3)
		c.verify(1, 1, 2, 3)
		defer c.fill(3)()
		c.passTicks(3, sickTicks)
		for range 6 {
			old := c.leader(1, 3)
			c.verify(1, 1, 2, 3)
			elections := c.host(3).Elections() + c.host(3).HandOvers()
			c.stop(old)
			if c.leader(1); c.host(3).Elections()+c.host(3).HandOvers() != elections {
				t.Fatal("the replica without room was elected")
			}
			c.start(old)
		}
	})
}

func TestSyncsSlowerThanTheElectionTimeOutStillElectALeader(t *testing.T) {
	c := newCluster(t, 3, Config{})
	c.found(1, 1, 2, 3)
	c.verify(1, 1, 2, 3)
	old := c.leader(1)
	a, b := others(old)
	for _, n := range []int{a, b} {
		c.nodes[n].fs.SetHook(slowSyncs("/log/", 25*testTick))
		defer c.nodes[n].fs.SetHook(nil)
	}
	c.stop(old)
	c.commit(1, 1, 0)
	c.verify(1, a, b)
}

// refuseEntries makes a node lose the appends that hold commands, while it answers heartbeats.
func (c *cluster) refuseEntries(n int) {
	c.mesh.Net(uint32(n)).Handle(kindBatch, func(from transport.Peer, request []byte, _ transport.Reply) {
		if h := c.host(n); h != nil && len(request) < 4<<10 {
			h.receive(from, request, nil)
		}
	})
}

func TestGroupsThatCannotCommitLeaveTheLogToOthers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const limit, stuck = 1 << 20, 8
		c := newCluster(t, 2, Config{MaxLogBytes: limit, Tick: 100 * time.Millisecond})
		for group := uint64(1); group <= stuck; group++ {
			c.found(group, 1, 2)
			c.verify(group, 1, 2)
		}
		c.found(99, 1)
		c.refuseEntries(2)
		for group := uint64(1); group <= stuck; group++ {
			r := c.host(1).replica(group)
			for range 2 * limit / 8 / (8 << 10) {
				answer := c.begin(1, group, 8<<10)
				// The proposal is given up at once, as it would be after answerWait.
				c.eventually("an answer", func() bool {
					c.onLoop(1, func() { r.expireProposed(time.Now().Add(time.Hour)) })
					return len(answer) > 0
				})
			}
			if err := c.propose(1, group, 8<<10); !errs.Is(err, errs.Overloaded) {
				t.Fatalf("group %d: %v", group, err)
			}
		}
		c.commit(99, 100, 8<<10)
		before := c.host(1).uncommittedBytes.Load()
		c.stop(2)
		c.stop(1)
		c.start(1)
		if now := c.host(1).uncommittedBytes.Load(); now < before {
			t.Fatalf("a restart forgot uncommitted bytes: %d of %d are left", now, before)
		}
		c.start(2)
		for group := uint64(1); group <= stuck; group++ {
			c.commit(group, 3, 8<<10)
			c.verify(group, 1, 2)
		}
		c.eventually("nothing is uncommitted", func() bool { return c.host(1).uncommittedBytes.Load() == 0 })
	})
}

func TestOneTurnReadsOnlyItsShareForALaggingFollower(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newCluster(t, 3, Config{MaxLogBytes: 16 << 20, Tick: 100 * time.Millisecond})
		c.found(1, 1, 2, 3)
		c.verify(1, 1, 2, 3)
		lagging, _ := others(c.leader(1))
		c.stop(lagging)
		c.commit(1, 48, 64<<10)
		leader := c.leader(1)
		c.onLoop(leader, func() {
			r, from := c.host(leader).replica(1), uint64(id(lagging))
			match := max(r.raft.Status().Progress[from].Match, seedIndex)
			// These are the two answers of a follower that has come back: it lacks the last entry, and has the matched one.
			answer := consensuspb.Message{From: from, To: uint64(r.id), Type: int32(raftpb.MsgAppResp), Term: r.term, Index: match}
			refusal := answer.CloneVT()
			refusal.Index, refusal.Reject, refusal.RejectHint = r.last, true, match
			r.do(func() { r.hear(refusal); r.hear(&answer) })
			if sent := r.raft.Status().Progress[from].Next - match - 1; sent == 0 || sent*(64<<10) > catchUpBytesPerTurn+maxAppendBytes {
				t.Errorf("one turn read %d entries", sent)
			}
		})
		c.start(lagging)
		c.verify(1, 1, 2, 3)
	})
}

func TestSlowFirstFlushDoesNotEndTheHost(t *testing.T) {
	c := newCluster(t, 1, Config{})
	c.stop(1)
	c.nodes[1].fs = disktest.New()
	c.nodes[1].fs.SetHook(slowSyncs(".sst", flushWait+time.Second))
	c.start(1)
	c.nodes[1].fs.SetHook(nil)
	c.found(1, 1)
	c.commit(1, 1, 0)
}
