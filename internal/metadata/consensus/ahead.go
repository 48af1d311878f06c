package consensus

import (
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/tidewater-imaging/varve/internal/metadata/tables"
)

// A commit would wait for the append, then for the notaries, then for the apply, and then for another replica's sum. But what an entry
// does follows from the log alone. So each replica applies it as soon as it has it, and a follower sends its sum at once:
//
//	leader     append ──────────▶ notes ──────────▶ commit, reply
//	             └▶ apply ahead          ▲
//	follower       append, apply ahead, sum
//
// The entry may yet be replaced. So its writes are only kept aside, where nothing reads, flushes, sends or hashes them, and its result is
// given to nobody. When Raft hands out that very entry as committed, they go into an ordinary batch. If it hands out another, all
// that is ahead is dropped, and the machine is opened anew from the rows. Raft's commit index is not touched. model/ahead.pml checks this.

const (
	// A replica that has more entries to apply is behind, and gains nothing by going ahead.
	maxUpcoming = 256
	// maxAheadBytes bounds the writes that are kept aside, since each step ahead copies them all.
	maxAheadBytes = 512 << 10
)

// AheadMachine is a Machine whose entries may be applied before they are committed, and which may then be dropped. So Apply and Finish
// must act on nothing but the batch and the machine's own memory. Finish may come several times before Applied does. Each call of
// Applied is for the oldest Finish that has had none, and must show nothing of what has been applied since.
type AheadMachine interface {
	Machine
	MayApplyAhead()
}

// aheadEntry is one that has been applied ahead.
type aheadEntry struct {
	index, term uint64
	result      any
	writes      tables.Writes
}

// ahead is under the replica's lock for applying.
type ahead struct {
	// entries follow the rows without a gap, and all have the term of the rows' last entry.
	entries []aheadEntry
	bytes   int
	// failedAt is an entry that could not be applied ahead. Only once it is committed does that stop the replica.
	failedAt uint64
}

// offerAhead takes the log's new entries, on the loop. A leader of level 2 would take a sum for one of whatever entry it commits.
func (r *replica) offerAhead(entries []*raftpb.Entry) {
	if r.mayApplyAhead && r.last-r.seen.Index <= maxUpcoming && r.last > r.commit && r.host.config.AtLevelThree() {
		r.host.appliers.addUpcoming(r, entries)
	}
}

// addUpcoming replaces those from the same index on, and any that are not just before them.
func (a *appliers) addUpcoming(r *replica, entries []*raftpb.Entry) {
	a.mu.Lock()
	defer a.mu.Unlock()
	if n := len(r.upcoming); n > 0 && r.upcoming[n-1].GetIndex()+1 != entries[0].GetIndex() {
		r.upcoming = slices.Delete(r.upcoming, 0, n)
	}
	r.upcoming, r.tellsAhead = append(r.upcoming, entries...), !r.leads()
	r.wantsAhead = true
	a.schedule(r)
}

// dropUpcoming needs the lock.
func (r *replica) dropUpcoming(through uint64) {
	done := 0
	for done < len(r.upcoming) && r.upcoming[done].GetIndex() <= through {
		done++
	}
	r.upcoming = slices.Delete(r.upcoming, 0, done)
}

// lastAhead returns the last entry that the machine has applied.
func (r *replica) lastAhead() (index, term uint64) {
	return r.rows.Index + uint64(len(r.ahead.entries)), r.rows.Term
}

// nextAhead returns the entry to apply ahead now, or nil. Entries of one term are one leader's, so the next of that term follows
// just the log that has been applied. Changes of members or notaries, and checkpoints, never go ahead.
func (r *replica) nextAhead() (next *raftpb.Entry, tells bool) {
	a := &r.host.appliers
	a.mu.Lock()
	defer a.mu.Unlock()
	index, term := r.lastAhead()
	r.dropUpcoming(index)
	if len(r.upcoming) == 0 || len(r.toApply) > 0 || r.ahead.bytes >= maxAheadBytes || index < r.ahead.failedAt {
		return nil, false
	}
	e := r.upcoming[0]
	if e.GetIndex() != index+1 || e.GetTerm() != term || e.GetType() != raftpb.EntryNormal {
		return nil, false
	}
	return e, r.tellsAhead
}

// resumeAhead ends an applier's turn, and asks for another if an entry can go ahead by now.
func (r *replica) resumeAhead() {
	if next, _ := r.nextAhead(); next != nil {
		a := &r.host.appliers
		a.mu.Lock()
		defer a.mu.Unlock()
		r.wantsAhead = true
	}
}

// applyAhead is an applier's turn. It reports whether it has left the loop something to send.
func (r *replica) applyAhead() (hasNews bool) {
	// Whoever has the lock may keep it for long, and the entries are applied in any case once they are committed.
	if !r.applying.TryLock() {
		return false
	}
	defer r.applying.Unlock()
	next, tells := r.nextAhead()
	if next == nil || r.machine == nil || r.stopped() != nil {
		return false
	}
	before := len(r.ahead.entries)
	if err := recovered(func() error { return r.applyAheadFrom(next) }); err != nil {
		index, _ := r.lastAhead()
		r.ahead.failedAt = index + 1
		if err := recovered(r.dropAhead); err != nil {
			r.failApplying(err)
		}
		return false
	}
	return tells && r.tellAhead(r.ahead.entries[before:])
}

func (r *replica) applyAheadFrom(e *raftpb.Entry) error {
	batch := r.host.db.Batch(r.group)
	defer batch.Close()
	for _, earlier := range r.ahead.entries {
		batch.Redo(earlier.writes)
	}
	// Other groups' committed entries may be waiting for this applier.
	const longestTurn = 2 * time.Millisecond
	for began := time.Now(); e != nil; e, _ = r.nextAhead() {
		point, applied := batch.Point(), aheadEntry{index: e.GetIndex(), term: e.GetTerm()}
		if len(e.GetData()) > 0 {
			applied.result = r.applyCommand(batch, e)
		}
		r.machine.Finish(batch)
		applied.writes = batch.Since(point)
		if err := batch.Err(); err != nil {
			return err
		}
		r.ahead.entries, r.ahead.bytes = append(r.ahead.entries, applied), r.ahead.bytes+applied.writes.Bytes()
		if time.Since(began) > longestTurn {
			r.resumeAhead()
			break
		}
	}
	return nil
}

// tellAhead has the loop send the leader the sums of some entries, and reports whether there are any.
func (r *replica) tellAhead(entries []aheadEntry) bool {
	news := &aheadSums{replica: r, term: entries[0].term}
	news.sums = news.room[:0]
	for _, e := range entries {
		if checked, ok := e.result.(Checked); ok {
			news.sums = append(news.sums, ownSum{entrySum: entrySum{e.index, checked.Sum, checked.StateSum}})
		}
	}
	return len(news.sums) > 0 && r.host.inbox.add(news)
}

// dropAheadIfReplaced takes the entries that are committed next.
func (r *replica) dropAheadIfReplaced(committed []*raftpb.Entry) error {
	for i, e := range r.ahead.entries[:min(len(r.ahead.entries), len(committed))] {
		if committed[i].GetIndex() != e.index || committed[i].GetTerm() != e.term {
			return r.dropAhead()
		}
	}
	return nil
}

func (r *replica) dropAhead() error {
	r.releaseAhead(len(r.ahead.entries))
	rows := r.host.db.View(r.group)
	defer rows.Close()
	machine, err := r.host.config.Open(r.group, rows)
	if err != nil {
		return err
	}
	r.machine = machine
	return rows.Err()
}

// releaseAhead forgets the first so many entries.
func (r *replica) releaseAhead(count int) {
	for _, e := range r.ahead.entries[:count] {
		r.ahead.bytes -= e.writes.Bytes()
		e.writes.Release()
	}
	r.ahead.entries = slices.Delete(r.ahead.entries, 0, count)
}

// aheadSums are those of entries that a follower has applied ahead, on their way to the loop.
type aheadSums struct {
	replica *replica
	term    uint64
	sums    []ownSum
	room    [2]ownSum
}

// run sends them only to the leader that has made the entries.
func (s *aheadSums) run() {
	r := s.replica
	if r.stopped() != nil || r.term != s.term || r.leader == 0 || r.leads() {
		return
	}
	last := s.sums[len(s.sums)-1].index
	r.sendSums(r.leader, s.sums[0].index, last, s.sums, s.term)
	r.checks.toldTerm, r.checks.toldIndex = s.term, last
}
