package store

import (
	"cmp"
	"encoding/binary"
	"errors"
	"maps"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"github.com/tidewater-imaging/varve/internal/base/background"
	"github.com/tidewater-imaging/varve/internal/base/block"
	"github.com/tidewater-imaging/varve/internal/base/errs"
	"github.com/tidewater-imaging/varve/internal/base/prefetch"
)

// edit is one atomic change of the index. Every row of a shard changes through it, so the
// segments' counts of live bytes agree with the rows, also after a crash.
type edit struct {
	saved   finder
	last    *run                    // that was looked in
	changes []change                // with the zero place for a row that has gone
	latest  map[block.ShardName]int // the last of each name's, among the first `mapped`
	mapped  int
	live    map[segmentID]int64 // how much each count changes
	lots    []lot               // that are new
	emptied []stamp             // of the lots that have gone
	// droppedNames were in the rows of lots that have gone. Each took about as much room as a shard's row.
	droppedNames int
	// bytes is how much the store's holdings change.
	bytes shardBytes
}

// maxUnsavedRuns are few enough for Pebble to take in about a millisecond, for which a receipt may wait.
const maxUnsavedRuns = 1024

// edit runs change alone, and applies all that it did or nothing. Pebble gets the runs only when there are many.
// A crash must never leave a shard in the trash without its lot, so a new lot is saved at once, and an emptied one goes with the runs.
func (x *index) edit(change func(*edit) error) error {
	x.editing.Lock()
	defer x.editing.Unlock()
	e := &x.lent
	clear(e.live)
	*e = edit{saved: x.finder(), changes: e.changes[:0], live: e.live}
	err := change(e)
	if e.saved.close(); err != nil {
		return err
	}
	x.recent.apply(e.changes)
	x.disk.holdings.add(e.bytes)
	x.disk.accounts.addLive(e.live) // only now, since a segment may be removed once its count is zero
	for id, change := range e.live {
		if x.recounted[id] = struct{}{}; change < 0 && x.disk.accounts.account(id).dead() {
			delete(x.recent.bySegment, id)
		}
	}
	x.editedRows.Add(int64(len(e.changes) + len(e.lots) + len(e.emptied) + e.droppedNames))
	x.emptiedLots = append(x.emptiedLots, e.emptied...)
	if len(x.recent.unsaved) < maxUnsavedRuns && x.recent.bytes < x.recent.maxBytes*9/8 && x.disk.starved.Load() == 0 {
		return x.saveLots(e.lots)
	}
	return x.saveLocked(e.lots)
}

func (x *index) saveLots(lots []lot) error {
	for _, l := range lots {
		if err := x.db.Set(trashKey(l.at), l.encode(), pebble.NoSync); err != nil {
			x.disk.fail(err)
			return err
		}
	}
	return nil
}

// saveEmptiedLots takes them out of the sight of whoever scans the trash.
func (x *index) saveEmptiedLots() error {
	x.editing.Lock()
	defer x.editing.Unlock()
	if len(x.emptiedLots) == 0 {
		return nil
	}
	return x.saveLocked(nil)
}

// save gives Pebble every edit so far, as one batch. That is durable only with a flush.
func (x *index) save() error {
	x.editing.Lock()
	defer x.editing.Unlock()
	return x.saveLocked(nil)
}

func (x *index) saveLocked(lots []lot) error {
	w := rowWriter{batch: x.db.NewBatch()}
	for i := 0; x.reached != nil && i < tailCount; i++ {
		w.write([]byte{checkpointKeys[i]}, place{at: x.reached[i]}.append(nil))
	}
	for _, id := range slices.Sorted(maps.Keys(x.recounted)) {
		w.count(id, x.disk.accounts.liveBytes(id))
	}
	runs := x.recent.takeUnsaved()
	for i, r := range runs {
		prefetch.Bytes(runs[min(i+2, len(runs)-1)].rows)
		w.run(r)
	}
	for _, l := range lots {
		w.write(trashKey(l.at), l.encode())
	}
	for _, at := range x.emptiedLots {
		w.write(trashKey(at), nil)
	}
	x.emptiedLots = x.emptiedLots[:0]
	clear(x.recounted)
	if x.reached = nil; x.disk.starved.Load() == 0 {
		x.backlogBytes.Store(0)
	} else if !w.batch.Empty() {
		x.backlogBytes.Add(int64(w.batch.Len()))
	}
	if err := w.commit(); err != nil {
		x.recent.unsaved = runs
		x.disk.fail(err) // a later checkpoint would pass these rows by
		return err
	}
	x.recent.saved(runs)
	x.recent.trim(x.recent.maxBytes)
	return nil
}

// flush begins to make every edit so far durable.
func (x *index) flush() (flushed <-chan struct{}, err error) {
	if err := x.save(); err != nil {
		return nil, err
	}
	return x.db.AsyncFlush()
}

// rowWriter fills a batch. The first failure sticks.
type rowWriter struct {
	batch    *pebble.Batch
	key, row []byte
	failure  error
}

// write deletes the key if row is empty.
func (w *rowWriter) write(key, row []byte) {
	if len(row) == 0 {
		w.failure = cmp.Or(w.failure, w.batch.Delete(key, nil))
	} else {
		w.failure = cmp.Or(w.failure, w.batch.Set(key, row, nil))
	}
}

func (w *rowWriter) run(r *run) {
	if w.key, w.row = runKey(w.key[:0], r.first), w.row[:0]; len(r.rows) > 0 {
		w.row = append(append(w.row, rowFormat), r.rows...)
	}
	w.write(w.key, w.row)
}

func (w *rowWriter) commit() error {
	if w.failure == nil && !w.batch.Empty() {
		w.failure = w.batch.Commit(pebble.NoSync)
	}
	return errors.Join(w.failure, w.batch.Close())
}

// count writes a segment's live bytes. A dead segment has no row, so removing its file needs no edit.
func (w *rowWriter) count(id segmentID, liveBytes int64) {
	if w.key, w.row = binary.BigEndian.AppendUint64(append(w.key[:0], liveKeys...), uint64(id)), w.row[:0]; liveBytes != 0 {
		w.row = binary.LittleEndian.AppendUint64(append(w.row, rowFormat), uint64(liveBytes))
	}
	w.write(w.key, w.row)
}

// An index that cannot flush stops taking edits once its memory is full. Work that frees space may go
// further than work that does not, and both are refused before they would hang.
const (
	trashBacklogBytes   = 4 << 20
	freeingBacklogBytes = 8 << 20
)

func (x *index) admit(maxBacklogBytes int64) error {
	if x.disk.starved.Load() > 0 && x.backlogBytes.Load() > maxBacklogBytes {
		return errs.New(errs.Full, "the store's disk has no room for its index")
	}
	return x.disk.failure()
}

// find sees the edit's own changes. Most edits never ask for those, so they are mapped only here.
func (e *edit) find(name block.ShardName) (place, bool, error) {
	if e.latest == nil {
		e.latest = map[block.ShardName]int{}
	}
	for ; e.mapped < len(e.changes); e.mapped++ {
		e.latest[e.changes[e.mapped].name] = e.mapped
	}
	if i, changed := e.latest[name]; changed {
		e.last = e.changes[i].run
		return e.changes[i].place, e.changes[i].place != place{}, nil
	}
	return e.findUnchanged(name)
}

// findUnchanged is for a name that the edit has not changed. It brings the name's run into memory, where it stays for this edit.
func (e *edit) findUnchanged(name block.ShardName) (p place, found bool, err error) {
	if first := runOf(name); e.last == nil || e.last.first != first {
		if e.last, err = e.load(first); err != nil {
			return place{}, false, err
		}
	}
	p, found = e.last.rows.find(name)
	return p, found, nil
}

// expectEntries comes before each of some entries is looked up, and now and then fetches the runs of the next few.
func (e *edit) expectEntries(entries []entry, next int) {
	if next%fetchedAtOnce != 0 {
		return
	}
	names := make([]block.ShardName, 0, fetchedAtOnce)
	for i := next; i < min(next+fetchedAtOnce, len(entries)); i++ {
		names = append(names, entries[i].name)
	}
	e.saved.index.recent.byFirst.expect(names)
}

func (e *edit) load(first block.ShardName) (*run, error) {
	const usualRows = 8
	x := e.saved.index
	if r := x.recent.byFirst.find(first); r != nil {
		return r, nil
	}
	if x.novelty.certain(first) {
		return x.recent.adopt(first, make(runRows, 0, usualRows*runRowBytes)), nil
	}
	rows, err := e.saved.savedRun(first)
	if err != nil {
		return nil, err
	}
	return x.recent.adopt(first, slices.Clone(rows)), nil
}

// replace changes the row of the shard that was last looked for. The zero place stands for no row.
func (e *edit) replace(name block.ShardName, before, after place) {
	e.changes = append(e.changes, change{e.last, name, after, before.at != after.at})
	e.bytes.add(before, -1)
	e.bytes.add(after, +1)
	e.saved.index.disk.holdings.noteLeft(name, before, after)
	if before.at != after.at {
		e.tally(before, -1)
		e.tally(after, +1)
	}
}

func (e *edit) tally(p place, sign int64) {
	if p.at.segment != 0 {
		e.live[p.at.segment] += sign * int64(p.recordBytes())
	}
}

// namesPerEdit keeps a receipt, which needs an edit of its own, from waiting long behind the collector.
const namesPerEdit = 256

// update gives each of the named shards that exists the row that change makes of its present one.
func (x *index) update(names []block.ShardName, maxBacklogBytes int64, change func(block.ShardName, place) place) error {
	return x.inEdits(names, maxBacklogBytes, func(e *edit, some []block.ShardName) error { return e.update(some, change) })
}

// inEdits goes through names in order, since a row is much cheaper to find and to write just after its neighbour.
func (x *index) inEdits(names []block.ShardName, maxBacklogBytes int64, change func(*edit, []block.ShardName) error) error {
	var slice background.Slice
	names = slices.Clone(names)
	slices.SortFunc(names, block.ShardName.Compare)
	for some := range slices.Chunk(slices.Compact(names), namesPerEdit) {
		if err := x.admit(maxBacklogBytes); err != nil {
			return err
		}
		slice.GiveWay()
		if err := x.edit(func(e *edit) error { return change(e, some) }); err != nil {
			return err
		}
	}
	return nil
}

// update is for names that differ, and that the edit has not changed yet.
func (e *edit) update(names []block.ShardName, change func(block.ShardName, place) place) error {
	for i, name := range names {
		if i%fetchedAtOnce == 0 {
			e.saved.index.recent.byFirst.expect(names[i:min(i+fetchedAtOnce, len(names))])
		}
		before, found, err := e.findUnchanged(name)
		if err != nil {
			return err
		}
		if !found {
			continue
		}
		if after := change(name, before); after != before {
			e.replace(name, before, after)
		}
	}
	return nil
}
