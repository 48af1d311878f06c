package tables

import (
	"bytes"
	"slices"
)

// firstRows is what a walker fetches after a seek. Most scans want no more, and the others get four times as many each time.
const firstRows = 2

// walker goes in order through the rows that a batch has written, or those that memory has of a group. It fetches a few at a time.
type walker struct {
	source source
	rows   []record
	at     int
	// What has yet to be fetched begins at the key resume in table, and ends in the table last. The next fetch looks at most keys.
	table, last, most int
	resume            []byte
	room              [firstRows]record
}

func (w *walker) valid() bool { return w.at < len(w.rows) }
func (w *walker) row() record { return w.rows[w.at] }
func (w *walker) key() []byte { return w.rows[w.at].key() }

// seek goes to the first of the cursor's rows at or after a key.
func (w *walker) seek(c *Cursor, key []byte) {
	if w.source == none {
		return
	}
	if w.rows == nil {
		w.rows = w.room[:0]
	}
	w.table, w.last = span{key, c.bounds.upper}.tables()
	w.most = firstRows
	w.fetch(c, key)
}

func (w *walker) next(c *Cursor) {
	if w.at++; !w.valid() {
		w.fetch(c, w.resume)
	}
}

// fetch takes the next rows from a key on, if there are any.
func (w *walker) fetch(c *Cursor, from []byte) {
	for w.rows, w.at = w.rows[:0], 0; len(w.rows) == 0 && w.table <= w.last; from = w.resume {
		var reached []byte
		if within := (span{from, c.bounds.upper}); w.source == fromBatch {
			reached = w.fetchOwn(c, within)
		} else {
			reached = w.fetchKept(c.reader, within)
		}
		if w.resume = w.resume[:0]; reached == nil {
			w.table++
		} else {
			w.resume, w.most = append(append(w.resume, reached...), 0), min(4*w.most, fetchKeys)
		}
	}
}

// reached returns the last of some listed keys, or nil if the table has no more.
func (w *walker) reached(keys *keyList) []byte {
	if keys.len() < w.most {
		return nil
	}
	return keys.last()
}

func (w *walker) fetchOwn(c *Cursor, within span) (reached []byte) {
	own := c.reader.own
	if !own.has(w.table) {
		return nil
	}
	keys := &c.reader.lookups().keys
	keys.truncate(0)
	own.inOrder(w.table).list(keys, within, w.most)
	for i := range keys.len() {
		if found := c.ownRecord(keys.at(i)); found.isRow() {
			w.rows = append(w.rows, found)
		}
	}
	return w.reached(keys)
}

func (w *walker) fetchKept(r *Reader, within span) (reached []byte) {
	x := r.lookups()
	x.keys.truncate(0)
	gone := r.withOrder(w.table, func(t *table, end position) {
		t.order.root.list(&x.keys, within, w.most)
		x.fetchListed(r.forest)
		for i := range x.keys.len() {
			if found := t.findBefore(end, x.keys.at(i), tagOf(x.hashes[i])); found != nil {
				w.rows = append(w.rows, found)
			}
		}
	})
	if reached = w.reached(&x.keys); len(gone) == 0 {
		return reached
	}
	if reached != nil {
		within.upper = append(bytes.Clone(reached), 0)
	}
	return w.mergeGone(r, gone, within, reached)
}

// mergeGone adds the rows of a span that have died since the reader's moment. If they are many, the fetch reaches less far.
func (w *walker) mergeGone(r *Reader, gone []goneRecord, within span, reached []byte) []byte {
	index, keys := r.goneIndex(w.table), &r.lookups().keys
	living := keys.len()
	index.inOrder(gone).list(keys, within, living+w.most)
	for i := living; i < keys.len(); i++ {
		w.rows = append(w.rows, index.find(gone, keys.at(i)))
	}
	if slices.SortFunc(w.rows, byKey); keys.len() == living+w.most {
		reached = keys.last()
		w.rows = slices.DeleteFunc(w.rows, func(each record) bool { return bytes.Compare(each.key(), reached) > 0 })
	}
	return reached
}

// withOrder shows read a table whose order is ready, unless the reader's moment had no such table. It returns the records that
// had gone by then.
func (r *Reader) withOrder(id int, read func(t *table, end position)) []goneRecord {
	g := r.rows
	g.mu.RLock()
	t, then := r.table(id)
	ready := t == nil || t.order.ready()
	if ready && t != nil {
		read(t, then.end)
	}
	for g.mu.RUnlock(); !ready; {
		g.mu.Lock()
		grownBytes := -t.sizeBytes()
		if t.sortSome(); r.forest == g.forest {
			g.db.memory.grow(grownBytes + t.sizeBytes())
		}
		if _, then = r.table(id); t.order.ready() {
			ready = true
			read(t, then.end)
		}
		if g.mu.Unlock(); !ready && r.own == nil {
			g.giveWayToBatch(restPause / 2)
		}
	}
	return then.gone
}

// lastRow returns the last key in a span that has a row and is wanted, or nil.
func (w *walker) lastRow(c *Cursor, within span, wanted func(key []byte) bool) []byte {
	first, last := within.tables()
	for id := last; id >= first && w.source != none; id-- {
		for key := w.keyBefore(c, id, within.upper); key != nil && within.has(key); key = w.keyBefore(c, id, key) {
			if wanted(key) {
				return key
			}
		}
	}
	return nil
}

// keyBefore returns the last of a table that is less than a given one and may have a row, or nil.
func (w *walker) keyBefore(c *Cursor, id int, key []byte) (found []byte) {
	r := c.reader
	if w.source == fromBatch {
		if !r.own.has(id) {
			return nil
		}
		return r.own.inOrder(id).before(key)
	}
	if gone := r.withOrder(id, func(t *table, _ position) { found = t.order.root.before(key) }); len(gone) > 0 {
		if other := r.goneIndex(id).inOrder(gone).before(key); found == nil || bytes.Compare(other, found) > 0 {
			return other
		}
	}
	return found
}
