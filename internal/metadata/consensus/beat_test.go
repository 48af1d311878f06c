package consensus

import (
	"testing"
	"testing/synctest"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/tidewater-imaging/varve/internal/base/beat"
	"github.com/tidewater-imaging/varve/internal/base/transport/transporttest"
)

func TestABeatsProposalsShareOneMessageToEachPeer(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const groups = 20
		c := newLoneCluster(t, 3, Config{Tick: time.Hour, Beat: 100 * time.Millisecond})
		for group := uint64(1); group <= groups; group++ {
			c.found(group, 1, 2, 3)
		}
		for group := uint64(1); group <= groups; group++ {
			c.eventually("node 1 leads", func() bool { return c.status(1, group).Leader == id(1) })
		}
		round := func() {
			var answers []<-chan error
			for group := uint64(1); group <= groups; group++ {
				answers = append(answers, c.begin(1, group, 0))
			}
			for _, answer := range answers {
				must(t, <-answer)
			}
		}
		round()
		written := func() (sum uint64) {
			for n := uint32(1); n <= 3; n++ {
				sum += c.mesh.Net(n).Messages()
			}
			return sum
		}
		before := written()
		round()
		// The first proposal may go alone, and the last round's slower follower may answer late.
		if got := written() - before; got > 12 {
			t.Fatalf("%d commits took %d messages", groups, got)
		}
	})
}

func TestALostAppendIsFoundThoughAnnouncementsAreNotAnswered(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newStage(t, 3, Config{Beat: time.Millisecond}, 1, 2, 3)
		leader := s.leader(1) // Node 1 campaigns first, but the clocks run, so another may win.
		a, b := others(leader)
		s.deliver(func(l letter) bool { return l.kind != raftpb.MsgApp || l.to != max(a, b) })
		s.commit(1, 3, 0)
		s.deliverAll()
		s.eventually("both followers catch up", func() bool {
			return s.fresh(leader, 1) == nil && s.applied(a) == s.applied(leader) && s.applied(b) == s.applied(leader)
		})
		s.verify(1, 1, 2, 3)
	})
}

func TestAGroupDoesNotWaitOutATimeOutForALeaderThatHasDied(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newClusterOn(t, transporttest.InMemory(t, 3), 3, Config{Tick: 200 * time.Millisecond})
		c.found(1, 1, 2, 3)
		c.commit(1, 3, 0)
		old := c.leader(1)
		c.verify(1, 1, 2, 3)
		c.commit(1, 1, 0)
		began := time.Now()
		c.stop(old)
		c.leader(1, old)
		if took := time.Since(began); took >= (electionTicks-1)*c.config.Tick {
			t.Fatalf("the next leader took %v", took)
		}
	})
}

func TestAFollowerThatIsBehindWaitsForNoTickBetweenSmallAndLargeEntries(t *testing.T) {
	c := newCluster(t, 3, Config{Tick: time.Hour, Beat: time.Millisecond})
	c.found(1, 1, 2, 3)
	c.eventually("node 1 leads", func() bool { return c.status(1, 1).Leader == id(1) })
	release := c.hangApplies(2)
	defer release()
	for range 4 {
		must(t, c.propose(1, 1, maxApplyBytes))
		must(t, c.propose(1, 1, 0))
	}
	lastLarge := c.status(1, 1).Applied - 1
	release()
	c.eventually("node 2 applies them", func() bool { return c.status(2, 1).Applied >= lastLarge })
}

// Two gateways' batches come a millisecond apart, every 16 ms.
var shortOfCores = beat.Load{UnderWay: 100, Strain: 1}

func TestALeaderWaitsForNoBeatUnlessCoresOrDisksAreShort(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const ms = time.Millisecond
		in := &inbox{wake: make(chan struct{}, 1), beat: gathering{usual: 4 * ms}}
		secondWaits := func(load beat.Load) (waited time.Duration) {
			time.Sleep(time.Second)
			for range 2 {
				began := time.Now()
				in.postOnBeat(taskFunc(nil), 0, began, load)
				<-in.wake
				in.take(nil, false)
				waited = time.Since(began)
			}
			return waited
		}
		idle := beat.Load{UnderWay: 100}
		calm, strained, alone := secondWaits(idle), secondWaits(shortOfCores), secondWaits(beat.Load{UnderWay: 1, Strain: 1})
		in.beat.queueDelay.Store(int64(5 * ms))
		if queued := secondWaits(idle); calm != 0 || alone != 0 || strained < 4*ms || queued < 4*ms {
			t.Errorf("a request waits %v as a rule, %v if it is alone, %v for cores and %v for disks", calm, alone, strained, queued)
		}
	})
}

func TestABusyLeaderWaitsForItsGatewaysBatchesAndNoLonger(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const ms = time.Millisecond
		in := &inbox{wake: make(chan struct{}, 1), beat: gathering{usual: 4 * ms}}
		round := func(gateways ...uint32) (requests int, waited time.Duration) {
			began := time.Now()
			for i, node := range gateways {
				time.Sleep(time.Duration(i) * ms)
				for range 40 {
					in.postOnBeat(taskFunc(nil), senderOf(node), time.Now(), shortOfCores)
				}
			}
			<-in.wake
			work, _ := in.take(nil, false)
			waited = time.Since(began)
			time.Sleep(16*ms - waited)
			return len(work), waited
		}
		round(1, 2)
		if requests, waited := round(1, 2); requests != 80 || waited <= ms || waited > 2*ms {
			t.Errorf("%d requests went after %v", requests, waited)
		}
		if _, waited := round(1); waited != 4*ms {
			t.Errorf("a gateway that had stopped was waited for %v", waited)
		}
		round(1)
		if _, waited := round(1); waited > ms {
			t.Errorf("it is still waited for %v", waited)
		}
	})
}

func TestALeaderHasTwoRoundsBetweenBatchesAndStillKnowsTheirSenders(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const ms = time.Millisecond
		in := &inbox{wake: make(chan struct{}, 1), beat: gathering{usual: 4 * ms}}
		round := func(requests int, from senders) time.Duration {
			began := time.Now()
			for range requests {
				in.postOnBeat(taskFunc(nil), from, time.Now(), shortOfCores)
			}
			<-in.wake
			in.take(nil, false)
			return time.Since(began)
		}
		round(80, senderOf(1))
		first, second := round(1, 0), round(1, 0)
		time.Sleep(16*ms - first - second)
		if batch := round(80, senderOf(1)); first != 6*ms || second != 4*ms || batch > ms {
			t.Errorf("the requests waited %v and %v, and the next batch %v", first, second, batch)
		}
	})
}
