package consensus

import (
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/tidewater-imaging/varve/internal/base/errs"
	"github.com/tidewater-imaging/varve/internal/base/transport"
	"github.com/tidewater-imaging/varve/internal/metadata/tables/disktest"
	"github.com/tidewater-imaging/varve/proto/consensuspb"
)

func isNotLeader(err error) bool {
	_, ok := errors.AsType[*NotLeader](err)
	return ok
}

func others(n int) (a, b int) { return 1 + n%3, 1 + (n+1)%3 }

func (c *cluster) foundMany(count int) (groups []uint64) {
	var founding sync.WaitGroup
	for group := uint64(1); group <= uint64(count); group++ {
		groups = append(groups, group)
		first := 1 + int(group)%3
		a, b := others(first)
		for n := 1; n <= 3; n++ {
			founding.Go(func() {
				if err := c.foundOn(n, group, first, a, b); err != nil {
					c.t.Error(err)
				}
			})
		}
	}
	founding.Wait()
	return groups
}

func TestFirstFounderLeadsWithoutWaitingForATick(t *testing.T) {
	c := newCluster(t, 3, Config{Tick: time.Hour})
	must(t, c.foundOn(2, 1, 2, 1, 3))
	c.eventually("it campaigns alone", func() bool { return c.host(2).MessagesSent() >= 4 })
	c.found(1, 2, 1, 3)
	if leader := c.leader(1); leader != 2 {
		t.Fatalf("node %d leads", leader)
	}
	must(t, c.propose(2, 1, 0))
}

func TestFollowerRefusesAndNamesTheLeader(t *testing.T) {
	c := newCluster(t, 3, Config{})
	c.found(1, 1, 2, 3)
	c.eventually("a follower names the leader", func() bool {
		leader := c.leader(1)
		follower, _ := others(leader)
		write, _ := errors.AsType[*NotLeader](c.propose(follower, 1, 0))
		read, _ := errors.AsType[*NotLeader](c.fresh(follower, 1))
		return write != nil && read != nil && write.Leader == id(leader) && read.Leader == id(leader)
	})
	if err := c.propose(1, 2, 0); !errors.Is(err, ErrNoGroup) {
		t.Fatal(err)
	}
	c.verify(1, 1, 2, 3)
}

func TestProposalsFromOneGoroutineApplyInOrder(t *testing.T) {
	c := newCluster(t, 1, Config{})
	c.found(1, 1)
	c.leader(1)
	results := make(chan uint64, 500)
	for i := range 500 {
		c.host(1).Propose(1, []byte{0, 0, 0, 0, 0, 1, byte(i >> 8), byte(i)}, func(result any, _ error) {
			number, _ := result.(uint64)
			results <- number
		})
	}
	for i := range uint64(500) {
		if got := <-results; got != 1<<16+i {
			t.Fatalf("result %d is %d", i, got)
		}
	}
}

func TestLargestCommandCommitsAndALargerOneIsRefused(t *testing.T) {
	// Under the race detector, buffers of this size hold up every goroutine in the process.
	c := newLoneCluster(t, 3, Config{Tick: 100 * time.Millisecond, MaxLogBytes: 256 << 20, Dir: t.TempDir()})
	c.found(1, 1, 2, 3)
	c.commit(1, 1, MaxCommandBytes-8)
	if err := c.propose(c.leader(1), 1, MaxCommandBytes); !errs.Is(err, errs.Invalid) {
		t.Fatal(err)
	}
	c.commit(1, 10, 0)
	c.verify(1, 1, 2, 3)
}

func TestCommitsGoOnWhenLeadersDieUnderLoad(t *testing.T) {
	c := newCluster(t, 3, Config{})
	c.found(1, 1, 2, 3)
	stop := c.load([]uint64{1}, 8, 100)
	for range 3 {
		leader := c.leader(1)
		c.crash(leader, 100, nil)
		c.commit(1, 20, 0)
		c.start(leader)
	}
	stop()
	c.verify(1, 1, 2, 3)
}

func TestLeaderWithoutAMajorityAnswersInTimeAndStepsDown(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newCluster(t, 3, Config{})
		c.found(1, 1, 2, 3)
		c.commit(1, 5, 0)
		leader := c.leader(1)
		a, b := others(leader)
		c.stop(a)
		c.stop(b)
		began := time.Now()
		if err := c.propose(leader, 1, 0); !errs.Is(err, errs.Unknown) && !isNotLeader(err) {
			t.Fatalf("a write: %v", err)
		}
		if c.fresh(leader, 1) == nil || time.Since(began) > 2*3*time.Second {
			t.Fatalf("a fresh read succeeded, or the two took %v", time.Since(began))
		}
		c.eventually("it refuses outright", func() bool { return isNotLeader(c.propose(leader, 1, 0)) })
		c.verifyAt(leader, 1, 0)
		c.start(a)
		c.commit(1, 5, 0)
		c.verify(1, leader, a)
	})
}

func TestOverwrittenProposalIsNotReportedAsApplied(t *testing.T) {
	c := newCluster(t, 3, Config{})
	c.found(1, 1, 2, 3)
	old := c.leader(1)
	c.mesh.Cut(uint32(old))
	var answers []<-chan error
	for range 10 {
		answers = append(answers, c.begin(old, 1, 0))
	}
	// The proposals are kept waiting, as they would be if the partition were short.
	h := c.host(old)
	for r, kept := h.replica(1), make(chan bool); ; time.Sleep(time.Millisecond) {
		var held []*proposal
		h.inbox.post(func() {
			if len(r.waiting) == 0 {
				held, r.proposed = r.proposed, nil
			}
			kept <- len(r.waiting) == 0
		})
		if <-kept {
			c.commit(1, 20, 0, old)
			h.inbox.post(func() {
				for _, p := range held {
					p.deadline = time.Now().Add(timeout)
				}
				r.proposed = held
			})
			break
		}
	}
	c.mesh.Heal(uint32(old))
	for _, answer := range answers {
		if err := <-answer; err == nil {
			t.Fatal("another leader's entry was taken for this proposal")
		}
	}
	c.verify(1, 1, 2, 3)
}

func TestTooManyBytesInFlightAreRefused(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newCluster(t, 3, Config{Tick: 200 * time.Millisecond})
		c.found(1, 1, 2, 3)
		leader := c.leader(1)
		c.mesh.Cut(uint32(leader))
		var answers []<-chan error
		for range 100 {
			answers = append(answers, c.begin(leader, 1, 8<<10))
		}
		if err := <-answers[99]; !errs.Is(err, errs.Overloaded) {
			t.Fatal(err)
		}
		c.mesh.Heal(uint32(leader))
		for _, answer := range answers[:99] {
			t.Log(<-answer) // Whatever it says is held against the rows below.
		}
		c.commit(1, 5, 8<<10)
		c.verify(1, 1, 2, 3)
	})
}

func TestLargeAppendIsNotRepeatedForEveryFreshRead(t *testing.T) {
	c := newCluster(t, 3, Config{Tick: time.Hour})
	must(t, c.foundOn(1, 1, 1, 2, 3))
	must(t, c.foundOn(2, 1, 1, 2, 3))
	must(t, c.propose(c.leader(1), 1, 64<<10))
	// Node 3 answers heartbeats, but its appends are lost, so the leader goes on probing it.
	var appends, heartbeats atomic.Int64
	c.mesh.Net(3).Handle(kindBatch, func(from transport.Peer, request []byte, _ transport.Reply) {
		if len(request) > 64<<10 {
			appends.Add(1)
			return
		}
		heartbeats.Add(1)
		c.host(3).receive(from, request, nil)
	})
	must(t, c.foundOn(3, 1, 1, 2, 3))
	c.eventually("the follower is probed", func() bool { return c.fresh(1, 1) == nil && appends.Load() > 0 })
	until := heartbeats.Load() + 50
	c.eventually("more reads", func() bool { return c.fresh(1, 1) == nil && (heartbeats.Load() > until || appends.Load() > 1) })
	if appends.Load() > 1 {
		t.Fatal("the append was sent again at once")
	}
}

func TestMessagesForAnotherReplicaOrFromAnotherPeerAreDropped(t *testing.T) {
	c := newCluster(t, 3, Config{Tick: time.Hour})
	must(t, c.foundOn(1, 1, 2, 1, 3))
	heartbeat := func(from, to ReplicaID, term uint64) *consensuspb.Message {
		return &consensuspb.Message{Group: 1, From: uint64(from), To: uint64(to), Type: int32(raftpb.MsgHeartbeat), Term: term}
	}
	c.mesh.Net(2).Send(id(1).Peer(), transport.Control, kindBatch, &consensuspb.Batch{Format: wireFormat, Messages: []*consensuspb.Message{
		heartbeat(id(3), id(1), 9), heartbeat(id(2), id(1)+1, 8), heartbeat(id(2), id(1), 5),
	}})
	c.eventually("the batch arrives", func() bool { return c.status(1, 1).Term > seedTerm })
	if s := c.status(1, 1); s.Term != 5 || s.Leader != id(2) {
		t.Fatalf("%+v", s)
	}
}

func TestCandidateAsksForVotesOnlyOnceItsTermIsDurable(t *testing.T) {
	c := newCluster(t, 3, Config{Tick: time.Hour})
	must(t, c.foundOn(1, 1, 1, 2, 3))
	syncing, gate := make(chan struct{}, 1), make(chan struct{})
	release := sync.OnceFunc(func() { close(gate) })
	defer release()
	c.eventually("the spare segment is ready", func() bool { return c.countFiles(1, "/meta/log") == 2 })
	c.nodes[1].fs.SetHook(func(op disktest.Op, _ string) error {
		if op == disktest.Sync {
			signal(syncing)
			<-gate
		}
		return nil
	})
	c.found(1, 1, 2, 3)
	<-syncing
	c.eventually("it is a candidate", func() bool { return c.status(1, 1).Term > seedTerm })
	// A round trip behind all that node 1 has sent: node 2 is looked at only once it has heard this.
	heard := make(chan struct{})
	c.mesh.Net(2).Handle(kindSnapshot+1, func(transport.Peer, []byte, transport.Reply) { c.host(2).inbox.post(func() { close(heard) }) })
	c.host(1).inbox.post(func() { c.mesh.Net(1).Send(id(2).Peer(), transport.Control, kindSnapshot+1, transport.Raw(nil)) })
	<-heard
	// The second refusal comes in a later turn of the loop, so the status is current by then.
	for range 2 {
		if err := c.fresh(2, 1); !isNotLeader(err) {
			t.Fatal(err)
		}
	}
	if c.status(2, 1).Term != seedTerm {
		t.Fatal("a vote was asked for in a term that a power loss would undo")
	}
	release()
	c.leader(1)
}

func TestIdleGroupsSendNothingAndWakeWithoutAnElection(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newLoneCluster(t, 3, Config{Tick: 100 * time.Millisecond})
		groups := c.foundMany(30)
		c.awaitIdle(groups, 1, 2, 3)
		sent, elections := c.sum((*Host).MessagesSent), c.sum((*Host).Elections)+c.sum((*Host).HandOvers)
		c.passTicks(1, 2*electionTicks+5)
		if now := c.sum((*Host).MessagesSent); now != sent {
			t.Fatalf("%d messages were sent", now-sent)
		}
		c.host(1).Suspect(2)
		c.host(3).Suspect(2)
		c.eventually("the suspicion wakes groups", func() bool { return c.sum((*Host).MessagesSent) > sent })
		c.awaitIdle(groups, 1, 2, 3)
		for _, group := range groups {
			c.commit(group, 1, 0)
		}
		c.awaitIdle(groups, 1, 2, 3)
		if now := c.sum((*Host).Elections) + c.sum((*Host).HandOvers); now != elections {
			t.Fatalf("%d needless elections", now-elections)
		}
	})
}

func TestIdleGroupsReplaceADeadLeaderByThemselves(t *testing.T) {
	c := newCluster(t, 3, Config{})
	groups := c.foundMany(12)
	c.awaitIdle(groups, 1, 2, 3)
	c.stop(1)
	c.eventually("every group has a living leader", func() bool {
		return !slices.ContainsFunc(groups, func(group uint64) bool {
			leader := c.status(2, group).Leader
			return leader == 0 || leader == id(1)
		})
	})
	c.awaitIdle(groups, 2, 3)
}

func TestIdleLeaderThatWasCutOffServesNoFreshRead(t *testing.T) {
	c := newCluster(t, 3, Config{})
	c.found(1, 1, 2, 3)
	c.awaitIdle([]uint64{1}, 1, 2, 3)
	old := int(c.status(1, 1).Leader.Peer().Node)
	c.mesh.Cut(uint32(old))
	c.commit(1, 5, 0, old)
	if err := c.fresh(old, 1); err == nil {
		t.Fatal("a deposed leader vouched for its rows")
	}
	c.eventually("it steps down", func() bool { return c.status(old, 1).Leader == 0 })
	c.mesh.Heal(uint32(old))
	c.verify(1, 1, 2, 3)
}

func TestFollowerLeftBehindCatchesUpWithNoClientTraffic(t *testing.T) {
	t.Parallel()
	for name, absence := range map[string]struct{ leave, comeBack func(c *cluster, n int) }{
		"restarted": {(*cluster).stop, (*cluster).start},
		"cut off":   {func(c *cluster, n int) { c.mesh.Cut(uint32(n)) }, func(c *cluster, n int) { c.mesh.Heal(uint32(n)) }},
	} {
		t.Run(name, func(t *testing.T) {
			c := newCluster(t, 3, Config{})
			c.found(1, 1, 2, 3)
			c.awaitIdle([]uint64{1}, 1, 2, 3)
			absence.leave(c, 3)
			c.commit(1, 50, 0, 3)
			c.awaitIdle([]uint64{1}, 1, 2)
			absence.comeBack(c, 3)
			c.verifyAt(3, 1, c.status(1, 1).Applied)
			c.awaitIdle([]uint64{1}, 1, 2, 3)
		})
	}
}

func TestIdleLeaderWakesWhenASilentFollowerAnswersItsPing(t *testing.T) {
	c := newCluster(t, 3, Config{})
	must(t, c.foundOn(1, 1, 1, 2))
	c.found(1, 1, 2)
	c.commit(1, 5, 0)
	c.stop(3)
	c.eventually("the learner is added", func() bool { return c.host(c.leader(1)).AddLearner(t.Context(), 1, id(3)) == nil })
	c.awaitIdle([]uint64{1}, 1, 2)
	// An empty replica knows of nobody to nudge.
	c.start(3)
	must(t, c.host(3).Join(1, id(3)))
	c.verifyAt(3, 1, c.status(1, 1).Applied)
}
