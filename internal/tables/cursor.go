package tables

import "github.com/cockroachdb/pebble/v2"

// Cursor walks rows in the order of their keys. It does not see writes made after Scan.
type Cursor struct {
	reader *Reader
	iter   *pebble.Iterator

	lower, upper []byte
	moves        int

	// These are for ScanLittered.
	littered  bool
	successor []byte
	found     []*gap
}

// Scan returns a cursor at the first of the rows from lower up to, but not including, upper.
func (r *Reader) Scan(lower, upper []byte) *Cursor {
	return r.scan(lower, upper, (*pebble.Iterator).First)
}

// Last returns a cursor at the last of those rows.
func (r *Reader) Last(lower, upper []byte) *Cursor {
	return r.scan(lower, upper, (*pebble.Iterator).Last)
}

func (r *Reader) scan(lower, upper []byte, place func(*pebble.Iterator) bool) *Cursor {
	c := r.cursor(lower, upper)
	if c.iter != nil {
		c.moved(place(c.iter))
	}
	return c
}

// cursor returns one that is not placed yet, and has no iterator if the reader has failed.
func (r *Reader) cursor(lower, upper []byte) *Cursor {
	if !r.readable() {
		return &Cursor{reader: r}
	}
	lower, upper = appendKey(nil, r.group, lower), appendKey(nil, r.group, upper)
	iter, err := r.newIter(&pebble.IterOptions{LowerBound: lower, UpperBound: upper})
	if err != nil {
		r.Fail(err)
		return &Cursor{reader: r}
	}
	return &Cursor{reader: r, iter: iter, lower: lower, upper: upper}
}

func (r *Reader) newIter(bounds *pebble.IterOptions) (*pebble.Iterator, error) {
	if r.view != nil {
		return r.view.Clone(pebble.CloneOptions{IterOptions: bounds})
	}
	return r.batch.NewIter(bounds)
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

func (c *Cursor) moved(valid bool) {
	c.reader.work++
	c.moves++
	if !valid {
		c.reader.Fail(c.iter.Error())
	}
}

// Valid reports whether the cursor is at a row.
func (c *Cursor) Valid() bool { return c.reader.err == nil && c.iter.Valid() }

// Next moves to the following row.
func (c *Cursor) Next() {
	if c.reader.err == nil {
		c.moved(c.next())
	}
}

// Seek moves to the first row at or after key.
func (c *Cursor) Seek(key []byte) {
	if c.reader.err == nil {
		c.moved(c.seek(c.reader.prefixed(key)))
	}
}

// Key is valid until the cursor moves.
func (c *Cursor) Key() []byte { return c.iter.Key()[prefixBytes:] }

// Read decodes the row into an empty message.
func (c *Cursor) Read(row Row) {
	value, err := c.iter.ValueAndErr()
	c.reader.Fail(err)
	c.reader.decode(c.Key(), value, row)
}

// Raw returns the row as it is stored, for Import.PutRaw. It is valid until the cursor moves.
func (c *Cursor) Raw() []byte {
	value, err := c.iter.ValueAndErr()
	c.reader.Fail(err)
	return value
}

// Close releases the cursor.
func (c *Cursor) Close() {
	if c.iter == nil {
		return
	}
	steps := c.steps()
	if c.reader.Fail(c.iter.Close()); c.littered {
		c.reportLitter(steps)
	}
}
