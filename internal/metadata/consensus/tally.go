package consensus

import (
	"bytes"
	"fmt"

	"github.com/tidewater-imaging/varve/internal/base/transport"
	"github.com/tidewater-imaging/varve/internal/metadata/tables"
	"github.com/tidewater-imaging/varve/proto/consensuspb"
)

// To hash a year of history at each checkpoint would take days. So a large replica keeps a tally: the sum of its rows' hashes, which
// each batch brings up to date. A routine checkpoint compares that, and so finds at once whatever was written differently.
//
// Rows that go wrong where they lie change no tally. They are found by counting anew, a range at a time (recount.go). A replica that
// then comes to another sum does not judge itself, since the fault might be in the tally, and in every replica's. It only takes the
// new sum for its tally and asks for a checkpoint, at which the majority decides as ever. A copy takes nobody's word for its tally: it
// counts the rows that it is sent, so a copy of wrong rows is outvoted. model/tally.pml checks this.
const (
	// tallyKey names a row of the replica's own, which commits with every batch.
	tallyKey = "\x00tally"
	kindUrge = transport.KindConsensus + 9
)

// rowTally is guarded by the replica's lock for applying.
type rowTally struct {
	// known says that whole is the sum of all rows. It is not until they have been counted once.
	known bool
	whole tables.Sum
	// corrections counts the times that whole was replaced.
	corrections int

	// recounted is the sum of the rows before recountedTo, as they were counted anew and have changed since.
	recountedTo []byte
	recounted   tables.Sum
	// While the rows from there up to countingTo are counted in a view, changedSince has what they have gained since its moment.
	countingTo   []byte
	changedSince tables.Sum
}

func sumToWire(s tables.Sum) *consensuspb.RowSum {
	return &consensuspb.RowSum{Low: s.Low, High: s.High, Rows: s.Rows}
}

func sumFromWire(s *consensuspb.RowSum) tables.Sum {
	return tables.Sum{Low: s.GetLow(), High: s.GetHigh(), Rows: s.GetRows()}
}

// loadTally returns nil unless the rows have one of their own entry. A recovery changes them without it.
func loadTally(rows *tables.Reader, applied uint64) *rowTally {
	row := &consensuspb.Tally{}
	if !rows.Get([]byte(tallyKey), row) || row.Index != applied {
		return nil
	}
	return &rowTally{known: row.Whole != nil, whole: sumFromWire(row.Whole), recountedTo: row.RecountedTo, recounted: sumFromWire(row.Recounted)}
}

func (t *rowTally) put(batch *tables.Batch, applied uint64) {
	row := &consensuspb.Tally{Index: applied, RecountedTo: t.recountedTo, Recounted: sumToWire(t.recounted)}
	if t.known {
		row.Whole = sumToWire(t.whole)
	}
	batch.Put([]byte(tallyKey), row)
}

// tallyBatch is the last to write to a batch. Should that fail to commit, the replica stops, and its tally with it.
func (r *replica) tallyBatch(batch *tables.Batch, applied uint64) {
	if r.tally == nil {
		return
	}
	if !batch.Changes(r.tally.add) {
		r.loseTally() // It has deleted too much to go through.
	}
	r.tally.put(batch, applied)
}

// loseTally has the rows counted from the start. It needs the lock for applying.
func (r *replica) loseTally() {
	r.tally = &rowTally{}
	r.lostTally.Store(true)
}

func (t *rowTally) add(key []byte, added tables.Sum) {
	if len(key) == 0 || key[0] == 0 {
		return
	}
	t.whole = t.whole.Plus(added)
	if bytes.Compare(key, t.recountedTo) < 0 {
		t.recounted = t.recounted.Plus(added)
	} else if bytes.Compare(key, t.countingTo) < 0 {
		t.changedSince = t.changedSince.Plus(added)
	}
}

// saveTally is for a change that no batch has made. It needs the lock for applying.
func (r *replica) saveTally() {
	batch := r.host.db.Batch(r.group)
	defer batch.Close()
	if r.tally == nil {
		batch.Delete([]byte(tallyKey))
	} else {
		r.tally.put(batch, r.rows.Index)
	}
	_ = batch.Commit() // If it fails, so has the host.
}

// claim is what a tally said of the rows at some moment.
type claim struct {
	tally       *rowTally // nil if none was known
	whole       tables.Sum
	corrections int
}

// claim needs the lock for applying.
func (r *replica) claim() claim {
	if t := r.tally; t != nil && t.known {
		return claim{t, t.whole, t.corrections}
	}
	return claim{}
}

func (c claim) isRefutedBy(counted tables.Sum) bool { return c.tally != nil && c.whole != counted }

// correctTally takes a count of the rows at a claim's moment for the truth. It needs the lock for applying.
func (r *replica) correctTally(then claim, counted tables.Sum) {
	t := r.tally
	if t != then.tally || t.corrections != then.corrections || r.stopped() != nil {
		return
	}
	r.host.config.Log.Error("a replica's rows are not those that it wrote", "group", fmt.Sprintf("%x", r.group), "replica", r.id)
	// What was recounted before the rows went wrong would undo this.
	t.whole, t.corrections = t.whole.Plus(counted).Minus(then.whole), t.corrections+1
	t.recountedTo, t.recounted, t.countingTo = nil, tables.Sum{}, nil
	r.saveTally()
}

// urgeCheckpoint asks the leader for one. If that is lost, the period brings another.
func (r *replica) urgeCheckpoint() {
	// An idle group has one only if some voter lacks the last one's digest.
	r.digests.mu.Lock()
	r.digests.recent = nil
	r.digests.mu.Unlock()
	if status, _ := r.host.Status(r.group); status.Leader != 0 {
		r.host.config.Net.Send(status.Leader.Peer(), transport.Calls, kindUrge, &consensuspb.Urge{Group: r.group})
	}
}

func (h *Host) hearUrge(_ transport.Peer, message []byte, reply transport.Reply) {
	if reply != nil {
		defer reply(nil, nil)
	}
	urge := &consensuspb.Urge{}
	if urge.UnmarshalVT(message) != nil {
		return
	}
	if r := h.replica(urge.Group); r != nil && h.config.CompareEvery > 0 {
		go r.proposeRoutineCheckpoint(func(any, error) {})
	}
}

// proposeRoutineCheckpoint has every row hashed all the same while the replicas differ.
func (r *replica) proposeRoutineCheckpoint(done func(any, error)) {
	p := &proposal{kind: entryCheckpoint, done: done}
	if r.host.config.AtLevelThree() && !r.digests.disputed.Load() {
		p.kind = entryRoutineCheckpoint
	}
	r.host.submit(r.group, p)
}
