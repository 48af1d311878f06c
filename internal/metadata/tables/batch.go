package tables

import (
	"bytes"
	"errors"
	"slices"
	"sync"

	"github.com/cockroachdb/pebble/v2"
)

// Batch is a set of writes to one group's rows that take effect together. It reads its own writes. While it is
// open, no other batch of the group may commit.
type Batch struct{ Reader }

// scratch is the memory that a batch leaves to the next.
type scratch struct {
	memtable
	value, read []byte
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
	b.own.set(key, hashOf(key), value)
	b.layers[0].last = b.own.last
}

func (b *Batch) deleteRange(lower, upper []byte) {
	if bytes.Compare(lower, upper) < 0 {
		b.own.deleteRange(span{bytes.Clone(lower), bytes.Clone(upper)})
		b.layers[0] = b.own.now()
	}
}

// Bytes is the memory that the writes so far take, those that were overwritten included.
func (b *Batch) Bytes() int {
	if b.db == nil {
		return 0
	}
	return b.own.sizeBytes()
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
	for key, value := range b.own.inOrder(new(sync.Mutex)) {
		if len(value) > 0 {
			b.Fail(writes.Set(b.prefixed(key), value, nil))
		} else {
			b.Fail(writes.Delete(b.prefixed(key), nil))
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
func (b *Batch) Commit() error {
	if b.open() && b.Err() == nil {
		if b.Fail(b.db.writer.awaitRoom()); b.err == nil {
			b.rows.commit(&b.own.memtable)
		}
	}
	return b.Err()
}
