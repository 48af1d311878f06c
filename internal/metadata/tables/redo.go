package tables

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"runtime"
	"slices"

	"github.com/cockroachdb/pebble/v2"
	"golang.org/x/sync/errgroup"
)

// The redo log makes changes durable in the order in which they were made, which costs little more than a copy. Each flush
// adds a file of it to Pebble, beyond every group's rows, where no compaction comes. Its keys are a generation, a group and a
// number, and its values are chunks. The first byte of a chunk is its kind.
const (
	// A chunk of changes has, for each, the sizes of two strings and then those. They are a key and its value, or the ends
	// of a deleted range. The first size is doubled, and odd for a range.
	changesChunk = 1
	// A replacedChunk voids the group's earlier ones, since Pebble has been given other rows.
	replacedChunk = 2

	firstChunkBytes, chunkBytes = 512, 64 << 10
	redoPrefixBytes             = prefixBytes + 1
	redoKeyBytes                = redoPrefixBytes + 4 + 8 + 4
)

func redoKey(g generation, group uint64, number int) []byte {
	key := binary.BigEndian.AppendUint32(appendKey(make([]byte, 0, redoKeyBytes), math.MaxUint64, []byte{endOfKeys}), uint32(g))
	return binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint64(key, group), uint32(number))
}

func isRedoKey(key []byte) bool { return bytes.Compare(key, redoKey(0, 0, 0)) >= 0 }

func redoUpTo(g generation) pebble.KeyRange {
	return pebble.KeyRange{Start: redoKey(0, 0, 0), End: redoKey(g+1, 0, 0)}
}

// redo has a group's changes that are not durable yet. Its methods return how many bytes they add or drop.
type redo struct {
	chunks []chunk
	// saved is the last generation in which the log on the disk has a chunk of the group.
	saved generation
}

type chunk struct {
	generation generation
	data       []byte
}

func (r *redo) set(g generation, key, value []byte) int { return r.add(g, 0, key, value) }

func (r *redo) deleteRange(g generation, s span) int { return r.add(g, 1, s.lower, s.upper) }

// add begins each generation with a small chunk, since most groups are nearly idle.
func (r *redo) add(g generation, isRange uint64, first, second []byte) (addedBytes int) {
	size, last := 2*binary.MaxVarintLen32+len(first)+len(second), len(r.chunks)-1
	if last < 0 || r.chunks[last].generation != g {
		addedBytes = firstChunkBytes
	} else if data := r.chunks[last].data; len(data)+size > cap(data) {
		addedBytes = min(2*cap(data), chunkBytes)
	}
	if addedBytes > 0 {
		addedBytes, last = max(addedBytes, 1+size), last+1
		r.chunks = append(r.chunks, chunk{g, append(make([]byte, 0, addedBytes), changesChunk)})
	}
	data := binary.AppendUvarint(binary.AppendUvarint(r.chunks[last].data, uint64(len(first))<<1|isRange), uint64(len(second)))
	r.chunks[last].data = append(append(data, first...), second...)
	return addedBytes
}

// upTo returns the chunks of a generation that has ended, and those before. They no longer change.
func (r *redo) upTo(g generation) []chunk {
	if later := slices.IndexFunc(r.chunks, func(c chunk) bool { return c.generation > g }); later >= 0 {
		return r.chunks[:later]
	}
	return r.chunks
}

func (r *redo) dropUpTo(g generation) (droppedBytes int) {
	dropped := r.upTo(g)
	for _, c := range dropped {
		droppedBytes += cap(c.data)
	}
	r.chunks = slices.Delete(r.chunks, 0, len(dropped))
	return droppedBytes
}

// replay makes again the changes that the redo log has. Pebble's rows may have some of them already, which does no harm.
// Each core takes some of the groups.
func (w *writer) replay() error {
	var workers errgroup.Group
	queues := make([]chan loggedChunk, runtime.GOMAXPROCS(0))
	for i := range queues {
		queues[i] = make(chan loggedChunk, queuedChunks/len(queues))
		workers.Go(func() (err error) {
			for c := range queues[i] {
				err = cmp.Or(err, c.replay())
			}
			return err
		})
	}
	err := w.readRedo(func(c loggedChunk) { queues[c.group.id%uint64(len(queues))] <- c })
	for _, queue := range queues {
		close(queue)
	}
	err = errors.Join(err, workers.Wait())
	w.endGeneration()
	return err
}

// queuedChunks are a few flushes' worth. In one flush a group's chunks lie together, so with fewer only one core would have work.
const queuedChunks = 1024

type loggedChunk struct {
	chunk
	group *group
}

// readRedo yields the log's chunks in order, and notes its flushes.
func (w *writer) readRedo(yield func(loggedChunk)) error {
	iter, err := w.db.pebble.NewIter(&pebble.IterOptions{LowerBound: redoKey(0, 0, 0)})
	if err != nil {
		return err
	}
	for valid := iter.First(); valid; valid = iter.Next() {
		key := iter.Key()
		data, err := iter.ValueAndErr()
		if err != nil || len(key) != redoKeyBytes || len(data) == 0 || data[0] != changesChunk && data[0] != replacedChunk {
			return errors.Join(cmp.Or(err, fmt.Errorf("chunk %x of the redo log has an unknown format", key)), iter.Close())
		}
		saved := generation(binary.BigEndian.Uint32(key[redoPrefixBytes:]))
		w.generation.Store(uint32(saved))
		w.logged(saved, len(data))
		yield(loggedChunk{chunk{saved, bytes.Clone(data)}, w.db.groupOf(binary.BigEndian.Uint64(key[redoPrefixBytes+4:]))})
	}
	return iter.Close()
}

func (c loggedChunk) replay() error {
	if c.data[0] == replacedChunk {
		c.group.forget()
		return nil
	}
	e := c.group.edit()
	defer e.done()
	e.generation, e.redo.saved = c.generation, c.generation
	return e.replay(c.data[1:])
}

func (e *editor) replay(data []byte) error {
	var waiting changes
	defer e.apply(&waiting)
	for len(data) > 0 {
		doubled, n := binary.Uvarint(data)
		secondBytes, m := binary.Uvarint(data[max(n, 0):])
		if rest := uint64(len(data) - n - m); min(n, m) <= 0 || doubled/2 > rest || secondBytes > rest-doubled/2 {
			return errors.New("a chunk of the redo log is malformed")
		}
		first, rest := data[n+m:][:doubled/2], data[n+m:][doubled/2:]
		if doubled%2 == 0 {
			e.add(&waiting, first, rest[:secondBytes])
		} else {
			e.apply(&waiting)
			e.deleteRange(span{first, rest[:secondBytes]})
		}
		data = rest[secondBytes:]
	}
	return nil
}
