package tables

import (
	"bytes"
	"cmp"
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
)

const (
	// keptGenerations stay in memory once they are frozen, as long as they are of the usual size.
	keptGenerations = 5
	// writeBackFileBytes lets compactions take a generation a part at a time.
	writeBackFileBytes = 8 << 20
	// A part gets no file of its own for less than this share of a generation, since each file costs a sync.
	leastPartShare    = 256
	writeBackCategory = vfs.DiskWriteCategory("write-back")
)

// writer writes the memtables back. The active ones of all groups are a generation, so each group has memory by how
// much it uses. When that is full or a flush is asked for, each is frozen between two batches, their changes go in
// order into new files, and Pebble takes those in one durable step. So a crash leaves every group at some whole batch.
type writer struct {
	db              *DB
	generationBytes int64
	parts           []string
	activeBytes     atomic.Int64

	wake  chan struct{}
	token chan struct{} // held by whoever changes the rows that Pebble has
	stop  chan struct{} // closed when the tables are

	mu     sync.Mutex
	next   chan struct{} // closed once the generation that is active now has been written
	wanted bool          // somebody waits for that

	generation  uint64
	frozenBytes []int64 // of the generations in memory, oldest first
}

func newWriter(db *DB, generationBytes int64, parts []string) *writer {
	return &writer{
		db: db, generationBytes: generationBytes, parts: parts,
		wake: make(chan struct{}, 1), token: make(chan struct{}, 1), stop: make(chan struct{}), next: make(chan struct{}),
	}
}

func (w *writer) full() bool { return w.activeBytes.Load() >= w.generationBytes }

func (w *writer) grow(bytes int) {
	if after := w.activeBytes.Add(int64(bytes)); bytes > 0 && after >= w.generationBytes {
		w.signal()
	}
}

func (w *writer) signal() {
	select {
	case w.wake <- struct{}{}:
	default:
	}
}

// want has the active generation written back, and returns what is closed then.
func (w *writer) want() <-chan struct{} {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.wanted = true
	w.signal()
	return w.next
}

// flush returns once all that was committed before is durable.
func (w *writer) flush(ctx context.Context) error {
	select {
	case <-w.want():
	case <-w.db.disk.failed:
	case <-w.stop:
		return errClosed()
	case <-ctx.Done():
		return ctx.Err()
	}
	return w.db.disk.failure()
}

// awaitRoom holds commits back while writing is a whole generation behind, as on a full disk.
func (w *writer) awaitRoom() error {
	for w.activeBytes.Load() >= 2*w.generationBytes {
		select {
		case <-time.After(time.Millisecond):
		case <-w.db.disk.failed:
			return w.db.disk.failure()
		case <-w.stop:
			return errClosed()
		}
	}
	return nil
}

// alone runs a step while nothing else changes the rows that Pebble has.
func (w *writer) alone(step func() error) error {
	select {
	case w.token <- struct{}{}:
	case <-w.db.disk.failed:
		return w.db.disk.failure()
	case <-w.stop:
		return errClosed()
	}
	defer func() { <-w.token }()
	if err := w.db.disk.failure(); err != nil {
		return err
	}
	err := step() // It may seem to succeed on tables that have failed.
	return cmp.Or(w.db.disk.failure(), err)
}

func (w *writer) run() {
	for {
		select {
		case <-w.wake:
		case <-w.stop:
			return
		}
		w.mu.Lock()
		written, due := w.next, w.wanted || w.full()
		if due {
			w.next, w.wanted = make(chan struct{}), false
		}
		w.mu.Unlock()
		if !due {
			continue
		}
		if !w.writeBack(w.freeze()) {
			return
		}
		close(written)
	}
}

// freeze ends a generation, makes room for the next, and returns the groups in the order of their keys.
func (w *writer) freeze() (groups []*group) {
	var frozenBytes int64
	for _, g := range w.db.groups.Range {
		groups = append(groups, g.(*group))
		frozenBytes += int64(g.(*group).freeze(w.generation))
	}
	slices.SortFunc(groups, func(a, b *group) int { return cmp.Compare(a.id, b.id) })
	if frozenBytes == 0 {
		return nil
	}
	w.generation++
	w.frozenBytes = append(w.frozenBytes, frozenBytes)
	for len(w.frozenBytes) > keptGenerations || len(w.frozenBytes) > 1 && sum(w.frozenBytes) > w.generationBytes*(4*keptGenerations+1)/4 {
		w.frozenBytes = w.frozenBytes[1:]
	}
	for _, g := range groups {
		g.evict(w.generation - uint64(len(w.frozenBytes)))
	}
	// Only now is there room. Any sooner, commits could fill it while the oldest generations were still in memory.
	w.activeBytes.Add(-frozenBytes)
	return groups
}

func sum(numbers []int64) (total int64) {
	for _, n := range numbers {
		total += n
	}
	return total
}

// writeBack keeps trying, and reports false if the tables fail or close first. Between two tries, a group whose
// damaged file is in the way can be erased.
func (w *writer) writeBack(groups []*group) bool {
	for d := w.db.disk; len(groups) > 0; time.Sleep(retryPause) {
		w.awaitCompactions()
		err := w.alone(func() error { return w.write(groups) })
		if err == nil {
			break
		}
		if d.closing.Load() || d.failure() != nil {
			return false
		}
		d.backgroundError(err)
	}
	w.db.disk.layBallast()
	return true
}

// awaitCompactions keeps level 0 shallow. Pebble's own limit holds back only the writes that go through its memtable.
func (w *writer) awaitCompactions() {
	for d := w.db.disk; !d.closing.Load() && d.failure() == nil; time.Sleep(retryPause) {
		depth := w.db.pebble.Metrics().Levels[0].Sublevels
		if d.behind.Store(depth >= maxSublevels/4); depth < maxSublevels {
			return
		}
	}
}

func (w *writer) write(groups []*group) error {
	files := &newFiles{db: w.db, folder: writeBackFolder, category: writeBackCategory}
	defer files.close()
	for _, g := range groups {
		if frozen, current, next := g.unwritten(); frozen != nil {
			if err := w.writeGroup(files, g, frozen, current, next); err != nil {
				return err
			}
		}
	}
	if err := files.end(); err != nil {
		return err
	}
	if len(files.paths) > 0 {
		if err := w.db.pebble.Ingest(context.Background(), files.paths); err != nil {
			return err
		}
	}
	w.db.writes.Add(files.writes)
	for _, g := range groups {
		g.markWritten()
	}
	return nil
}

// writeGroup leaves out the deletion of a row that Pebble never had. In one file a range deletion hides only what lies
// below, as a cleared span does, so no file ends within one.
func (w *writer) writeGroup(files *newFiles, g *group, m *memtable, current, next *filter) error {
	id, ahead, parts := g.id, m.cleared, w.parts
	endPart := func() { files.endBeyond(uint64(w.generationBytes / leastPartShare)) }
	reach := func(key []byte) {
		for ; len(parts) > 0 && parts[0] <= string(key); parts = parts[1:] {
			endPart()
		}
	}
	endPart()
	var clearedTo []byte
	added := additions{to: [...]*filter{current, next}}
	defer added.flush()
	for key, value := range m.inOrder(&g.mu) {
		for ; len(ahead) > 0 && bytes.Compare(ahead[0].lower, key) <= 0; ahead = ahead[1:] {
			clearedTo = ahead[0].upper
			reach(ahead[0].lower)
			files.deleteRange(id, ahead[0])
		}
		cleared, hash := bytes.Compare(key, clearedTo) < 0, hashOf(key)
		if !cleared {
			reach(key)
		}
		if len(value) > 0 {
			added.add(hash)
			files.set(id, key, value)
		} else if !cleared && current.mayHave(hash) {
			files.delete(id, key)
		}
		if !cleared {
			files.endBeyond(writeBackFileBytes)
		}
		if w.db.disk.closing.Load() {
			return errClosed()
		}
	}
	for _, s := range ahead {
		reach(s.lower)
		files.deleteRange(id, s)
	}
	return files.err
}

func groupRange(id uint64) pebble.KeyRange {
	return pebble.KeyRange{Start: appendKey(nil, id, nil), End: appendKey(nil, id, []byte{endOfKeys})}
}
