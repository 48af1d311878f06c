package tables

import (
	"bytes"
	"fmt"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
)

const (
	// writeBackFileBytes lets compactions take a write-back a part at a time.
	writeBackFileBytes = 8 << 20
	// A part gets no file of its own for less than this share of a generation, since each file costs a sync.
	leastPartShare    = 256
	writeBackCategory = vfs.DiskWriteCategory("write-back")
)

// save writes back the records that last changed up to a generation, and adds all later changes to the redo log.
//
// Commits go on beside it, and may overwrite such a record before its turn has come. That is why the rows go first: the
// generation ends only afterwards, so the log has whatever took that record's place.
func (w *writer) save(upTo generation) error {
	if w.now() >= lastGeneration {
		w.db.disk.fail(fmt.Errorf("%w: they have used up their generations", ErrDamaged))
	}
	files := &newFiles{db: w.db, folder: writeBackFolder, category: writeBackCategory}
	defer files.close()
	var rewritten []*group
	if upTo > w.written {
		rewritten = w.db.allGroups()
	}
	for _, g := range rewritten {
		if err := w.writeBack(files, g, upTo); err != nil {
			return err
		}
	}
	_ = files.end() // It sticks.
	rows, ended := files.writes, w.endGeneration()
	groups, redoBytes := w.db.allGroups(), 0
	for _, g := range groups {
		redoBytes += g.writeRedo(files, upTo, ended)
	}
	retired := 0
	for retired < len(w.flushes) && w.flushes[retired].upTo <= upTo {
		retired++
	}
	var excised pebble.KeyRange
	if retired > 0 {
		excised = redoUpTo(upTo)
	}
	if err := files.ingest(excised); err != nil {
		return err
	}
	w.db.writes.Add(rows)
	if w.written, w.flushes, w.lastFlush = upTo, w.flushes[retired:], time.Now(); redoBytes > 0 {
		w.logged(ended, redoBytes)
	}
	for _, g := range groups {
		g.markSaved(ended)
	}
	for _, g := range rewritten {
		g.markWritten(upTo)
	}
	return nil
}

// writeRedo writes the chunks that are later than one generation, and no later than another.
func (g *group) writeRedo(files *newFiles, after, upTo generation) (redoBytes int) {
	g.mu.Lock()
	chunks := g.redo.upTo(upTo)[len(g.redo.upTo(after)):]
	if len(chunks) > 0 {
		g.redo.saved = upTo
	}
	g.mu.Unlock()
	for i, c := range chunks {
		files.setChunk(redoKey(upTo, g.id, i), c.data)
		redoBytes += len(c.data)
	}
	return redoBytes
}

func (g *group) markSaved(upTo generation) {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.db.writer.grow(-g.redo.dropUpTo(upTo))
}

// writeBack writes all of a group's cleared spans, and the records that are due.
func (w *writer) writeBack(files *newFiles, g *group, upTo generation) error {
	g.mu.Lock()
	out := sortedChanges{
		files: files, group: g.id, parts: w.parts, leastPartBytes: uint64(w.generationBytes / leastPartShare),
		ahead: g.cleared, added: additions{to: [...]*filter{g.filter, g.nextFilter}},
	}
	g.writing, g.clearedSince = max(g.writing, upTo), nil
	g.rewrites++
	g.mu.Unlock()

	files.endBeyond(out.leastPartBytes)
	var due []byte
	unwritten := func(n *node) bool { return n.newest > w.written }
	for _, table := range g.tables(unwritten) {
		g.visitLeaves(table, unwritten, func(_ *editor, _ *tree, leaf *node, from int) {
			for i := from; i < leaf.len(); i++ {
				if r := leaf.record(i); w.written < r.stamp().changed() && r.stamp().changed() <= upTo {
					due = append(due, r[:r.sizeBytes()]...)
				}
			}
		}, func() bool {
			for r := range eachRecord(due) {
				out.write(r.key(), r.value())
			}
			due = due[:0]
			return files.err == nil && !w.db.disk.closing.Load()
		})
	}
	out.clearUpTo([]byte{endOfKeys})
	if out.added.flush(); w.db.disk.closing.Load() {
		return errClosed()
	}
	return files.err
}

// markWritten follows a write-back's arrival in Pebble, whose rows no longer need hiding.
func (g *group) markWritten(upTo generation) {
	g.mu.Lock()
	g.cleared = g.clearedSince
	g.rewrites++
	g.mu.Unlock()
	hasDeletions := func(n *node) bool { return n.deletions > 0 }
	for _, table := range g.tables(hasDeletions) {
		g.visitLeaves(table, hasDeletions, func(e *editor, t *tree, leaf *node, _ int) {
			t.prune(e.sharing, leaf, func(r record) bool { return !r.isRow() && r.stamp().changed() <= upTo })
		}, func() bool { return true })
	}
}

// sortedChanges writes one group's records and cleared spans. In one file a range deletion hides only what lies below,
// as a cleared span does, so no file ends within one.
type sortedChanges struct {
	files          *newFiles
	group          uint64
	parts          []string
	leastPartBytes uint64
	// ahead are the spans that have yet to be written. The last that was ends at clearedTo.
	ahead     spans
	clearedTo []byte
	added     additions
}

func (s *sortedChanges) write(key, value []byte) {
	s.clearUpTo(key)
	cleared := bytes.Compare(key, s.clearedTo) < 0
	if !cleared {
		s.reach(key)
	}
	if len(value) > 0 {
		s.added.add(hashOf(key))
		s.files.set(s.group, key, value)
	} else if !cleared {
		s.files.delete(s.group, key)
	}
	if !cleared {
		s.files.endBeyond(writeBackFileBytes)
	}
}

// clearUpTo writes the spans that begin at or before a key.
func (s *sortedChanges) clearUpTo(key []byte) {
	for ; len(s.ahead) > 0 && bytes.Compare(s.ahead[0].lower, key) <= 0; s.ahead = s.ahead[1:] {
		s.clearedTo = s.ahead[0].upper
		s.reach(s.ahead[0].lower)
		s.files.deleteRange(s.group, s.ahead[0])
	}
}

// reach ends the file if a key begins another part.
func (s *sortedChanges) reach(key []byte) {
	for ; len(s.parts) > 0 && s.parts[0] <= string(key); s.parts = s.parts[1:] {
		s.files.endBeyond(s.leastPartBytes)
	}
}

func groupRange(id uint64) pebble.KeyRange {
	return pebble.KeyRange{Start: appendKey(nil, id, nil), End: appendKey(nil, id, []byte{endOfKeys})}
}
