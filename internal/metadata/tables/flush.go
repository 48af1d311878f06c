package tables

import (
	"cmp"
	"fmt"
	"time"

	"github.com/cockroachdb/pebble/v2"
)

// flush is one try at making every group's changes durable. Records that last changed up to the generation upTo are written back,
// and the later ones go into the redo log, under the generation that the flush has ended.
type flush struct {
	*writer
	upTo, ended generation
	rows        newFiles
	log         redoWriter
	due         dueRecords
	lookups     lookups
}

// groupFlush is a group's part in one.
type groupFlush struct {
	group *group
	// ended is the group's own last generation, and upTo is no later. The group had saved and written the others before.
	upTo, ended, saved, written generation
	unsavedBytes                int
	// deleted are the keys of the deletions that were written back.
	deleted keyList
}

// save writes back the records that last changed up to a generation, and adds all later changes to the redo log.
func (w *writer) save(upTo generation) error {
	if w.now() >= lastGeneration {
		w.db.disk.fail(fmt.Errorf("%w: they have used up their generations", ErrDamaged))
	}
	// A group that is made once the generation has ended has the next already, and could not part its changes at this flush.
	all := w.db.allGroups()
	f := flush{writer: w, upTo: upTo, ended: w.endGeneration(), rows: newFiles{db: w.db, folder: writeBackFolder, category: writeBackCategory}}
	f.log = redoWriter{files: f.rows, generation: f.ended}
	defer f.rows.close()
	defer f.log.files.close()
	var groups []*groupFlush
	for _, g := range all {
		groups = append(groups, f.write(g))
		if w.db.disk.closing.Load() {
			return errClosed()
		}
		if err := cmp.Or(f.rows.err, f.log.files.err); err != nil {
			return err
		}
	}
	if err := f.ingest(); err != nil {
		return err
	}
	for _, g := range groups {
		g.markSaved()
	}
	for _, g := range groups {
		g.dropDeletions()
	}
	return nil
}

// write takes a group as it is between two batches. Commits go on beside it, in the next generation.
func (f *flush) write(g *group) *groupFlush {
	r := &Reader{db: f.db, group: g.id, rows: g, expected: &f.lookups}
	g.mu.Lock()
	part := &groupFlush{group: g, upTo: min(f.upTo, g.generation), ended: g.generation, saved: g.saved, written: g.written, unsavedBytes: g.unsavedBytes}
	deletions := g.redo.deletions[len(g.redo.upTo(part.upTo)):]
	g.generation = f.ended + 1
	var out *sortedChanges
	if part.upTo > part.written {
		out = f.beginWriteBack(g, part.upTo)
	}
	g.show(r)
	g.mu.Unlock()
	defer g.unpin(r.pin)

	f.log.begin(g.id, deletions)
	for _, table := range r.tables() {
		f.writeTable(r, table, part, out)
	}
	if f.log.end() {
		g.redo.saved = f.ended
	}
	if out != nil {
		out.end()
	}
	return part
}

// writeTable has no out unless there is something to write back.
func (f *flush) writeTable(r *Reader, table int, part *groupFlush, out *sortedChanges) {
	since := part.saved + 1
	if out != nil {
		since = part.written + 1
	}
	for each := range r.records(table, since) {
		if changed := each.stamp().changed(); changed <= part.upTo {
			f.due.add(each)
		} else if changed > part.saved {
			f.log.add(each)
		}
		if f.db.disk.closing.Load() {
			return
		}
	}
	for each := range f.due.drain {
		if out.write(each.key(), each.value()); !each.isRow() {
			part.deleted.add(each.key())
		}
	}
}

// ingest gives Pebble the files, and drops the part of the redo log that has been written back.
func (f *flush) ingest() error {
	retired := 0
	for retired < len(f.flushes) && f.flushes[retired].upTo <= f.upTo {
		retired++
	}
	var excised pebble.KeyRange
	if retired > 0 {
		excised = redoUpTo(f.upTo)
	}
	f.rows.take(&f.log.files)
	if err := f.rows.ingest(excised); err != nil {
		return err
	}
	f.db.writes.Add(f.rows.writes)
	if f.written, f.flushes, f.lastFlush = f.upTo, f.flushes[retired:], time.Now(); f.log.bytes > 0 {
		f.logged(f.ended, f.log.bytes)
	}
	return nil
}

// markSaved follows the flush's arrival in Pebble, whose rows no longer need hiding if it had a write-back.
func (part *groupFlush) markSaved() {
	g := part.group
	g.mu.Lock()
	defer g.mu.Unlock()
	g.redo.dropUpTo(part.ended)
	g.saved, g.unsavedBytes = part.ended, g.unsavedBytes-part.unsavedBytes
	g.db.writer.grow(-part.unsavedBytes)
	if part.upTo > part.written {
		g.written, g.cleared = part.upTo, g.clearedSince
		g.rewrites++
	}
}

// dropDeletions frees those that have nothing left to hide.
func (part *groupFlush) dropDeletions() {
	var x lookups
	keys, next := &part.deleted, 0
	if keys.len() == 0 {
		return
	}
	part.group.editInTurns(func(e *editor) bool {
		for end := min(next+recordsPerTurn, keys.len()); next < end; next++ {
			if next%fetchKeys == 0 {
				for i := next; i < min(next+fetchKeys, end); i++ {
					x.add(keys.at(i))
				}
				x.fetch(e.forest, nil, true)
			}
			t := e.table(tableOf(keys.at(next)))
			if old := t.find(keys.at(next), tagOf(x.hashes[next%fetchKeys])); old.record != nil && !old.record.isRow() && e.isWritten(old.record) {
				t.remove(&old)
			}
		}
		return next < keys.len()
	})
}

// isWritten reports whether Pebble's rows say what a record does. It needs the lock.
func (g *group) isWritten(r record) bool { return r.stamp().changed() <= g.written }
