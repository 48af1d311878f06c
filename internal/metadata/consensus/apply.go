package consensus

import (
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/tidewater-imaging/varve/internal/metadata/consensus/backing"
	"github.com/tidewater-imaging/varve/internal/metadata/tables"
	"github.com/tidewater-imaging/varve/proto/consensuspb"
)

// appliedKey names the row that commits with every batch.
const appliedKey = "\x00applied"

// AppliedIn returns the last entry of the last batch in a replica's rows, and whether it was then its group's only voter.
func AppliedIn(rows *tables.Reader) (index uint64, onlyVoter bool) {
	applied := &consensuspb.Applied{}
	rows.Get([]byte(appliedKey), applied)
	return applied.Index, len(applied.Voters) == 1 && applied.Voters[0] == applied.Replica
}

// maxWrittenBytes ends a batch. The entries' own size bounds nothing, since a copy of a hundred bytes can write megabytes.
const maxWrittenBytes = 8 << 20

// appliers is the queue of a pool of goroutines that take turns at the replicas with committed entries.
// Raft hands out only entries that this node has synced, so the tables are never ahead of the log.
type appliers struct {
	mu    sync.Mutex
	ready sync.Cond
	queue []*replica // each at most once, and not while it is being applied
	// aheadQueue has those with entries that are not committed yet, which wait for all others.
	aheadQueue []*replica
	closed     bool
	// added counts the replicas that this turn of the loop has queued.
	added, working int
	// hasSums says that the loop has not been woken for some sums of entries that were applied ahead.
	workingAhead int
	hasSums      bool
	// reminder runs while the loop has not been woken for some outcome.
	reminder *time.Timer
	unheard  atomic.Bool
}

// applyWork is what a replica has for the appliers. It is under appliers.mu.
type applyWork struct {
	toApply []*raftpb.Message
	// upcoming are the log's last entries, which may not be committed yet. tellsAhead says that their sums go to a leader.
	upcoming               []*raftpb.Entry
	wantsAhead, tellsAhead bool
	// taken says that an applier has the replica. No other gets it meanwhile.
	queued, queuedAhead, taken bool
}

func (a *appliers) add(r *replica, request *raftpb.Message) {
	a.mu.Lock()
	defer a.mu.Unlock()
	r.toApply = append(r.toApply, request)
	a.schedule(r)
}

// schedule needs the lock.
func (a *appliers) schedule(r *replica) {
	switch {
	case r.taken || r.queued:
	case len(r.toApply) > 0:
		r.queued, a.queue, a.added = true, append(a.queue, r), a.added+1
	case r.wantsAhead && !r.queuedAhead:
		r.queuedAhead, a.aheadQueue, a.added = true, append(a.aheadQueue, r), a.added+1
	}
}

// wake ends each turn of the loop. One applier takes a few small batches sooner than several could be woken,
// and a backlog that outlasts turns gets one more with each.
func (a *appliers) wake() {
	const batchesPerApplier, mostAtOnce = 12, 3
	a.mu.Lock()
	defer a.mu.Unlock()
	for range min(len(a.queue)+len(a.aheadQueue), 1+a.added/batchesPerApplier, mostAtOnce) {
		a.ready.Signal()
	}
	a.added = 0
}

// endBatch reports whether any replica still waits. The loop hears of a beat's results together, so that they are answered together.
func (a *appliers) endBatch(loop chan struct{}) (waiting bool) {
	const maxUnheard = 4 * time.Millisecond
	a.mu.Lock()
	defer a.mu.Unlock()
	a.working--
	switch {
	case a.working+len(a.queue) == 0:
		signal(loop)
		if a.unheard.Swap(false) {
			a.reminder.Stop()
		}
	case !a.unheard.Swap(true):
		a.reminder = time.AfterFunc(maxUnheard, func() { a.unheard.Store(false); signal(loop) })
	}
	return len(a.queue)+len(a.aheadQueue) > 0
}

// endAhead is endBatch for entries that were applied ahead.
func (a *appliers) endAhead(loop chan struct{}, hasSums bool) (waiting bool) {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.workingAhead--
	a.hasSums = a.hasSums || hasSums
	if a.hasSums && a.workingAhead+len(a.aheadQueue) == 0 {
		a.hasSums = false
		signal(loop)
	}
	return len(a.queue)+len(a.aheadQueue) > 0
}

// next gives back the replica that the caller had, if any, and waits for another. It returns no requests for one that is to go ahead,
// and no replica at the end.
func (a *appliers) next(previous *replica, spare []*raftpb.Message) (r *replica, requests []*raftpb.Message) {
	a.mu.Lock()
	defer a.mu.Unlock()
	if previous != nil {
		previous.taken = false
		a.schedule(previous)
	}
	for spare = slices.Delete(spare, 0, len(spare)); !a.closed; {
		switch {
		case len(a.queue) > 0:
			r, a.working = a.queue[0], a.working+1
			a.queue = dropFirst(a.queue)
			r.queued, r.taken, r.wantsAhead = false, true, false
			requests, r.toApply = r.toApply, spare
			return r, requests
		case len(a.aheadQueue) > 0:
			r = a.aheadQueue[0]
			r.queuedAhead, a.aheadQueue = false, dropFirst(a.aheadQueue)
			if r.wantsAhead && !r.taken {
				r.taken, r.wantsAhead, a.workingAhead = true, false, a.workingAhead+1
				return r, spare
			}
		default:
			a.ready.Wait()
		}
	}
	return nil, nil
}

func (a *appliers) close() {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.closed = true
	a.ready.Broadcast()
}

func (h *Host) applyLoop() {
	const maxUnaided = time.Millisecond
	var unaided time.Duration
	for r, work := h.appliers.next(nil, nil); r != nil; r, work = h.appliers.next(r, work) {
		began := time.Now()
		var waiting bool
		if len(work) > 0 {
			r.apply(work)
			waiting = h.appliers.endBatch(h.inbox.wake)
		} else {
			waiting = h.appliers.endAhead(h.inbox.wake, r.applyAhead())
		}
		took := time.Since(began)
		h.unflushedWork.Add(int64(took))
		unaided += took
		if !waiting {
			unaided = 0
		} else if unaided > maxUnaided {
			unaided = 0
			h.appliers.ready.Signal()
		}
	}
}

// outcome is what one batch did.
type outcome struct {
	replica   *replica
	entries   []*raftpb.Entry
	results   []any             // one for each entry
	changes   []reconfiguration // those that took effect
	named     bool              // an entry has named notaries
	rows      *consensuspb.Applied
	responses []*raftpb.Message
	// rest has the entries that the batch had no room for, or is nil.
	rest *outcome

	roomForRows    consensuspb.Applied
	roomForResults [2]any
}

// run lets go of all but the rows, which live on as the replica's.
func (o *outcome) run() {
	o.replica.do(func() { o.replica.finishBatch(o) })
	o.entries, o.results, o.responses, o.roomForResults = nil, nil, nil, [2]any{}
}

// endAfter leaves all but the first n entries to another batch, and Raft's responses with them.
func (o *outcome) endAfter(n int) {
	o.rest = &outcome{entries: o.entries[n:], responses: o.responses}
	o.entries, o.results, o.responses = o.entries[:n], o.results[:n], nil
	o.rows.Index, o.rows.Term = o.entries[n-1].GetIndex(), o.entries[n-1].GetTerm()
}

func (r *replica) apply(work []*raftpb.Message) {
	r.applying.Lock()
	defer r.applying.Unlock()
	o := &outcome{entries: slices.Clip(work[0].GetEntries()), responses: slices.Clip(work[0].GetResponses())}
	for _, m := range work[1:] {
		o.entries = append(o.entries, m.GetEntries()...)
		o.responses = append(o.responses, m.GetResponses()...)
	}
	if n := afterCheckpoint(o.entries); n > 0 && n < len(o.entries) {
		r.run(&outcome{entries: o.entries[:n]})
		o.entries = o.entries[n:]
	}
	r.run(o)
	r.resumeAhead()
}

// run applies entries in as many batches as their writes need.
func (r *replica) run(o *outcome) {
	for o != nil {
		o = r.runBatch(o)
		if o != nil {
			signal(r.host.inbox.wake)
		}
	}
}

// runBatch applies one batch, tells the loop, and returns what is left.
func (r *replica) runBatch(o *outcome) (rest *outcome) {
	if r.machine == nil || r.stopped() != nil {
		return nil
	}
	if err := recovered(func() error { return r.applyBatch(o) }); err != nil {
		r.failApplying(err)
		return nil
	}
	r.rows = o.rows
	if kind := o.entries[len(o.entries)-1].GetType(); isCheckpoint(kind) {
		r.checkpoint(o.rows, kind == entryRoutineCheckpoint)
	}
	r.applied.Store(o.rows.Index)
	r.reachMarks(o.rows.Index)
	r.entries.Release(o.rows.Index)
	rest, o.rest, o.replica = o.rest, nil, r
	r.host.inbox.add(o)
	return rest
}

func (r *replica) failApplying(err error) {
	r.machine = nil
	r.host.inbox.post(func() { r.stop(r.refusal(err)) })
}

func (r *replica) applyCommand(batch *tables.Batch, e *raftpb.Entry) (result any) {
	began := time.Now()
	result = r.machine.Apply(batch, e.GetIndex(), e.GetData())
	took := time.Since(began)
	r.headway.note(e.GetIndex(), took)
	r.host.applied.note(took)
	return result
}

func (r *replica) applyBatch(o *outcome) error {
	if err := r.dropAheadIfReplaced(o.entries); err != nil {
		return err
	}
	batch := r.host.db.Batch(r.group)
	defer batch.Close()
	if r.tally != nil {
		batch.ExpectChanges()
	}
	last := o.entries[len(o.entries)-1]
	o.rows = &o.roomForRows
	*o.rows = consensuspb.Applied{
		Replica: uint64(r.id), Index: last.GetIndex(), Term: last.GetTerm(), Voters: r.rows.Voters, Learners: r.rows.Learners,
	}
	o.rows.Departed, o.rows.Notaries = r.rows.Departed, r.rows.Notaries
	o.rows.Incoming, o.rows.Outgoing = r.rows.Incoming, r.rows.Outgoing
	o.results = append(o.roomForResults[:0], make([]any, len(o.entries))...)
	for i, e := range o.entries {
		if err := batch.Err(); err != nil {
			return err
		}
		switch kind := e.GetType(); {
		case i < len(r.ahead.entries):
			batch.Redo(r.ahead.entries[i].writes)
			o.results[i] = r.ahead.entries[i].result
		case kind == backing.EntryNaming:
			notaries, err := backing.ReadNaming(e.GetData())
			o.rows.Notaries, o.named = notaries, true
			batch.Fail(err)
		case kind != raftpb.EntryNormal && !isCheckpoint(kind):
			result, err := o.changeMembers(e)
			o.results[i] = result
			batch.Fail(err)
		case len(e.GetData()) > 0:
			o.results[i] = r.applyCommand(batch, e)
		}
		if i+1 < len(o.entries) && (batch.Bytes() >= maxWrittenBytes || r.marks.wantRowsAt(e.GetIndex())) {
			o.endAfter(i + 1)
			break
		}
	}
	// Each entry that was applied ahead has had a Finish of its own.
	wereAhead := min(len(r.ahead.entries), len(o.entries))
	finishes := wereAhead
	if wereAhead < len(o.entries) {
		r.machine.Finish(batch)
		finishes++
	}
	r.tallyBatch(batch, o.rows.Index)
	batch.Put([]byte(appliedKey), o.rows)
	if err := batch.Commit(); err != nil {
		return err
	}
	r.releaseAhead(wereAhead)
	for range finishes {
		r.machine.Applied()
	}
	return nil
}

// finishBatch is the loop's part in applying.
func (r *replica) finishBatch(o *outcome) {
	term := r.seen.Term
	r.seen = o.rows
	r.lag.applied(o.rows.Index)
	r.applies.end(r.host.loop.ticks, len(o.responses)) // Each of Raft's requests has one response.
	for _, change := range o.changes {
		r.reconfigure(change)
		if change.GetType() == raftpb.ConfChangeAddNode && ReplicaID(change.GetNodeId()) != r.id {
			r.backing.Promote(ReplicaID(change.GetNodeId()))
		}
		if change.GetType() == raftpb.ConfChangeRemoveNode {
			r.forget(ReplicaID(change.GetNodeId()))
			r.backing.Void(ReplicaID(change.GetNodeId()))
			r.compareIfDisputed()
		}
	}
	if len(o.changes) > 0 || o.named {
		r.publishMembers()
		r.askForEchoes() // A round that is out may need the new voter's.
	}
	if r.leads() && (len(o.changes) > 0 || o.named || r.seen.Term != term) {
		r.host.config.Directory.Leads(r.group)
	}
	r.deliver(o.responses)
	if len(o.responses) > 0 {
		r.settled.Store(o.rows.Index)
	}
	r.noteSums(o)
	r.settle(o.entries, o.results)
	r.weighEarly()
	r.reads.release(o.rows.Index)
}
