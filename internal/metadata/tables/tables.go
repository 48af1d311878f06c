// Package tables keeps the state of all of a node's groups in one Pebble database, each group under its own
// prefix, with as many rows as fit in memory above it. A crash returns each group to its last batch before some flush,
// from which the Raft log's entries are applied again. docs/design/metadata.md#the-tables has the design.
//
// Reads do not return errors one by one. The first failure sticks, and nothing that was read or
// written may be believed until Err has returned nil. That keeps state machines plain.
package tables

import (
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2"
)

// rowFormat leads every value.
const rowFormat = 1

// endOfKeys is the byte that no key begins with.
const endOfKeys = 0xff

// Row is a message that can be stored.
type Row interface {
	SizeVT() int
	MarshalToSizedBufferVT([]byte) (int, error)
	UnmarshalVT([]byte) error
}

// usualKeyBytes is room for a key that spares most an allocation.
const usualKeyBytes = 96

// Reader reads one group's rows. It is for one goroutine at a time.
//
// Keys that begin with a zero byte belong to consensus, and none may begin with 0xff.
type Reader struct {
	db   *DB // nil once closed, or if the tables were
	rows *group
	own  *scratch // nil in a view
	// quiet says that what it reads is no reason to keep anything in memory.
	quiet bool

	moment
	// gone finds the records that have died since then, by table.
	gone     map[int]*goneIndex
	expected *lookups // nil until a view needs it
	// stored serves a view's lookups in Pebble, from the first on. A batch needs none, and reads Pebble as it is, since no later change can have got there.
	stored *pebble.Iterator
	// spare is the iterator of the last cursor from Last. It keeps its files open for the next: a commit's check has one for each path.
	spare *pebble.Iterator

	// copies are the records of rows that a view has read from Pebble, for memory to keep.
	copies []byte

	group uint64
	key   []byte
	err   error
	work  int
	due   time.Time // of a view, if it has been set
	// dueWork is the Work from which on a view is overdue, or 0. late says that it has been found so.
	dueWork int
	late    bool
	// reads have reached Pebble, and misses are the lookups among them that found nothing. nexts are those that took no seek.
	reads, misses, nexts uint64
}

// Err returns the first failure of any read or write.
func (r *Reader) Err() error {
	if r.db != nil {
		r.Fail(r.db.disk.failure())
	}
	return r.err
}

// Work counts the reads, cursor moves and writes so far, and one more for each bytesPerWork decoded. It
// follows from the rows alone, so it is the same on every replica, and can bound what an entry does.
func (r *Reader) Work() int { return r.work }

// ColdReads counts those that have reached Pebble. It differs between replicas.
func (r *Reader) ColdReads() uint64 { return r.reads }

// SetDue gives a view a time by which its user should have ended. Nothing that applies an entry may have one.
func (r *Reader) SetDue(due time.Time) { r.due = due }

// SetDueWork has that time pass no later than when so much Work is done, so that a read can end where another's did.
func (r *Reader) SetDueWork(work int) { r.dueWork = work }

// Overdue reports whether that time has passed. Reads go on all the same.
func (r *Reader) Overdue() bool {
	if !r.late && (r.dueWork > 0 && r.work >= r.dueWork || !r.due.IsZero() && time.Now().After(r.due)) {
		r.late, r.dueWork = true, max(r.work, 1)
	}
	return r.late
}

// OverdueAt returns the Work at which Overdue first said so, or 0.
func (r *Reader) OverdueAt() int {
	if !r.late {
		return 0
	}
	return r.dueWork
}

// Uncounted leaves some reads out of Work. It is for those that only fill a cache, and so differ between replicas.
func (r *Reader) Uncounted(read func()) {
	work := r.work
	read()
	r.work = work
}

// Charge counts work that was left out when it was done.
func (r *Reader) Charge(work int) { r.work += work }

const bytesPerWork = 512

// Fail records that the rows contradict each other, which is as final as a failed read.
func (r *Reader) Fail(err error) {
	if r.err == nil {
		r.err = err
	}
}

// Close releases the view, or drops what the batch has not committed.
func (r *Reader) Close() {
	if r.db == nil {
		return
	}
	r.err = r.Err()
	if r.stored != nil {
		r.Fail(r.stored.Close())
	}
	if r.spare != nil {
		r.Fail(r.spare.Close())
	}
	r.giveBack()
	r.leave()
	if r.reads > 0 {
		r.db.reads.Add(r.reads)
		r.db.seeks.Add(r.reads - r.nexts)
	}
	if r.reads > 0 && !r.quiet {
		r.rows.sought(int64(r.reads-r.nexts), int64(r.misses))
	}
	r.db.readers.Add(-1)
	r.db.users.Done()
	r.db, r.own, r.stored, r.spare, r.moment, r.copies, r.gone, r.expected = nil, nil, nil, nil, moment{}, nil, nil, nil
}

// giveBack returns the memory that the reader has borrowed.
func (r *Reader) giveBack() {
	if r.expected != nil {
		r.expected.count, r.expected.swept = 0, nil
	}
	if r.own != nil {
		r.rows.batches.Add(-1)
		r.own.reset()
		r.db.scratch.Put(r.own)
	} else if r.expected != nil {
		r.db.lookups.Put(r.expected)
	}
}

// leave gives up the reader's moment. Its copies are kept unless there has been a write-back, after which memory may no
// longer know of a later change.
func (r *Reader) leave() {
	g := r.rows
	if g.unpin(r.pin); len(r.copies) == 0 || r.err != nil || r.db.memory.farExceeded() {
		return
	}
	e := g.edit()
	defer e.done()
	if g.rewrites == r.rewrites {
		e.keepCopies(r.copies)
	}
}

// open reports whether there is anything to read or write, and fails if there is not.
func (r *Reader) open() bool {
	if r.db == nil {
		r.Fail(errors.New("the rows are closed"))
	}
	return r.db != nil
}

// readable is false after the first failure too. Each read of a damaged table takes retryPause, and a caller may
// make thousands before it looks at Err.
func (r *Reader) readable() bool { return r.open() && r.err == nil }

// Get reads a row into an empty message, and reports whether there was one.
func (r *Reader) Get(key []byte, row Row) bool {
	encoded, found := r.Value(key)
	if found {
		r.decode(key, encoded, row)
	}
	return found && r.err == nil
}

// Value is Get without the decoding. The bytes are valid until the reader's next call, and must not be changed.
func (r *Reader) Value(key []byte) (encoded []byte, found bool) {
	if !r.readable() {
		return nil, false
	}
	r.work++
	value, settled := r.inMemory(key)
	found = len(value) > 0
	if !settled {
		value, found = r.inPebble(key)
	}
	if found {
		encoded = r.unwrap(key, value)
	}
	return encoded, found && r.err == nil
}

// inMemory reports whether memory settles what a key has, and if so returns its value, which is empty if it has none.
func (r *Reader) inMemory(key []byte) (value []byte, settled bool) {
	if r.expected != nil && r.expected.count > 0 {
		r.fetch()
	}
	hash := hashOf(key)
	if own := r.own; own != nil {
		if found := own.findBefore(len(own.records), key, hash); found != nil {
			return found.value(), true
		} else if own.cleared.around(key) != nil {
			return nil, true
		}
	}
	return r.inGroup(key, hash)
}

// inGroup is inMemory without a batch's own writes.
func (r *Reader) inGroup(key []byte, hash uint64) (value []byte, settled bool) {
	found, whole := r.kept(key, hash)
	if found != nil {
		if r.crowded && found.stamp().changed() <= r.writing {
			r.rows.demand.spared[tableOf(key)].Add(1)
		}
		return found.value(), true
	}
	return nil, whole || r.cleared.around(key) != nil || !r.filter.mayHave(key, hash)
}

func (r *Reader) inPebble(key []byte) (value []byte, found bool) {
	r.rows.demand.seeks[tableOf(key)].Add(1)
	if r.own != nil && !r.db.sharesLookups {
		return r.latest(key)
	}
	if r.stored == nil {
		if r.openStored(); r.err != nil {
			return nil, false
		}
	}
	// To Pebble's default comparer the prefix is the whole key, so this is an exact search that uses its filters.
	if r.reads++; !r.stored.SeekPrefixGE(r.prefixed(key)) {
		r.misses++
		r.Fail(r.stored.Error())
		return nil, false
	}
	value, err := r.stored.ValueAndErr()
	if r.Fail(err); err == nil {
		r.keepCopy(key, value)
	}
	return value, err == nil
}

// latest is a batch's lookup in Pebble.
func (r *Reader) latest(key []byte) (value []byte, found bool) {
	var err error
	r.own.read, found, err = r.db.lookUp(r.prefixed(key), r.own.read[:0])
	r.Fail(err)
	r.own.remember(key, r.own.read)
	if r.reads++; !found {
		r.misses++
	}
	return r.own.read, found
}

// maxCopyBytes leaves out rows that cost more to decode than to find, and maxCopiesBytes most of what an audit reads.
const maxCopyBytes, maxCopiesBytes = 4 << 10, 64 << 10

// keepCopy does nothing in a batch, which nearly always goes on to change what it reads.
func (r *Reader) keepCopy(key, value []byte) {
	if r.own == nil && !r.quiet && len(value) > 0 && len(key)+len(value) <= maxCopyBytes && len(r.copies) < maxCopiesBytes {
		r.copies = appendRecord(slices.Grow(r.copies, 2*(recordHeadBytes+len(key)+len(value))), 0, key, value)
	}
}

func lookupOptions() *pebble.IterOptions { return &pebble.IterOptions{UseL6Filters: true} }

func (r *Reader) openStored() {
	var err error
	r.stored, err = r.newIter(lookupOptions())
	r.Fail(err)
}

func (r *Reader) cursorIter(bounds *pebble.IterOptions, reuse bool) (*pebble.Iterator, error) {
	if iter := r.spare; reuse && iter != nil {
		r.spare = nil
		iter.SetBounds(bounds.LowerBound, bounds.UpperBound)
		return iter, nil
	}
	return r.newIter(bounds)
}

// unwrap takes the format off a stored value, and counts the work of reading it.
func (r *Reader) unwrap(key, value []byte) (encoded []byte) {
	r.work += len(value) / bytesPerWork
	if len(value) == 0 || value[0] != rowFormat {
		r.Fail(fmt.Errorf("row %q of group %x has an unknown format", string(key), r.group))
		return nil
	}
	return value[1:]
}

func (r *Reader) decode(key, encoded []byte, row Row) {
	if err := row.UnmarshalVT(encoded); err != nil {
		r.Fail(fmt.Errorf("row %q of group %x: %w", string(key), r.group, err))
	}
}

// prefixed returns a key as Pebble has it. Its result is valid until its next call.
func (r *Reader) prefixed(key []byte) []byte {
	r.key = appendKey(r.key[:0], r.group, key)
	return r.key
}

const prefixBytes = 8

func appendKey(to []byte, group uint64, key []byte) []byte {
	return append(binary.BigEndian.AppendUint64(to, group), key...)
}

// Group says whose rows these are.
func (r *Reader) Group() uint64 { return r.group }
