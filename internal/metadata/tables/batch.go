package tables

import (
	"bytes"
	"errors"
	"slices"

	"github.com/cockroachdb/pebble/v2"
)

// Batch is a set of writes to one group's rows that take effect together. It reads its own writes. While it is
// open, no other batch of the group may commit.
type Batch struct{ Reader }

// scratch has a batch's own writes. Its memory is left to the next batch.
type scratch struct {
	// forest has a record of each key that was put or deleted. cleared hides the group's rows, but none of those.
	forest  *forest
	cleared spans
	// written are the tables that have a root, and spare some empty ones.
	written []uint8
	spare   []*node
	bytes   int
	// cursors counts those that are open on each table. The last was made in the epoch before this one.
	cursors [tableCount]int32
	epoch   epoch

	expected    expected
	value, read []byte
}

func newScratch() *scratch { return &scratch{forest: newForest(0, false), epoch: 1} }

func (s *scratch) sharing(table int) sharing {
	if s.cursors[table] > 0 {
		return sharing{now: s.epoch, newestRead: s.epoch - 1}
	}
	return sharing{now: s.epoch}
}

// records yields the batch's, a table at a time.
func (s *scratch) records(yield func(record) bool) {
	for _, table := range s.written {
		if !s.forest.tree(int(table)).root.records(yield) {
			return
		}
	}
}

func (s *scratch) reset() {
	for _, table := range s.written {
		t := s.forest.tree(int(table))
		if n := t.root; n.children == nil {
			n.truncate(0)
			n.data, n.large, n.liveBytes, n.rows, n.deletions = n.data[:0], nil, 0, 0, 0
			s.spare = append(s.spare, n)
		}
		*t, s.cursors[table] = tree{}, 0
	}
	s.cleared, s.written, s.bytes, s.expected.count = nil, s.written[:0], 0, 0
}

// Put writes a row.
func (b *Batch) Put(key []byte, row Row) {
	if b.open() {
		var err error
		b.own.value, err = encode(b.own.value, row)
		b.Fail(err)
		b.work++
		b.set(key, b.own.value)
	}
}

// PutValue is Put for a row that is encoded already.
func (b *Batch) PutValue(key, encoded []byte) {
	if b.open() {
		b.own.value = append(append(b.own.value[:0], rowFormat), encoded...)
		b.work++
		b.set(key, b.own.value)
	}
}

// encode reuses the buffer if it is large enough.
func encode(buffer []byte, row Row) ([]byte, error) {
	size := 1 + row.SizeVT()
	value := slices.Grow(buffer[:0], size)[:size]
	value[0] = rowFormat
	_, err := row.MarshalToSizedBufferVT(value[1:])
	return value, err
}

// Delete removes a row, if there is one.
func (b *Batch) Delete(key []byte) {
	if b.open() {
		b.work++
		b.set(key, nil)
	}
}

// DeleteRange removes the rows from lower up to, but not including, upper.
func (b *Batch) DeleteRange(lower, upper []byte) {
	if b.open() {
		b.work++
		b.deleteRange(lower, upper)
	}
}

func (b *Batch) set(key, value []byte) {
	own, table := b.own, tableOf(key)
	if len(key) > maxKeyBytes || table == endOfKeys {
		b.Fail(errors.New("a key is too long, or lies outside a group's rows"))
		return
	}
	t := own.forest.plant(table)
	if t.root == nil {
		own.written = append(own.written, uint8(table))
		if last := len(own.spare) - 1; last >= 0 {
			t.root, own.spare = own.spare[last], own.spare[:last]
		}
	}
	var p path
	t.locate(own.sharing(table), &p, key)
	t.put(own.sharing(table), &p, 0, key, value)
	own.bytes += rowOverheadBytes + len(key) + len(value)
}

func (b *Batch) deleteRange(lower, upper []byte) {
	if bytes.Compare(lower, upper) >= 0 {
		return
	}
	both := append(append(make([]byte, 0, len(lower)+len(upper)), lower...), upper...)
	own, s := b.own, span{both[:len(lower)], both[len(lower):]}
	for table, last := s.tables(); table <= last; table++ {
		own.forest.tree(table).removeRange(own.sharing(table), s, func(record) {})
	}
	// The copy of the list counts as memory, which keeps the list short.
	own.cleared = own.cleared.with(s)
	own.bytes += len(both) + len(own.cleared)*rowOverheadBytes
}

// Bytes is the memory that the writes so far take, those that were overwritten included.
func (b *Batch) Bytes() int {
	if b.db == nil {
		return 0
	}
	return b.own.bytes
}

// Writes returns the batch's writes so far, in a form that can be stored and given to Replay.
func (b *Batch) Writes() []byte {
	if !b.open() {
		return nil
	}
	var writes pebble.Batch // It serves only as a format.
	for _, s := range b.own.cleared {
		b.Fail(writes.DeleteRange(appendKey(nil, b.group, s.lower), b.prefixed(s.upper), nil))
	}
	slices.Sort(b.own.written)
	for r := range b.own.records {
		if r.isRow() {
			b.Fail(writes.Set(b.prefixed(r.key()), r.value(), nil))
		} else {
			b.Fail(writes.Delete(b.prefixed(r.key()), nil))
		}
	}
	return writes.Repr()
}

// Replay adds the writes of an earlier batch of the same group.
func (b *Batch) Replay(writes []byte) {
	var earlier pebble.Batch
	b.Fail(earlier.SetRepr(writes))
	for each := earlier.Reader(); b.readable(); {
		switch kind, key, value, more, err := each.Next(); {
		case !more:
			b.Fail(err)
			return
		case len(key) >= prefixBytes && (kind == pebble.InternalKeyKindSet || kind == pebble.InternalKeyKindDelete):
			b.set(key[prefixBytes:], value)
		case min(len(key), len(value)) >= prefixBytes && kind == pebble.InternalKeyKindRangeDelete:
			b.deleteRange(key[prefixBytes:], value[prefixBytes:])
		default:
			b.Fail(errors.New("the stored writes are malformed"))
		}
	}
}

// Commit makes the writes visible, unless anything has failed. They become durable with the next flush, if not before.
// It ends the use of the batch's cursors.
func (b *Batch) Commit() error {
	if b.open() && b.Err() == nil {
		if b.Fail(b.db.writer.awaitRoom()); b.err == nil {
			b.fetchWritten()
			b.apply()
		}
	}
	return b.Err()
}

func (b *Batch) apply() {
	g, redoBytes := b.rows, 0
	g.mu.Lock()
	g.unpin(b.pin)
	e := g.editLocked()
	defer e.done()
	for _, s := range b.own.cleared {
		e.deleteRange(s)
		redoBytes += g.redo.deleteRange(e.generation, s)
	}
	for r := range b.own.records {
		e.set(r.key(), r.value())
		redoBytes += g.redo.set(e.generation, r.key(), r.value())
	}
	g.show(&b.Reader)
	b.db.writer.grow(redoBytes)
}
