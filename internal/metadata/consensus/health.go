package consensus

import (
	"fmt"
	"math"
	"slices"
	"sync/atomic"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/tracker"

	"github.com/tidewater-imaging/varve/internal/base/errs"
	"github.com/tidewater-imaging/varve/internal/metadata/consensus/quorum"
	"github.com/tidewater-imaging/varve/internal/metadata/consensus/raftlog"
)

// Heartbeats need no disk, so Raft would let a replica whose disk is full or hung lead for ever. A replica's
// trouble is how long it has waited for room, an append or an apply, or how far it lags. Followers tell their leader of theirs,
// and it hands over only if they are much better off. Only time depends on this; safety is Raft's alone.
const (
	// sickTicks of trouble, two average election time-outs, make a replica sick.
	sickTicks = 3 * electionTicks
	// betterFactor tells a better disk from an equal one that happened to finish first.
	betterFactor = 3
	// memoryTicks is how long trouble counts against a follower after it has ended.
	memoryTicks = 20 * electionTicks
	// reportTicks is how long a leader believes what a follower said of its disk.
	reportTicks = 3 * heartbeatTicks
	// goneTicks of silence are as long as a command waits for its majority. One that restarts is back sooner.
	goneTicks = 20 * electionTicks
	// deferTicks is how long a sick replica leaves the election to others: two of their longest time-outs.
	deferTicks = 4 * electionTicks
	// maxUnappliedToLead entries are a fraction of a second of a hot namespace.
	maxUnappliedToLead = 256
	// maxTicksForVotes is two of the slowest syncs at which commits go on.
	maxTicksForVotes = 20 * electionTicks
)

type health struct {
	applies      wait
	lag          lag
	trail        trail
	nextHandOver uint64 // a tick of the loop
	// holdBack is how long a leader's commands wait for its followers' sake.
	holdBack time.Duration

	storedTerm, storedVote uint64       // the last that were given to the log
	unsyncedBallots        atomic.Int32 // appends under way that change them
	ticksForVotes          int          // left for the others to sync their votes in
}

// report is what a follower last said of its disk, and of its lag.
type report struct {
	troubleTicks, lagTicks, until uint64
	full                          bool
}

// wait measures, in ticks of the loop, how long work has been outstanding with no step of it ending.
type wait struct {
	outstanding    int
	since          uint64
	worst, worstAt uint64
}

func (w *wait) begin(now uint64) {
	w.outstanding++
	if w.outstanding == 1 {
		w.since = now
	}
}

func (w *wait) end(now uint64, count int) {
	if count > 0 {
		w.advance(now)
		w.outstanding -= count
	}
}

// advance notes that the work has come a step further.
func (w *wait) advance(now uint64) {
	if ticks := w.current(now); ticks >= w.recent(now) {
		w.worst, w.worstAt = ticks, now
	}
	w.since = now
}

func (w *wait) current(now uint64) uint64 {
	if w.outstanding == 0 {
		return 0
	}
	return now - w.since
}

func (w *wait) recent(now uint64) uint64 {
	if now-w.worstAt > memoryTicks {
		return w.current(now)
	}
	return max(w.worst, w.current(now))
}

// tickDisk watches the log for all groups at once, so that one which wakes on a sick disk knows it already.
func (l *loop) tickDisk() {
	if syncs := l.host.log.Syncs(); syncs != l.syncs {
		l.syncs = syncs
		l.appends.advance(l.ticks)
	}
	l.appends.end(l.ticks, int(l.host.appended.Swap(0)))
	if l.host.room() == nil {
		l.noRoom.end(l.ticks, l.noRoom.outstanding)
	} else if l.noRoom.outstanding == 0 {
		l.noRoom.begin(l.ticks)
	}
}

func (r *replica) trouble() uint64 {
	return max(r.diskTrouble(), r.applies.current(r.host.loop.ticks), r.lagTicks())
}

// diskTrouble keeps a replica from taking entries.
func (r *replica) diskTrouble() uint64 {
	l := &r.host.loop
	return max(l.noRoom.current(l.ticks), l.appends.current(l.ticks))
}

// Retire says that the node is about to stop. Its replicas go on voting, but report such trouble that no leader hands over to them.
func (h *Host) Retire() { h.retiring.Store(true) }

// recentTrouble is what a follower reports. One without room is no better than any leader, however briefly it has had none.
// Nor is one with much to apply, as after a restart: it could answer nothing until it had.
func (r *replica) recentTrouble() uint64 {
	l := &r.host.loop
	if l.noRoom.outstanding > 0 || r.host.retiring.Load() || r.commit > r.seen.Index+maxUnappliedToLead {
		return math.MaxUint64
	}
	return max(l.noRoom.recent(l.ticks), l.appends.recent(l.ticks), r.applies.recent(l.ticks), r.lagTicks())
}

// handOverIfSick needs a majority that is better off. With fewer, the successor could commit nothing either,
// and would answer "unknown" where this leader can answer "full". A leader that is only behind with applying counts
// towards that majority, since it still takes entries.
func (r *replica) handOverIfSick() {
	now, trailed := r.host.loop.ticks, r.host.loop.trailedTicks()
	trouble := max(r.trouble(), trailed)
	isSick := trouble >= sickTicks || trailed > 0
	if !isSick || now < r.nextHandOver {
		return
	}
	var best ReplicaID
	better, least := 0, uint64(math.MaxUint64)
	r.raft.WithProgress(func(number uint64, _ raft.ProgressType, p tracker.Progress) {
		f := r.followers[ReplicaID(number)]
		if f == nil || p.IsLearner || now > f.report.until || f.report.troubleTicks >= trouble/betterFactor {
			return
		}
		// Entries may wait for several of the leader's syncs in a row, which does not make it worse than a voter whose syncs are as slow.
		if f.report.troubleTicks >= electionTicks && r.applies.outstanding == 0 && f.report.troubleTicks >= r.diskTrouble()/betterFactor {
			return
		}
		// One that has just come back has not had the time to find how much it has to apply.
		if f.absentAt > 0 && now-f.absentAt < trouble/betterFactor+reportTicks {
			return
		}
		better++
		if p.State == tracker.StateReplicate && p.Match >= r.tickCommit && f.report.troubleTicks < least {
			best, least = ReplicaID(number), f.report.troubleTicks
		}
	})
	if r.diskTrouble() < trouble/betterFactor && r.host.loop.noRoom.outstanding == 0 {
		better++
	}
	// Those that it trails are such a majority by now, whatever trouble one of them has lately had.
	isMajority := quorum.IsMajority(better, len(r.seen.Voters)) || trailed > 0 && r.trail.ticks > 0
	if best == 0 || !isMajority {
		return
	}
	r.host.config.Log.Warn("a leader hands over, since its disk is full or slow, or it has much to apply", "group", fmt.Sprintf("%x", r.group), "to", best)
	r.nextHandOver = now + sickTicks // Raft refuses proposals while it tries.
	r.raft.TransferLeader(uint64(best))
}

// refuseIfFollowersAreFull refuses what no majority would take. Once in the log, it could only be answered "unknown".
// Followers without room still take empty entries.
func (r *replica) refuseIfFollowersAreFull() {
	if !r.followersAreFull() {
		return
	}
	r.waiting = slices.DeleteFunc(r.waiting, func(p *proposal) bool {
		refused := len(p.data) > 0
		if refused {
			p.finish(nil, errs.New(errs.Full, "too many of the replicas of group %x have full disks", r.group))
		}
		return refused
	})
}

// followersAreFull reports whether no majority has room, or none of those that are not gone.
func (r *replica) followersAreFull() bool {
	hasRoom := func(id ReplicaID) bool {
		f := r.followers[id]
		return f == nil || !f.report.full || r.host.loop.ticks > f.report.until
	}
	isThere := func(id ReplicaID) bool { return r.followers[id] == nil || r.followers[id].silentTicks < goneTicks }
	if r.isMajority(func(id ReplicaID) bool { return hasRoom(id) && isThere(id) }) {
		return false
	}
	return r.isMajority(isThere) || !r.isMajority(hasRoom)
}

// electionClockRuns reports whether this tick brings a replica that does not lead nearer to campaigning.
func (r *replica) electionClockRuns() bool {
	if r.waitsForVotes() || r.waitsForNote() || r.belowFloor() || r.unsyncedBallots.Load() > 0 || r.trouble() >= sickTicks && r.silentTicks < deferTicks+r.lagDeferral() {
		// Raft refuses its vote while it believes in a leader, and with its clock stopped it would go on believing.
		if r.leader != 0 && r.silentTicks >= electionTicks {
			_ = r.raft.ForgetLeader() // It cannot fail.
		}
		return false
	}
	return r.host.loop.ticks%(1<<r.doublings()) == 0
}

// waitsForVotes has a candidate wait twice as long as its own vote took to sync. The others' may be as slow, and have a sync
// ahead of them. To stand again meanwhile would cost all those syncs once more. Of those that have split the vote the best does not wait,
// so that it has the next term to itself. One that has voted for another allows for that one's note, which takes up to four syncs.
func (r *replica) waitsForVotes() bool {
	backs := r.storedTerm == r.term && r.storedVote != 0 && r.storedVote != uint64(r.id) && quorum.IsStrict(r.seen.Notaries)
	switch {
	case r.leader != 0 || r.term != r.offeredTerm && r.term != r.stoodTerm && !backs:
		r.ticksForVotes = 0
	case r.unsyncedBallots.Load() > 0 && backs:
		r.ticksForVotes = min(r.ticksForVotes+4, maxTicksForVotes)
	case r.unsyncedBallots.Load() > 0:
		r.ticksForVotes = min(r.ticksForVotes+2, maxTicksForVotes)
	case r.ticksForVotes > 0:
		r.ticksForVotes--
	}
	return r.ticksForVotes > 0 && (backs || r.term == r.offeredTerm || r.worseRivalTerm != r.term || r.betterRivalTerm == r.term)
}

// waitsForNote reports whether a candidate has its majority, and lacks only notaries that may be syncing. It then neither stands again
// nor helps another to, since that one's note would wait behind this.
func (r *replica) waitsForNote() bool {
	b := &r.backing
	hasMajority := r.role == raft.StateCandidate && b.Note() != nil
	return hasMajority && b.WaitedTicks() < maxTicksForVotes && quorum.IsStrict(r.seen.Notaries) && !b.LacksNotaries()
}

// beginBallot reports whether an append changes the term or the vote, and if so counts it as unsynced.
func (r *replica) beginBallot(a raftlog.Append) bool {
	if a.Term == 0 || a.Term == r.storedTerm && a.Vote == r.storedVote {
		return false
	}
	r.storedTerm, r.storedVote = a.Term, a.Vote
	r.unsyncedBallots.Add(1)
	return true
}
