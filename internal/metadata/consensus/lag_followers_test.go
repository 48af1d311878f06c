package consensus

import (
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/tidewater-imaging/varve/proto/consensuspb"
)

// The leader applies ten times as fast as its followers. Unchecked, each second of load leaves them some ten of work.
func TestFollowersThatApplySlowlyAreNotLeftEverFurtherBehind(t *testing.T) {
	const effort, slower = 10 * time.Millisecond, 10
	c := newCluster(t, 3, Config{})
	c.found(1, 1, 2, 3)
	c.verify(1, 1, 2, 3)
	leader := c.leader(1)
	a, b := others(leader)
	c.nodes[leader].effort.Store(int64(effort))
	c.nodes[a].effort.Store(int64(slower * effort))
	c.nodes[b].effort.Store(int64(slower * effort))
	write := func(period time.Duration) (commands int) {
		for began := time.Now(); time.Since(began) < period; commands++ {
			c.commit(1, 1, 0)
		}
		return commands
	}
	write(3 * toleratedLag)
	if n := write(toleratedLag); time.Duration(n)*slower*effort > 2*toleratedLag {
		t.Errorf("in %v the leader took %d commands, on each of which its followers spend %v", toleratedLag, n, slower*effort)
	}
	for n := 1; n <= 3; n++ {
		c.nodes[n].effort.Store(0)
	}
	c.verify(1, 1, 2, 3)
	c.eventually("nothing is held back", func() (none bool) {
		c.commit(1, 1, 0)
		n := c.leader(1)
		c.onLoop(n, func() { none = c.host(n).replica(1).holdBack == 0 })
		return none
	})
}

// None of the backlog is old in this time. Unchecked, it would come to some 40 s of work.
func TestALeaderDoesNotPileUpWorkForItsFollowersBeforeAnyOfItIsOld(t *testing.T) {
	const effort, slower = 10 * time.Millisecond, 10
	c := newCluster(t, 3, Config{})
	c.found(1, 1, 2, 3)
	c.verify(1, 1, 2, 3)
	leader := c.leader(1)
	for n := 1; n <= 3; n++ {
		c.nodes[n].effort.Store(int64(slower * effort))
		defer c.nodes[n].effort.Store(0)
	}
	c.nodes[leader].effort.Store(int64(effort))
	commands := 0
	for began := time.Now(); time.Since(began) < toleratedLag; commands++ {
		c.commit(1, 1, 0)
	}
	if work := time.Duration(commands) * slower * effort; work > 4*toleratedLag {
		t.Errorf("in %v the leader gave its followers %v of work", toleratedLag, work)
	}
}

func TestAFollowerWhoseLoopMissesTicksReportsAllOfItsLag(t *testing.T) {
	s := newStage(t, 3, Config{}, 1, 2, 3)
	n, _ := others(s.leader(1))
	s.expectAllOfTheLagAfterMissedTicks(n)
}

// So it does if its loop is held up for the whole of a lull.
func TestAFollowerThatHearsOfACommitAsItGoesIdleReportsAllOfItsLag(t *testing.T) {
	s := newStage(t, 3, Config{}, 1, 2, 3)
	n, _ := others(s.leader(1))
	known := s.status(n, 1).Applied
	s.deliver(func(l letter) bool {
		if l.from == n && (l.message.Nudge || l.kind == raftpb.MsgPreVote) {
			return false // These would keep the leader from its lull.
		}
		return l.to != n || l.message.Commit <= known || l.message.Idle || l.kind == raftpb.MsgApp && len(l.message.Entries) > 0
	})
	s.expectAllOfTheLagAfterMissedTicks(n)
}

func (s *stage) expectAllOfTheLagAfterMissedTicks(n int) {
	const missed = 25
	release := s.hangApplies(n)
	defer release()
	s.commit(1, 1, 0, n)
	r := s.host(n).replica(1)
	var counted uint64
	s.eventually("the follower lags", func() bool {
		s.onLoop(n, func() { counted = r.lagTicks() })
		return counted > 0
	})
	var reported uint64
	s.inside(n, func(r *replica) {
		time.Sleep(missed * testTick)
		to := r.host.loop.peer(id(1 + n%3).Peer())
		r.send(&raftpb.Message{Type: raftpb.MsgHeartbeatResp.Enum(), To: new(uint64(id(1 + n%3)))})
		reported = to.control.messages[len(to.control.messages)-1].LagTicks
	})
	if reported < missed {
		s.t.Fatalf("it reports a lag of %d ticks after a pause of %d", reported, missed)
	}
}

func TestALeaderHoldsBackOnlyForTheLagOfAMajorityOfThoseThatReport(t *testing.T) {
	const silent = -1
	for _, test := range []struct {
		followers []int
		want      time.Duration
	}{
		{nil, 0}, {[]int{900, 1}, 1}, {[]int{900, 800}, 800}, {[]int{silent, 900}, 900}, {[]int{silent, silent}, 0},
		{[]int{900, 900, 1, 2}, 2}, {[]int{900, 800, 700, 1}, 700},
	} {
		r := &replica{id: 1, host: &Host{config: Config{Tick: 1}}, seen: &consensuspb.Applied{Voters: []uint64{1}}, followers: map[ReplicaID]*follower{}}
		r.host.loop.ticks = 1
		for i, lag := range test.followers {
			r.seen.Voters = append(r.seen.Voters, uint64(i+2))
			if f := r.follower(ReplicaID(i + 2)); lag != silent {
				f.report = report{lagTicks: uint64(lag), until: 1}
			}
		}
		if got := r.successorsLag(); got != test.want {
			t.Errorf("with followers that lag by %v, the leader goes by %d", test.followers, got)
		}
	}
}
