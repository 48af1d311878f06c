package tables

import (
	"bytes"

	"github.com/cockroachdb/pebble/v2"
)

// Cursor walks rows in the order of their keys. It does not see writes made after Scan.
//
// It merges the reader's layers and Pebble. Of equal keys the topmost counts, and what a layer has cleared is jumped over.
type Cursor struct {
	reader *Reader
	bounds span
	layers []layerCursor
	room   [maxLayers]layerCursor
	iter   *pebble.Iterator
	// reuse says that iter may be the reader's spare, and become it.
	reuse bool
	// stored is the key that iter is at, if storedValid.
	stored      []byte
	storedValid bool
	buffer      []byte

	// from is the layer that has the row, or the number of layers if Pebble has it, or none.
	from int
	key  []byte

	gaps gapFinder
}

const none = -1

// Scan returns a cursor at the first of the rows from lower up to, but not including, upper.
func (r *Reader) Scan(lower, upper []byte) *Cursor {
	c := r.cursor(lower, upper, false)
	if c.iter != nil {
		c.seek(c.bounds.lower)
	}
	return c
}

// ScanPrefix returns a cursor at the first of the rows whose keys begin with prefix.
func (r *Reader) ScanPrefix(prefix []byte) *Cursor { return r.Scan(prefix, After(prefix)) }

// After returns the least key beyond all that begin with prefix, which must hold a byte below 0xff.
func After(prefix []byte) []byte {
	last := len(prefix) - 1
	for prefix[last] == 0xff {
		last--
	}
	after := append([]byte(nil), prefix[:last+1]...)
	after[last]++
	return after
}

// cursor returns one that is not placed yet, and has no iterator if the reader has failed.
func (r *Reader) cursor(lower, upper []byte, reuse bool) *Cursor {
	c := &Cursor{reader: r, from: none, reuse: reuse}
	if !r.readable() {
		return c
	}
	lower, upper = appendKey(nil, r.group, lower), appendKey(nil, r.group, upper)
	iter, err := r.newIter(&pebble.IterOptions{LowerBound: lower, UpperBound: upper}, reuse)
	if r.Fail(err); err != nil {
		return c
	}
	r.work++
	c.iter, c.bounds, c.layers = iter, span{lower[prefixBytes:], upper[prefixBytes:]}, c.room[:0]
	for _, l := range r.layers {
		c.layers = append(c.layers, layerCursor{layer: l, upper: c.bounds.upper})
	}
	return c
}

// Valid reports whether the cursor is at a row.
func (c *Cursor) Valid() bool { return c.reader.err == nil && c.from != none }

// Next moves to the following row.
func (c *Cursor) Next() {
	if c.reader.err != nil {
		return
	}
	if c.reader.work++; c.from != none {
		c.pass()
		c.settle()
	}
}

// Seek moves to the first row at or after key.
func (c *Cursor) Seek(key []byte) {
	if c.reader.err != nil {
		return
	}
	if c.reader.work += 2; bytes.Compare(key, c.bounds.lower) < 0 {
		key = c.bounds.lower
	}
	c.endGap()
	c.seek(key)
}

func (c *Cursor) seek(key []byte) {
	c.beginGap(key)
	c.reader.rows.mu.Lock()
	for i := range c.layers {
		c.layers[i].seek(key)
		c.jump(i)
	}
	c.reader.rows.mu.Unlock()
	c.moveStored(key, false)
	c.settle()
}

// settle goes on to the first key that is not deleted.
func (c *Cursor) settle() {
	for c.reader.err == nil {
		c.from, c.key = c.least(0)
		if c.from == none || c.from == len(c.layers) || len(c.layers[c.from].value) > 0 {
			break
		}
		c.gaps.steps++
		c.pass()
	}
	if c.from > 0 && c.endGap() {
		c.gaps.lower = append(c.gaps.lower, 0)
	}
}

// least returns the least key that Pebble and the layers from one downwards are at, and the topmost that is at it.
func (c *Cursor) least(top int) (from int, key []byte) {
	if from = none; c.storedValid {
		from, key = len(c.layers), c.stored
	}
	for i := len(c.layers) - 1; i >= top; i-- {
		if l := &c.layers[i]; l.valid && (from == none || bytes.Compare(l.key, key) <= 0) {
			from, key = i, l.key
		}
	}
	return from, key
}

// pass moves on whatever is at the cursor's key.
func (c *Cursor) pass() {
	if c.from < len(c.layers) {
		c.reader.rows.mu.Lock()
		for i := c.from; i < len(c.layers); i++ {
			if l := &c.layers[i]; l.valid && bytes.Equal(l.key, c.key) {
				l.next()
				c.jump(i)
			}
		}
		c.reader.rows.mu.Unlock()
	}
	if c.storedValid && bytes.Equal(c.stored, c.key) {
		c.moveStored(c.stored, true)
	}
}

// clearedFrom returns the first span that ends after a key, of those that the layers above one have cleared.
func (c *Cursor) clearedFrom(below int, key []byte) (first *span) {
	for i := range below {
		if rest := c.layers[i].cleared.from(key); len(rest) > 0 && (first == nil || bytes.Compare(rest[0].lower, first.lower) < 0) {
			first = &rest[0]
		}
	}
	return first
}

// jump takes a layer out of what those above have cleared.
func (c *Cursor) jump(i int) {
	for l := &c.layers[i]; l.valid; {
		s := c.clearedFrom(i, l.key)
		if s == nil || bytes.Compare(l.key, s.lower) < 0 {
			return
		}
		l.seek(s.upper)
	}
}

// moveStored takes Pebble to its first row that is not cleared, at or after a key, or past the one that it is at.
// Pebble is told to stop where a cleared span begins, since it would step over each deleted key in there.
func (c *Cursor) moveStored(key []byte, past bool) {
	r, state := c.reader, pebble.IterAtLimit
	for state == pebble.IterAtLimit {
		s := c.clearedFrom(len(c.layers), key)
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
	if c.iter == nil {
		return c
	}
	// Each source need only look beyond what those above have found, for a row on which they are silent.
	within, found := c.bounds, false
	r.rows.mu.Lock()
	for i, l := range r.layers {
		if key := l.lastRow(within, func(key []byte) bool { return silent(r.layers[:i], key) }); key != nil {
			within.lower, found = key, true
		}
	}
	r.rows.mu.Unlock()
	if key := c.lastStored(within.lower); key != nil {
		within.lower, found = key, true
	}
	if found && r.err == nil {
		c.seek(within.lower)
	}
	return c
}

// silent reports whether no layer has changed a key.
func silent(layers []layer, key []byte) bool {
	hash := hashOf(key)
	for _, l := range layers {
		if record := l.m.find(key, hash); record != 0 {
			if _, changed := l.change(record); changed {
				return false
			}
		}
		if l.cleared.around(key) != nil {
			return false
		}
	}
	return true
}

func (c *Cursor) lastStored(lower []byte) []byte {
	r := c.reader
	r.reads++
	for valid := c.iter.Last(); valid && bytes.Compare(c.iter.Key()[prefixBytes:], lower) >= 0; valid = c.iter.Prev() {
		r.rows.mu.Lock()
		stands := silent(r.layers, c.iter.Key()[prefixBytes:])
		r.rows.mu.Unlock()
		if stands {
			return bytes.Clone(c.iter.Key()[prefixBytes:])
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
	case none:
		return nil
	case len(c.layers):
		value, err := c.iter.ValueAndErr()
		c.reader.Fail(err)
		return value
	}
	return c.layers[c.from].value
}

// Close releases the cursor.
func (c *Cursor) Close() {
	if c.iter == nil {
		return
	}
	c.endGap()
	if r := c.reader; c.reuse && r.db != nil && r.spare == nil && c.iter.Error() == nil {
		r.spare = c.iter
	} else {
		r.Fail(c.iter.Close())
	}
	c.iter, c.from = nil, none
	c.keepGaps()
}
