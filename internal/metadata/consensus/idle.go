package consensus

import (
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/tracker"

	"github.com/tidewater-imaging/varve/internal/metadata/consensus/quorum"
	"github.com/tidewater-imaging/varve/proto/consensuspb"
)

// An idle replica is not ticked, so it sends nothing and starts no election. Only time depends on this;
// safety is Raft's alone.
//
// A leader that has been quiet for a while marks its heartbeats as idle. A follower that gets one goes idle
// and says so. The leader follows once a majority has, and every other member is absent. It wakes when an
// absent one is heard of again.
//
// A follower that wakes for any reason but its leader nudges the other members. A living leader then
// sends heartbeats, so no election follows; and if it is dead, all the followers' clocks run together.
const (
	// lullTicks is long enough that a group with a few commits a second does not doze between them.
	lullTicks = 6
	// absentTicks of silence show that a follower is gone, when its link does not.
	absentTicks = 2 * electionTicks
	// nudgeTicks without a word from a leader suggest that a nudge was lost.
	nudgeTicks = electionTicks / 2
)

type idleness struct {
	idle          bool
	ticked        bool // it is in loop.awake
	quietTicks    int  // on a leader: for how long there has been nothing to do
	silentTicks   int  // on the others: for how long no leader has been heard
	eagerTicks    int  // for how much longer to campaign without waiting for a time-out
	turn          succession
	leavingTicks  int    // on a follower: for how long its leader has been too late
	handOverTicks int    // on a leader: for how long it has tried to hand over
	tickCommit    uint64 // the commit index a tick ago, which a follower must hold to count as caught up
}

// follower is what a leader knows of another member, beyond what Raft does.
type follower struct {
	// unheardAfter is where the log began when the leader first found that it had not heard from this one, or 0.
	unheardAfter uint64
	silentTicks  int
	idle         bool    // it has agreed, in the present lull
	bulkThrough  uint64  // the last entry that was sent on the lane for bulk
	leastBehind  *uint64 // as a learner, in entries, since its last snapshot
	lap          lap
	snapshot     outgoingSnapshot
	report       report
	absentAt     uint64 // the last tick at which it was

	// The last large append: the index that it followed, and the tick until which it may be on its way.
	largeAfter, largeUntil uint64
	// The last entry that was sent, and the heartbeats that it has answered since.
	sentThrough, heartbeatsSince uint64
	toldCommit                   uint64 // by the last append
}

func (r *replica) follower(id ReplicaID) *follower {
	f := r.followers[id]
	if f == nil {
		f = &follower{}
		r.followers[id] = f
	}
	return f
}

func (r *replica) forget(id ReplicaID) {
	if f := r.followers[id]; f != nil {
		f.snapshot.stop()
		delete(r.followers, id)
	}
}

// Suspect says that a node may be dead, so the idle groups that depend on it wake up. It never blocks.
func (h *Host) Suspect(node uint32) {
	in := &h.inbox
	in.mu.Lock()
	if in.suspects == nil {
		in.suspects = map[uint32]struct{}{}
	}
	in.suspects[node] = struct{}{}
	in.mu.Unlock()
	signal(in.wake)
}

func (l *loop) suspect(nodes map[uint32]struct{}) {
	if len(nodes) == 0 {
		return
	}
	gone := func(id ReplicaID) bool {
		_, named := nodes[id.Peer().Node]
		return named || l.peer(id.Peer()).suspect
	}
	for _, r := range l.host.allReplicas() {
		if !r.idle || r.leader == 0 {
			continue
		}
		if r.leads() && !r.isMajority(func(id ReplicaID) bool { return !gone(id) }) || !r.leads() && gone(r.leader) {
			r.do(r.rouse)
		}
	}
}

// isMajority reports whether this replica and the other voters that pass the test are a majority.
func (r *replica) isMajority(test func(ReplicaID) bool) bool {
	passes := func(id uint64) bool { return ReplicaID(id) == r.id || test(ReplicaID(id)) }
	count, votes := 0, 0
	for _, id := range r.seen.Voters {
		if id == r.seen.Outgoing {
			continue
		}
		votes++
		if passes(id) && (id != r.seen.Incoming || passes(r.seen.Outgoing)) {
			count++
		}
	}
	return quorum.IsMajority(count, votes)
}

// begin is a replica's first step on the loop. Its nudge tells an idle leader that it is back, and a
// founder that campaigns that there is one more to ask.
func (r *replica) begin() {
	r.recoverIfOvertaken()
	r.wake()
	r.nudge()
	if r.inRecovery() {
		r.review()
		return
	}
	r.campaignIfEager()
}

func (r *replica) campaignIfEager() {
	if r.eagerTicks > 0 && !r.belowFloor() && (r.role == raft.StateFollower || r.role == raft.StatePreCandidate) {
		if s := r.raft.BasicStatus(); s.Lead == 0 && s.RaftState == r.role && (s.GetTerm() == seedTerm || len(r.seen.Voters) == 1) {
			_ = r.raft.Campaign() // It cannot fail.
		}
	}
}

func (r *replica) wake() {
	if r.idle {
		r.idle, r.quietTicks, r.silentTicks = false, 0, 0
	}
	if !r.ticked {
		r.ticked, r.host.loop.awake[r] = true, struct{}{}
	}
}

// rouse wakes the replica for a reason that its leader does not know of.
func (r *replica) rouse() {
	if r.idle {
		r.wake()
		if !r.leads() {
			r.nudge()
		}
	}
}

func (r *replica) nudge() {
	for _, id := range r.seen.Voters {
		if id != uint64(r.id) {
			r.host.loop.enqueue(&consensuspb.Message{Group: r.group, From: uint64(r.id), To: id, Nudge: true}, nil)
		}
	}
}

func (r *replica) sleep() {
	r.idle, r.ticked = true, false
	delete(r.host.loop.awake, r)
}

func (r *replica) busy() bool {
	return len(r.waiting)+len(r.proposed)+len(r.checks.held) > 0 || r.reads.pending()
}

func (r *replica) tick(now time.Time) {
	r.tickLag()
	r.expireProposed(now)
	r.tickChecks(now)
	r.reads.expire(now)
	r.tickOutage()
	r.tickStanding()
	if r.barred.Load() {
		return
	}
	r.tickBacking()
	if r.leads() {
		r.allowForSlowLogs(now)
		r.tickLeader()
	} else {
		r.tickFollower()
	}
	if !r.idle && (r.leads() || r.electionClockRuns()) {
		if !r.awaitsItsTurn() {
			r.raft.Tick()
		}
		r.tickSuccession()
		r.tickLateLeader()
	}
}

func (r *replica) tickFollower() {
	r.campaignIfEager()
	r.eagerTicks = max(r.eagerTicks-1, 0)
	r.silentTicks++
	if r.leader != 0 {
		r.doubtIfSilent(r.leader, r.silentTicks)
	}
	if r.silentTicks == electionTicks && r.leader != 0 {
		r.host.Suspect(r.leader.Peer().Node) // Its idle groups would else elect only once a request had waited for it in vain.
	}
	member := slices.Contains(r.seen.Voters, uint64(r.id)) || slices.Contains(r.seen.Learners, uint64(r.id))
	switch {
	case !member && r.silentTicks > absentTicks && !r.busy():
		r.sleep() // It is empty or removed, so there is nothing that it could do.
	case member && r.silentTicks%nudgeTicks == 0:
		r.nudge()
	}
}

// lulling reports whether the leader's heartbeats should invite the followers to go idle.
func (r *replica) lulling() bool { return r.leads() && r.quietTicks >= lullTicks }

func (r *replica) tickLeader() {
	r.tickTrail()
	r.handOverIfSick()
	r.holdBack = holdBackFor(r.successorsLag())
	s := r.survey()
	r.wanted.Store(s.wanted)
	r.tickCommit, r.unaided = r.commit, !s.aided
	if !slices.Equal(s.caughtUp, r.caughtUp) {
		r.caughtUp = slices.Clone(s.caughtUp)
	}
	r.handOverIfDeaf()
	r.hurryHandOver()
	r.inStep, r.graceTicks = s.inStep, max(r.graceTicks-1, 0)
	if !s.outOfStep {
		r.graceTicks = 0
	}
	if s.catchingUp || r.busy() || r.outage.ticks > 0 || r.seen.Index < r.last || r.raft.BasicStatus().LeadTransferee != 0 {
		r.quietTicks = 0
		return
	}
	r.quietTicks++
	if r.quietTicks == lullTicks {
		for _, f := range r.followers {
			f.idle = false
		}
	}
	if !r.lulling() || s.restless || !r.isMajority(func(id ReplicaID) bool { return r.follower(id).idle }) {
		return
	}
	for _, id := range s.absent {
		r.host.loop.peer(id.Peer()).await(r)
	}
	r.sleep()
}

// survey is how the followers stand at one tick.
type survey struct {
	caughtUp, absent []ReplicaID
	inStep           []ReplicaID
	outOfStep        bool   // one that is there is not in step
	catchingUp       bool   // one that is there lacks something
	aided            bool   // a voter has the commits, and will soon have applied them
	restless         bool   // one that is there has not agreed to go idle
	wanted           uint64 // the lowest index after which one of those needs entries, or 0
}

// want takes 0 for nothing.
func (s *survey) want(after uint64) {
	if after != 0 && (s.wanted == 0 || after < s.wanted) {
		s.wanted = after
	}
}

func (r *replica) survey() (s survey) {
	first, _ := r.entries.FirstIndex()
	r.raft.WithProgress(func(number uint64, _ raft.ProgressType, p tracker.Progress) {
		id := ReplicaID(number)
		if id == r.id {
			s.caughtUp, s.inStep = append(s.caughtUp, id), append(s.inStep, id)
			return
		}
		f := r.follower(id)
		f.silentTicks++
		r.doubtIfSilent(id, f.silentTicks)
		r.noteIntake(f, p)
		s.want(r.missedAfter(f, p, first))
		streaming := f.snapshot.cancel != nil
		if r.isAbsent(id, f) {
			s.absent, f.absentAt, f.snapshot.pace = append(s.absent, id), r.host.loop.ticks, pace{}
			f.lap = lap{} // Its last lap says nothing of what it will have missed.
			return
		}
		s.restless = s.restless || !f.idle
		r.stretchFor(f, p)
		f.snapshot.pace.watch(r.host.loop.ticks, p.Match, streaming)
		lapped := f.lap.tick(p.Match, r.commit)
		if p.State == tracker.StateReplicate && (p.Match >= r.tickCommit || lapped) {
			f.snapshot.pace = pace{}
			s.inStep = append(s.inStep, id)
		} else {
			s.outOfStep = true
		}
		if p.State == tracker.StateReplicate && (p.Match >= r.tickCommit || p.IsLearner && lapped) {
			s.caughtUp = append(s.caughtUp, id)
			s.aided = s.aided || !p.IsLearner && f.report.lagTicks <= uint64(toleratedLag/r.host.config.Tick)
		}
		if p.State != tracker.StateReplicate || p.Match < r.last {
			s.catchingUp = true
			if has := max(p.Match, p.PendingSnapshot); has+1 >= first {
				s.want(has)
			}
		}
	})
	return s
}

func (r *replica) isAbsent(id ReplicaID, f *follower) bool {
	suspect := f.silentTicks > 2*heartbeatTicks && r.host.loop.peer(id.Peer()).suspect
	return f.snapshot.cancel == nil && (suspect || f.silentTicks > absentTicks)
}

// lap times how long a follower takes to get what was committed when the lap began. Under load, one whose syncs take
// longer than a tick never holds the commits of a tick ago. As a learner it would leave its group short of a voter for good.
type lap struct {
	goal  uint64
	ticks int
	quick bool
}

// tick reports whether the last lap, and this one so far, took less than an election does.
func (l *lap) tick(match, commit uint64) bool {
	l.ticks++
	if match >= l.goal {
		*l = lap{goal: commit, quick: l.goal > 0 && l.ticks <= electionTicks}
	}
	return l.quick && l.ticks <= electionTicks
}
