package consensus

import (
	"math"
	"slices"
	"sync/atomic"
	"time"

	"github.com/tidewater-imaging/varve/internal/metadata/consensus/quorum"
)

// maxUnflushedWork bounds how long a start after a crash takes to apply the log again. Bytes are no
// measure of that: a short entry may walk thousands of rows, and write none.
const maxUnflushedWork = 2 * time.Second

// A command commits once followers have logged it, so only its leader's applier paces the writers. Followers that apply more slowly
// would fall behind for as long as the load lasted, and when the leader was lost the group would answer nothing until one had caught up.
// So the leader then holds each command back, the longer the further they lag. It refuses none. Only time depends on this.
const (
	toleratedLag    = 2 * answerWait
	lagPerHoldBack  = 10
	longestHoldBack = longestHold / 2
)

// lag knows how long ago the oldest entry that has yet to be applied was committed. A replica can answer
// nothing fresh until it has applied that. Only time depends on this.
type lag struct {
	marks []commitMark // oldest first
}

// commitMark is the commit index as it was at a tick of the loop.
type commitMark struct {
	index, tick uint64
	at          time.Time
}

func (l *lag) committed(index, now uint64) {
	if n := len(l.marks); n == 0 || l.marks[n-1].index < index {
		l.marks = append(l.marks, commitMark{index, now, time.Now()})
	}
}

func (l *lag) applied(index uint64) {
	for len(l.marks) > 0 && l.marks[0].index <= index {
		l.marks = l.marks[1:]
	}
}

func (r *replica) markLag(commit uint64) {
	if commit > r.seen.Index {
		r.lag.committed(commit, r.host.loop.ticks)
	}
}

func (r *replica) tickLag() {
	r.markLag(r.commit)
	// A long apply counts against a replica so that a leader as slow may finish too. One that has had as long again is slower.
	if w := &r.applies; w.outstanding == 0 && r.host.loop.ticks-w.worstAt > w.worst {
		w.worst = 0
	}
}

// lagDeferral makes the one that lags least the first to stand, when all are sick. The others could answer nothing in that time anyway.
func (r *replica) lagDeferral() int { return int(min(r.lagTicks()/3, 3*deferTicks)) }

func (r *replica) lagTicks() uint64 {
	if len(r.lag.marks) == 0 {
		return 0
	}
	return r.host.loop.ticks - r.lag.marks[0].tick
}

// headway is how an applier is getting on, even within a batch. Only the applier writes it.
type headway struct {
	index atomic.Uint64
	cost  atomic.Int64 // the nanoseconds that recent entries have taken on average
}

func (h *headway) note(index uint64, took time.Duration) {
	const weight = 16
	cost := h.cost.Load()
	h.cost.Store(cost + (int64(took)-cost)/weight)
	h.index.Store(index)
}

// applyTimes adds up the logarithms of entries' nanoseconds, in units of 1/logScale.
type applyTimes struct{ entries, logs atomic.Uint64 }

const logScale = 1000

func (a *applyTimes) note(took time.Duration) {
	a.entries.Add(1)
	a.logs.Add(uint64(logScale * math.Log(float64(max(took, 1)))))
}

// Applied returns how many commands the replicas here have applied, and the sum of the logarithms of their nanoseconds.
func (h *Host) Applied() (entries uint64, sumOfLogs float64) {
	return h.applied.entries.Load(), float64(h.applied.logs.Load()) / logScale
}

// reportedLag is the age of a follower's backlog, or the time that it will take if that is more. By age alone a
// leader could pile up a minute of work before any of it was old. Both go by the clock, since a starved loop misses ticks.
func (r *replica) reportedLag() (ticks uint64) {
	reached := max(r.seen.Index, r.headway.index.Load())
	if r.commit <= reached {
		return 0
	}
	lag := time.Duration(min(r.commit-reached, maxUnapplied)) * time.Duration(r.headway.cost.Load())
	if i := slices.IndexFunc(r.lag.marks, func(m commitMark) bool { return m.index > reached }); i >= 0 {
		lag = max(lag, time.Since(r.lag.marks[i].at))
	}
	return uint64(lag / r.host.config.Tick)
}

// lagsTooFar says that with more entries, proposals and fresh reads would soon be given up on. Their callers would send
// them again, and the backlog would grow for as long as the load lasted.
func (r *replica) lagsTooFar() bool {
	return time.Duration(r.lagTicks())*r.host.config.Tick > answerWait
}

// successorsLag is the lag within which a majority is, or all voters that report if those are fewer. Any majority then has one of them.
func (r *replica) successorsLag() time.Duration {
	lags := append(make([]uint64, 0, 8), 0) // The leader's own is lagsTooFar's affair.
	for _, id := range r.seen.Voters {
		if f := r.followers[ReplicaID(id)]; f != nil && r.host.loop.ticks <= f.report.until {
			lags = append(lags, min(f.report.lagTicks, math.MaxInt32))
		}
	}
	slices.Sort(lags)
	return time.Duration(lags[min(quorum.Majority(len(r.seen.Voters)), len(lags))-1]) * r.host.config.Tick
}

func holdBackFor(lag time.Duration) time.Duration {
	return min(max(lag-toleratedLag, 0)/lagPerHoldBack, longestHoldBack)
}

// countNotHeldBack returns how many of the proposals that wait have done so for long enough.
func (r *replica) countNotHeldBack() int {
	if r.holdBack == 0 {
		return len(r.waiting)
	}
	young := time.Now().Add(answerWait - r.holdBack)
	if n := slices.IndexFunc(r.waiting, func(p *proposal) bool { return p.pacedBytes() > 0 && p.deadline.After(young) }); n >= 0 {
		return n
	}
	return len(r.waiting)
}

// flushIfWorked is the reclaimer's. It counts from before the flush, which holds all that was applied by then.
func (h *Host) flushIfWorked() error {
	if time.Duration(h.unflushedWork.Load()) < maxUnflushedWork || h.DiskFull() {
		return nil
	}
	h.unflushedWork.Store(0)
	return h.db.Flush(h.ctx)
}
