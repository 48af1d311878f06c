package consensus

import (
	"slices"
	"sort"
	"sync/atomic"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/tidewater-imaging/varve/internal/base/errs"
	"github.com/tidewater-imaging/varve/internal/base/stages"
)

const (
	// answerWait is how long a proposal waits, give or take a tick.
	answerWait = 2500 * time.Millisecond
	// slowWait is added for a fresh read, which waits for all that entered the log before the leader began to refuse (lag.go).
	slowWait = 4 * time.Second
	// loggedWait is added for a command that is in the log, while its leader leads, and outlasts its sender's search. It may have to wait out one sync
	// and then its own, and if it were given up and sent again it would take as long again.
	loggedWait = 8 * time.Second
	// successorTicks is how long a proposal outlives its leader's term, in case the next leader commits it.
	successorTicks = 6

	// One group may take half of the host's limits.
	maxRequestsInFlight = 32 << 10
	// maxUnapplied stops a leader whose entries outlive their proposals, as they do when its apply is stuck.
	maxUnapplied = maxRequestsInFlight

	// A leader whose applier is behind keeps about this much in its log, which is 15 to 25 ms of small commits, and at least so many entries.
	aheadBytes, aheadEntries = 256 << 10, 8
	// A proposal that has waited this long for its turn goes ahead.
	longestHold = time.Second
)

// load counts the proposals and reads that have not been answered.
type load struct {
	requests, bytes atomic.Int64
}

// add reports whether there was room before this request, so the largest command is never starved.
func (l *load) add(bytes, maxRequests, maxBytes int64) bool {
	requests, before := l.requests.Add(1), l.bytes.Add(bytes)-bytes
	return requests <= maxRequests && (bytes == 0 || before < maxBytes)
}

func (l *load) remove(bytes int64) {
	l.requests.Add(-1)
	l.bytes.Add(-bytes)
}

func (r *replica) admit(bytes int) error {
	maxBytes := r.host.config.MaxLogBytes / 4
	hostHasRoom := r.host.inFlight.add(int64(bytes), maxRequestsInFlight, maxBytes)
	groupHasRoom := r.inFlight.add(int64(bytes), maxRequestsInFlight/2, maxBytes/2)
	if hostHasRoom && groupHasRoom {
		return nil
	}
	r.release(bytes)
	return errs.New(errs.Overloaded, "too many requests are in flight")
}

func (r *replica) release(bytes int) {
	r.host.inFlight.remove(int64(bytes))
	r.inFlight.remove(int64(bytes))
}

type proposal struct {
	replica     *replica
	kind        raftpb.EntryType
	data        []byte
	done        func(result any, err error)
	deadline    time.Time
	grace       time.Duration // added to the deadline once it has an entry
	term, index uint64        // of its entry, once it has one
	loggedAt    time.Time     // likewise
	inMajority  bool          // a majority is known to have synced that
	result      any           // once that is applied
	checked     bool
	sender      senders // if it is a gateway's batch
	watch       stages.Watch
	verdicts
}

func (p *proposal) finish(result any, err error) {
	p.replica.release(len(p.data))
	if err == nil {
		p.watch.End(stages.LogCheck, time.Now())
	}
	p.done(result, err)
}

// Propose offers a command to the group's log. The command must not be changed until done is called, which
// happens exactly once, maybe before Propose returns, and within about 11 seconds, or twice that if the logs are slow. done must not block.
//
// With errs.Unknown the command may yet commit. With any other error (*NotLeader, ErrNoGroup, errs.Overloaded,
// errs.Full, errs.Unavailable, errs.Invalid) it never will. Commands from one goroutine enter the log in order.
func (h *Host) Propose(group uint64, command []byte, done func(result any, err error)) {
	h.propose(group, &proposal{data: command, done: done})
}

func (h *Host) propose(group uint64, p *proposal) {
	if len(p.data) == 0 || len(p.data) > MaxCommandBytes {
		p.done(nil, errs.New(errs.Invalid, "a command must have 1 to %d bytes, not %d", MaxCommandBytes, len(p.data)))
		return
	}
	p.kind, p.grace = raftpb.EntryNormal, loggedWait
	h.submit(group, p)
}

func (h *Host) submit(group uint64, p *proposal) {
	r, err := h.running(group)
	if err == nil {
		err = r.admit(len(p.data))
	}
	if err != nil {
		p.done(nil, err)
		return
	}
	now := time.Now()
	p.replica, p.deadline = r, now.Add(answerWait)
	if p.checked {
		p.watch = h.config.Stages.Begin(stages.LogQueue, now)
	}
	if !h.inbox.postOnBeat(p, p.sender, now, h.beatLoad()) {
		p.finish(nil, h.stopped())
	}
}

func (p *proposal) run() {
	r := p.replica
	if err := r.stopped(); err != nil {
		p.finish(nil, err)
		return
	}
	r.waiting = append(r.waiting, p)
	r.do(r.rouse)
}

// propose puts the proposals whose turn has come into the log as one message, which is what makes them share an append.
func (r *replica) propose() {
	if len(r.waiting) == 0 {
		return
	}
	if err := r.mayPropose(); err != nil {
		r.refuseWaiting(err)
		return
	}
	r.refuseIfFollowersAreFull()
	r.refuseExcess()
	r.refuseBeyondPace()
	due := r.waiting[:min(r.countDue(), r.countNotHeldBack())]
	if len(due) == 0 {
		return
	}
	now := time.Now()
	for i, p := range due {
		p.watch.End(stages.LogQueue, now)
		p.loggedAt = now
		p.term, p.index, p.deadline = r.term, r.last+1+uint64(i), p.deadline.Add(p.grace)
	}
	if err := r.stepSending(r.proposalOf(due)); err != nil {
		r.refuseWaiting(&NotLeader{Leader: ReplicaID(r.raft.BasicStatus().LeadTransferee)})
		return
	}
	// Proposals of an earlier term at these indexes are not in this leader's log. Another leader could still
	// commit them, so all that can be said is that their fate is unknown.
	for n := len(r.proposed); n > 0 && r.proposed[n-1].index > r.last; n-- {
		r.proposed[n-1].finish(nil, errs.New(errs.Unknown, "the leader changed while the command was proposed"))
		r.proposed = r.proposed[:n-1]
	}
	r.spendPace(due)
	r.host.loop.catchUp.outpace(due)
	r.proposed = append(r.proposed, due...)
	r.waiting, r.quietTicks = slices.Delete(r.waiting, 0, len(due)), 0
}

// countDue returns how many of the proposals that wait should enter the log now. A fresh read waits for all that is committed, so a queue
// for the applier had better stand outside the log, where reads go past it (journal 91). Only time depends on this.
func (r *replica) countDue() (n int) {
	if r.commit <= r.seen.Index {
		return len(r.waiting)
	}
	bytes := 0
	for _, p := range r.proposed {
		bytes += len(p.data)
	}
	for overdue := time.Now().Add(answerWait - longestHold); n < len(r.waiting); n++ {
		p := r.waiting[n]
		if bytes >= aheadBytes && len(r.proposed)+n >= aheadEntries && p.deadline.After(overdue) {
			break
		}
		bytes += len(p.data)
	}
	return n
}

func (r *replica) mayPropose() error {
	if !r.leads() {
		return r.notLeader()
	}
	// Callers had better be refused than left in doubt.
	if r.inOutage() && r.backing.LacksNotaries() {
		return errs.New(errs.Unavailable, "too few of the voters and notaries of group %x answer", r.group)
	}
	if r.last-r.seen.Index > maxUnapplied || r.lagsTooFar() {
		return errs.New(errs.Overloaded, "the group is far behind its log")
	}
	return r.host.room()
}

func (r *replica) refuseWaiting(err error) {
	waiting := r.waiting
	r.waiting = nil
	for _, p := range waiting {
		p.finish(nil, err)
	}
}

// settle answers the proposals whose fate the applied entries decide. An index alone proves nothing,
// since another leader may have put its own entry there.
func (r *replica) settle(entries []*raftpb.Entry, results []any) {
	first, last := entries[0].GetIndex(), entries[len(entries)-1]
	r.endStage(stages.LogApply, last.GetIndex())
	for len(r.proposed) > 0 {
		p := r.proposed[0]
		// Terms never fall along a log, so a later term at an earlier index rules the entry out too.
		if p.index > last.GetIndex() && p.term >= last.GetTerm() {
			return
		}
		r.proposed = dropFirst(r.proposed)
		if p.index <= last.GetIndex() && entries[p.index-first].GetTerm() == p.term {
			p.result = results[p.index-first]
			r.answerOrHold(p)
		} else {
			p.finish(nil, r.notLeader())
		}
	}
}

// proposedAfter returns the place of the first proposal beyond an entry.
func (r *replica) proposedAfter(index uint64) int {
	return sort.Search(len(r.proposed), func(i int) bool { return r.proposed[i].index > index })
}

// endStage times the proposals up to an entry. It stops at the first that an earlier call has reached, since the queue can be long.
func (r *replica) endStage(stage stages.Stage, index uint64) {
	after := r.proposedAfter(index)
	if after == 0 || r.proposed[after-1].watch.HasEnded(stage) {
		return
	}
	now := time.Now()
	for _, p := range slices.Backward(r.proposed[:after]) {
		if p.watch.HasEnded(stage) {
			return
		}
		p.watch.End(stage, now)
	}
}

// dropFirst keeps the room of a queue that becomes empty, as most do in each beat.
func dropFirst[T any](queue []T) []T {
	clear(queue[:1])
	if len(queue) == 1 {
		return queue[:0]
	}
	return queue[1:]
}

func (r *replica) hurryProposed() {
	soon := time.Now().Add(successorTicks * r.host.config.Tick)
	for _, p := range r.proposed {
		if p.deadline.After(soon) {
			p.deadline = soon
		}
	}
}

// allowForSlowLogs gives the notaries of an entry as long as if the voters had synced it at once. Where most disks are slow it needs
// two syncs at each. But an entry that lacks a majority, or only notaries, is given up no later for that.
func (r *replica) allowForSlowLogs(now time.Time) {
	if len(r.proposed) == 0 || !r.backing.HasNotaries() {
		return
	}
	for _, p := range slices.Backward(r.proposed[:r.proposedAfter(r.backing.OfMajority().Index)]) {
		if p.inMajority || p.term != r.term {
			return
		}
		p.inMajority, p.deadline = true, p.deadline.Add(now.Sub(p.loggedAt))
	}
}

func (r *replica) expireProposed(now time.Time) {
	for len(r.proposed) > 0 && now.After(r.proposed[0].deadline) {
		p := r.proposed[0]
		r.proposed[0], r.proposed = nil, r.proposed[1:]
		p.finish(nil, errs.New(errs.Unknown, "the command was proposed, but was not seen to commit in time"))
	}
}
