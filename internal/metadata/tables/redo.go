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

// The redo log makes changes durable without sorting them, which costs little more than a copy. Each flush adds a file of it to Pebble,
// beyond every group's rows, where no compaction comes. For each group that has the deletions since the last flush, and then the records
// that have changed since, as they are now. Its keys are a generation, a group and a number, and its values are chunks.
// The first byte of a chunk is its kind.
const (
	// A chunk of changes has, for each, the sizes of two strings and then those. They are a key and its value, or the ends
	// of a deleted range. The first size is doubled, and odd for a range.
	changesChunk   = 1
	isKey, isRange = 0, 1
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

// changeBytes is about what a chunk takes for one.
func changeBytes(first, second []byte) int { return 2 + len(first) + len(second) }

func appendChange(to []byte, kind uint64, first, second []byte) []byte {
	to = binary.AppendUvarint(binary.AppendUvarint(to, uint64(len(first))<<1|kind), uint64(len(second)))
	return append(append(to, first...), second...)
}

// redo is a group's part in the log.
type redo struct {
	// deletions are those that have left no record, and are not durable yet.
	deletions []chunk
	// saved is the last generation in which the log on the disk may have a chunk of the group. The writer's token guards it.
	saved generation
}

type chunk struct {
	generation generation
	data       []byte
}

// logDeletion begins each generation with a small chunk, since most groups are nearly idle. It needs the lock.
func (g *group) logDeletion(kind uint64, first, second []byte) {
	r := &g.redo
	size, last, newBytes := 2*binary.MaxVarintLen32+len(first)+len(second), len(r.deletions)-1, 0
	if last < 0 || r.deletions[last].generation != g.generation {
		newBytes = firstChunkBytes
	} else if data := r.deletions[last].data; len(data)+size > cap(data) {
		newBytes = min(2*cap(data), chunkBytes)
	}
	if newBytes > 0 {
		r.deletions, last = append(r.deletions, chunk{g.generation, append(make([]byte, 0, max(newBytes, 1+size)), changesChunk)}), last+1
	}
	r.deletions[last].data = appendChange(r.deletions[last].data, kind, first, second)
	g.unsavedBytes += changeBytes(first, second)
}

// upTo returns the deletions of a generation that has ended, and of those before. They no longer change.
func (r *redo) upTo(g generation) []chunk {
	if later := slices.IndexFunc(r.deletions, func(c chunk) bool { return c.generation > g }); later >= 0 {
		return r.deletions[:later]
	}
	return r.deletions
}

func (r *redo) dropUpTo(g generation) { r.deletions = slices.Delete(r.deletions, 0, len(r.upTo(g))) }

// redoWriter writes one flush's part of the log, a group at a time.
type redoWriter struct {
	files         newFiles
	generation    generation
	group         uint64
	chunks, bytes int
	chunk         []byte
}

func (w *redoWriter) begin(group uint64, deletions []chunk) {
	w.group, w.chunks, w.chunk = group, 0, append(w.chunk[:0], changesChunk)
	for _, c := range deletions {
		w.write(c.data)
	}
}

func (w *redoWriter) add(r record) {
	if w.chunk = appendChange(w.chunk, isKey, r.key(), r.value()); len(w.chunk) >= chunkBytes {
		w.end()
	}
}

// end reports whether the group has had any chunk.
func (w *redoWriter) end() bool {
	if len(w.chunk) > 1 {
		w.write(w.chunk)
	}
	w.chunk = w.chunk[:1]
	return w.chunks > 0
}

func (w *redoWriter) write(data []byte) {
	w.files.setChunk(redoKey(w.generation, w.group, w.chunks), data)
	w.chunks, w.bytes = w.chunks+1, w.bytes+len(data)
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
	ended := w.endGeneration()
	for _, g := range w.db.allGroups() {
		g.saved, g.generation = ended, ended+1
	}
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
	err := e.replay(c.data[1:])
	e.redo.deletions, e.unsavedBytes = nil, 0
	return err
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
		if doubled%2 == isKey {
			e.add(&waiting, first, rest[:secondBytes])
		} else {
			e.apply(&waiting)
			e.deleteRange(&waiting.lookups, span{first, rest[:secondBytes]})
		}
		data = rest[secondBytes:]
	}
	return nil
}
