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

// Put writes a row.
func (b *Batch) Put(key []byte, row Row) {
	if b.writable(key) {
		b.work++
		b.Fail(encode(b.own.add(key, 1+row.SizeVT()), row))
	}
}

// PutValue is Put for a row that is encoded already.
func (b *Batch) PutValue(key, encoded []byte) {
	if b.writable(key) {
		b.work++
		value := b.own.add(key, 1+len(encoded))
		value[0] = rowFormat
		copy(value[1:], encoded)
	}
}

// encode fills a value that is one byte longer than the row.
func encode(value []byte, row Row) error {
	value[0] = rowFormat
	_, err := row.MarshalToSizedBufferVT(value[1:])
	return err
}

// Delete removes a row, if there is one.
func (b *Batch) Delete(key []byte) {
	if b.writable(key) {
		b.work++
		b.own.add(key, 0)
	}
}

// DeleteRange removes the rows from lower up to, but not including, upper.
func (b *Batch) DeleteRange(lower, upper []byte) {
	if b.open() {
		b.work++
		b.deleteRange(lower, upper)
	}
}

func (b *Batch) writable(key []byte) bool {
	if len(key) > maxKeyBytes || tableOf(key) == endOfKeys {
		b.Fail(errors.New("a key is too long, or lies outside a group's rows"))
		return false
	}
	return b.open()
}

func (b *Batch) deleteRange(lower, upper []byte) {
	if bytes.Compare(lower, upper) < 0 {
		both := append(append(make([]byte, 0, len(lower)+len(upper)), lower...), upper...)
		b.own.deleteRange(span{both[:len(lower)], both[len(lower):]})
	}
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
	for _, r := range slices.SortedFunc(b.own.current, byKey) {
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
			if b.writable(key[prefixBytes:]) {
				copy(b.own.add(key[prefixBytes:], len(value)), value)
			}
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
			b.apply()
		}
	}
	return b.Err()
}

func (b *Batch) apply() {
	g, waiting := b.rows, &b.own.waiting
	g.mu.Lock()
	if g.unpinLocked(b.pin) {
		defer b.pin.close()
	}
	e := g.editLocked()
	defer e.done()
	g.lastWritten = b.own.written
	g.forest.prefetch(&g.lastWritten)
	waiting.count = 0 // Those were only expected.
	for _, s := range b.own.cleared {
		e.deleteRange(&waiting.lookups, s)
	}
	for r := range b.own.current {
		e.add(waiting, r.key(), r.value())
	}
	e.apply(waiting)
	e.tidy()
	g.show(&b.Reader)
}
