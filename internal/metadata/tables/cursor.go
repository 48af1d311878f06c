package tables

import (
	"bytes"

	"github.com/cockroachdb/pebble/v2"
)

// source is where a cursor's row lies. Of equal keys the one from the first source counts.
type source uint8

const (
	none source = iota
	fromBatch
	fromMemory
	fromPebble
)

// Cursor walks rows in the order of their keys. It does not see writes made after Scan.
//
// It merges a batch's own rows, the group's in memory and, unless those tables are whole, Pebble's.
type Cursor struct {
	reader *Reader
	bounds span
	from   source
	key    []byte

	own, kept walker
	// The cursor sees the batch's records before ownEnd.
	ownEnd     int
	ownCleared spans
	*cold      // nil if memory has all the rows
	closed     bool
	room       [usualKeyBytes + usualKeyBytes/2]byte
}

// cold is a cursor's place in Pebble.
type cold struct {
	iter *pebble.Iterator
	// reuse says that iter may be the reader's spare, and become it.
	reuse bool
	// stored is the key that iter is at, if storedValid.
	stored      []byte
	storedValid bool
	buffer      []byte
	gaps        gapFinder
}

// Scan returns a cursor at the first of the rows from lower up to, but not including, upper.
func (r *Reader) Scan(lower, upper []byte) *Cursor {
	c := r.cursor(lower, upper, false)
	if r.err == nil {
		c.seek(c.bounds.lower)
	}
	return c
}

// ScanPrefix returns a cursor at the first of the rows whose keys begin with prefix.
func (r *Reader) ScanPrefix(prefix []byte) *Cursor {
	return r.Scan(prefix, appendAfter(make([]byte, 0, usualKeyBytes), prefix))
}

// After returns the least key beyond all that begin with prefix, which must hold a byte below 0xff.
func After(prefix []byte) []byte { return appendAfter(nil, prefix) }

func appendAfter(to, prefix []byte) []byte {
	last := len(prefix) - 1
	for prefix[last] == 0xff {
		last--
	}
	to = append(to, prefix[:last+1]...)
	to[len(to)-1]++
	return to
}

// cursor returns one that is not placed yet. It takes one allocation if it keeps to a table that is whole.
func (r *Reader) cursor(lower, upper []byte, reuse bool) *Cursor {
	c := &Cursor{reader: r, closed: !r.readable()}
	if c.closed {
		return c
	}
	r.work++
	both := append(append(c.room[:0:usualKeyBytes], lower...), upper...)
	c.bounds = span{both[:len(lower)], both[len(lower):]}
	first, last := c.bounds.tables()
	whole := r.allWhole(first, last)
	if c.kept.source, c.kept.resume = fromMemory, c.room[usualKeyBytes:usualKeyBytes]; first == last && !r.quiet {
		r.noteScan(first, whole)
	}
	if own := r.own; own != nil {
		c.ownEnd, c.ownCleared = len(own.records), own.cleared
		for table := first; table <= last; table++ {
			if own.has(table) {
				c.own.source = fromBatch
				own.inOrder(table) // A key that is deleted later must be among them.
			}
		}
	}
	if !whole {
		c.openCold(reuse)
	}
	return c
}

func (c *Cursor) openCold(reuse bool) {
	r := c.reader
	bounds := pebble.IterOptions{LowerBound: appendKey(nil, r.group, c.bounds.lower), UpperBound: appendKey(nil, r.group, c.bounds.upper)}
	iter, err := r.cursorIter(&bounds, reuse)
	if r.Fail(err); err == nil {
		c.cold = &cold{iter: iter, reuse: reuse}
	}
}

// Valid reports whether the cursor is at a row.
func (c *Cursor) Valid() bool { return c.reader.err == nil && c.from != none }

// Next moves to the following row.
func (c *Cursor) Next() {
	if !c.reader.readable() {
		return
	}
	if c.reader.work++; c.from != none {
		c.pass()
		c.settle()
	}
}

// Seek moves to the first row at or after key.
func (c *Cursor) Seek(key []byte) {
	if !c.reader.readable() {
		return
	}
	if c.reader.work += 2; bytes.Compare(key, c.bounds.lower) < 0 {
		key = c.bounds.lower
	}
	c.endGap()
	c.seek(key)
}

func (c *Cursor) seek(key []byte) {
	c.own.seek(c, key)
	c.kept.seek(c, key)
	if c.cold != nil {
		if !c.reader.quiet {
			c.reader.rows.demand.seeks[tableOf(key)].Add(1)
		}
		c.beginGap(key)
		c.moveStored(key, false)
	}
	c.settle()
}

// settle goes on to the first row that no source before its own has deleted.
func (c *Cursor) settle() {
	for c.reader.err == nil {
		c.jump()
		if c.from, c.key = c.least(); c.from <= fromBatch || c.ownRecord(c.key) == nil && (c.from == fromMemory || c.keptRecord(c.key) == nil) {
			break
		}
		c.pass()
	}
	if c.cold != nil && (c.from != fromMemory || c.kept.row().stamp().changed() <= c.reader.writing) {
		c.endGap()
	}
}

// ownRecord returns what the batch had written to a key when the cursor was made, or nil.
func (c *Cursor) ownRecord(key []byte) record {
	if c.own.source == none {
		return nil
	}
	return c.reader.own.findBefore(c.ownEnd, key, hashOf(key))
}

func (c *Cursor) keptRecord(key []byte) record {
	found, _ := c.reader.kept(key, hashOf(key))
	return found
}

// jump takes the walk of the group's rows out of what the batch has cleared.
func (c *Cursor) jump() {
	for c.kept.valid() {
		s := c.ownCleared.around(c.kept.key())
		if s == nil {
			return
		}
		c.kept.seek(c, s.upper)
	}
}

// least returns the least key that a source is at, and the first that is at it.
func (c *Cursor) least() (from source, key []byte) {
	if c.cold != nil && c.storedValid {
		from, key = fromPebble, c.stored
	}
	if c.kept.valid() && (from == none || bytes.Compare(c.kept.key(), key) <= 0) {
		from, key = fromMemory, c.kept.key()
	}
	if c.own.valid() && (from == none || bytes.Compare(c.own.key(), key) <= 0) {
		from, key = fromBatch, c.own.key()
	}
	return from, key
}

// pass moves on whatever is at the cursor's key.
func (c *Cursor) pass() {
	if c.from == fromBatch {
		c.own.next(c)
	}
	if c.from == fromMemory || c.kept.valid() && bytes.Equal(c.kept.key(), c.key) {
		c.kept.next(c)
	}
	if c.cold != nil && c.storedValid && bytes.Equal(c.stored, c.key) {
		c.moveStored(c.stored, true)
	}
}

// clearedFrom returns the first span that ends after a key, of those that the batch or the group has cleared.
func (c *Cursor) clearedFrom(key []byte) (first *span) {
	for _, cleared := range [...]spans{c.ownCleared, c.reader.cleared} {
		if rest := cleared.from(key); len(rest) > 0 && (first == nil || bytes.Compare(rest[0].lower, first.lower) < 0) {
			first = &rest[0]
		}
	}
	return first
}

// moveStored takes Pebble to its first row that is not cleared, at or after a key, or past the one that it is at.
// Pebble is told to stop where a cleared span begins, since it would step over each deleted key in there.
func (c *Cursor) moveStored(key []byte, past bool) {
	r, state := c.reader, pebble.IterAtLimit
	for state == pebble.IterAtLimit {
		s := c.clearedFrom(key)
		if s != nil && bytes.Compare(s.lower, key) <= 0 {
			key, past = s.upper, false
			c.gaps.steps += jumpSteps
			continue
		}
		var limit []byte
		if s != nil && bytes.Compare(s.lower, c.bounds.upper) < 0 {
			c.buffer = appendKey(c.buffer[:0], r.group, s.lower)
			limit = c.buffer
		}
		if r.reads++; past {
			r.nexts++
			state = c.iter.NextWithLimit(limit)
		} else {
			state = c.iter.SeekGEWithLimit(r.prefixed(key), limit)
		}
		if limit == nil {
			break
		}
		// The limit is only advice.
		if key, past = s.lower, false; state == pebble.IterValid && bytes.Compare(c.iter.Key(), limit) >= 0 {
			state = pebble.IterAtLimit
		}
	}
	if c.storedValid = state == pebble.IterValid; c.storedValid {
		c.stored = c.iter.Key()[prefixBytes:]
	} else {
		r.Fail(c.iter.Error())
	}
}

// Last returns a cursor at the last of the rows from lower up to, but not including, upper.
func (r *Reader) Last(lower, upper []byte) *Cursor {
	c := r.cursor(lower, upper, true)
	if r.err != nil {
		return c
	}
	// Each source need only look beyond what those before it have found, for a row on which they are silent.
	within, found := c.bounds, false
	if key := c.own.lastRow(c, within, func(key []byte) bool { return c.ownRecord(key).isRow() }); key != nil {
		within.lower, found = key, true
	}
	if key := c.kept.lastRow(c, within, func(key []byte) bool { return c.batchIsSilent(key) && c.keptRecord(key).isRow() }); key != nil {
		within.lower, found = key, true
	}
	if key := c.lastStored(within.lower); key != nil {
		within.lower, found = key, true
	}
	if found && r.err == nil {
		c.seek(within.lower)
	}
	return c
}

func (c *Cursor) batchIsSilent(key []byte) bool {
	return c.ownRecord(key) == nil && c.ownCleared.around(key) == nil
}

func (c *Cursor) lastStored(lower []byte) []byte {
	if c.cold == nil {
		return nil
	}
	r := c.reader
	r.reads++
	r.rows.demand.seeks[tableOf(lower)].Add(1)
	for valid := c.iter.Last(); valid && bytes.Compare(c.iter.Key()[prefixBytes:], lower) >= 0; valid = c.iter.Prev() {
		if key := c.iter.Key()[prefixBytes:]; c.batchIsSilent(key) && c.keptRecord(key) == nil && r.cleared.around(key) == nil {
			return bytes.Clone(key)
		}
	}
	r.Fail(c.iter.Error())
	return nil
}

// Key is valid until the cursor moves.
func (c *Cursor) Key() []byte { return c.key }

// Read decodes the row into an empty message.
func (c *Cursor) Read(row Row) { c.reader.decode(c.key, c.Value(), row) }

// Value is Read without the decoding. The bytes are valid until the cursor moves, and must not be changed.
func (c *Cursor) Value() []byte { return c.reader.unwrap(c.key, c.Raw()) }

// Raw returns the row as it is stored, for Import.PutRaw. It is valid until the cursor moves.
func (c *Cursor) Raw() []byte {
	switch c.from {
	case fromBatch:
		return c.own.row().value()
	case fromMemory:
		return c.kept.row().value()
	case fromPebble:
		value, err := c.iter.ValueAndErr()
		c.reader.Fail(err)
		return value
	default:
		return nil
	}
}

// Close releases the cursor.
func (c *Cursor) Close() {
	if c.closed {
		return
	}
	r := c.reader
	c.endGap()
	if c.closed, c.from = true, none; c.cold == nil {
		return
	}
	if c.reuse && r.db != nil && r.spare == nil && c.iter.Error() == nil {
		r.spare = c.iter
	} else {
		r.Fail(c.iter.Close())
	}
	c.keepGaps()
}
