// Package tables keeps the state of all of a node's groups in one Pebble database, each group under its own
// prefix. Pebble's log is off: the Raft log is the only log, and a crash returns the tables to some
// earlier batch, from which the entries are applied again.
//
// Reads do not return errors one by one. The first failure sticks, and nothing that was read or
// written may be believed until Err has returned nil. That keeps state machines plain.
package tables

import (
	"encoding/binary"
	"errors"
	"fmt"
	"slices"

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

// Reader reads one group's rows. It is for one goroutine at a time.
//
// Keys that begin with a zero byte belong to consensus, and none may begin with 0xff.
type Reader struct {
	db *DB // nil once closed, or if the tables were
	// One of these is the source. A view is an iterator, not one of Pebble's snapshots: an import takes rows
	// from under those, and closing one waits for the manifest, which may be waiting for the disk.
	view  *pebble.Iterator
	batch *pebble.Batch
	// A view has the gaps that were known at the moment when it was made.
	gaps gaps
	made *moment

	group uint64
	key   []byte
	err   error
	work  int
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
	if r.view != nil {
		r.Fail(r.view.Close())
	} else {
		r.Fail(r.batch.Close())
	}
	r.db.readers.Add(-1)
	r.db.users.Done()
	r.db, r.gaps, r.made = nil, nil, nil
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
	if !r.readable() {
		return false
	}
	if r.view != nil {
		return r.seek(r.view, key, row)
	}
	value, closer, err := r.batch.Get(r.prefixed(key))
	if err != nil {
		if !errors.Is(err, pebble.ErrNotFound) {
			r.Fail(err)
		}
		return false
	}
	r.decode(key, value, row)
	r.Fail(closer.Close())
	return r.err == nil
}

// manyKeys is how many reads pay for an iterator of their own.
const manyKeys = 16

// GetEach reads the rows of some keys, and returns nil for each that has none. It costs least if the keys ascend: a
// lone Get opens every file that may have its key, while these keep their places from one key to the next.
func GetEach[R any, P interface {
	*R
	Row
}](r *Reader, keys [][]byte) []P {
	get := r.Get
	if len(keys) >= manyKeys {
		if c := r.cursor(nil, []byte{endOfKeys}); c.iter != nil {
			defer c.Close()
			get = func(key []byte, row Row) bool { return r.readable() && r.seek(c.iter, key, row) }
		}
	}
	rows := make([]P, len(keys))
	for i, key := range keys {
		if row := P(new(R)); get(key, row) {
			rows[i] = row
		}
	}
	return rows
}

func (r *Reader) seek(iter *pebble.Iterator, key []byte, row Row) bool {
	// To Pebble's default comparer the prefix is the whole key, so this is an exact search that uses the filters.
	if !iter.SeekPrefixGE(r.prefixed(key)) {
		r.Fail(iter.Error())
		return false
	}
	value, err := iter.ValueAndErr()
	r.Fail(err)
	r.decode(key, value, row)
	return r.err == nil
}

func (r *Reader) decode(key, value []byte, row Row) {
	r.work += len(value) / bytesPerWork
	if len(value) == 0 || value[0] != rowFormat {
		r.Fail(fmt.Errorf("row %q of group %x has an unknown format", key, r.group))
	} else if err := row.UnmarshalVT(value[1:]); err != nil {
		r.Fail(fmt.Errorf("row %q of group %x: %w", key, r.group, err))
	}
}

// prefixed begins every read, seek and write. Its result is valid until its next call.
func (r *Reader) prefixed(key []byte) []byte {
	r.work++
	r.key = appendKey(r.key[:0], r.group, key)
	return r.key
}

const prefixBytes = 8

func appendKey(to []byte, group uint64, key []byte) []byte {
	return append(binary.BigEndian.AppendUint64(to, group), key...)
}

// Batch is a set of writes to one group's rows that take effect together. It reads its own writes.
type Batch struct {
	Reader
	value []byte
}

// Put writes a row.
func (b *Batch) Put(key []byte, row Row) {
	var err error
	b.value, err = encode(b.value, row)
	b.Fail(err)
	if b.open() {
		b.Fail(b.batch.Set(b.prefixed(key), b.value, nil))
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
		b.Fail(b.batch.Delete(b.prefixed(key), nil))
	}
}

// DeleteRange removes the rows from lower up to, but not including, upper.
func (b *Batch) DeleteRange(lower, upper []byte) {
	if b.open() {
		b.Fail(b.batch.DeleteRange(appendKey(nil, b.group, lower), b.prefixed(upper), nil))
	}
}

// Writes returns the batch's writes so far, in a form that can be stored and given to Replay.
func (b *Batch) Writes() []byte {
	if !b.open() {
		return nil
	}
	return slices.Clone(b.batch.Repr())
}

// Replay adds the writes of an earlier batch of the same group.
func (b *Batch) Replay(writes []byte) {
	var earlier pebble.Batch
	b.Fail(earlier.SetRepr(writes))
	if b.open() && b.err == nil {
		b.Fail(b.batch.Apply(&earlier, nil))
	}
}

// Commit makes the writes visible, unless anything has failed. They become durable with the next flush.
func (b *Batch) Commit() error {
	if b.open() && b.Err() == nil {
		b.Fail(b.db.gapsOf(b.group).commit(b.batch))
	}
	return b.Err()
}

// Group says whose rows these are.
func (r *Reader) Group() uint64 { return r.group }
