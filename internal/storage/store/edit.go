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
)

// edit is one atomic change of the index. Every row of a shard changes through it, so the
// segments' counts of live bytes agree with the rows, also after a crash.
type edit struct {
	finder
	changes []change                // with the zero place for a row that has gone
	latest  map[block.ShardName]int // the last of each name's, among the first `mapped`
	mapped  int
	live    map[segmentID]int64 // how much each count changes
	lots    []lot               // one without names has gone
	reached *checkpoint
	// droppedNames were in the rows of lots that have gone. Each took about as much room as a shard's row.
	droppedNames int
}

// maxUnsavedRows are few enough for Pebble to take in about a millisecond, for which a receipt may wait.
const maxUnsavedRows = 1024

// edit runs change alone, and applies all that it did or nothing. Pebble gets the rows of shards only when there are many,
// or a lot has changed.
func (x *index) edit(change func(*edit) error) error {
	x.editing.Lock()
	defer x.editing.Unlock()
	e := &x.lent
	clear(e.live)
	*e = edit{finder: x.finder(), changes: e.changes[:0], live: e.live}
	err := change(e)
	if e.close(); err != nil {
		return err
	}
	unsavedRows := x.recent.apply(e.changes)
	x.disk.accounts.addLive(e.live) // only now, since a segment may be removed once its count is zero
	for id := range e.live {
		x.recounted[id] = struct{}{}
	}
	x.reached = cmp.Or(e.reached, x.reached)
	x.editedRows.Add(int64(len(e.changes) + len(e.lots) + e.droppedNames))
	if unsavedRows < maxUnsavedRows && len(e.lots) == 0 && x.disk.starved.Load() == 0 {
		return nil
	}
	return x.saveLocked(e.lots)
}

// save gives Pebble every edit so far, as one batch. That is durable only with a flush.
func (x *index) save() error {
	x.editing.Lock()
	defer x.editing.Unlock()
	return x.saveLocked(nil)
}

func (x *index) saveLocked(lots []lot) error {
	w := rowWriter{batch: x.db.NewBatch()}
	if x.reached != nil {
		w.write([]byte(checkpointKey), place{at: x.reached.newer}.append(nil))
		w.write([]byte(olderTailKey), place{at: x.reached.older}.append(nil))
	}
	for _, id := range slices.Sorted(maps.Keys(x.recounted)) {
		w.count(id, x.disk.accounts.liveBytes(id))
	}
	x.recent.takeUnsaved(w.shard)
	for _, l := range lots {
		w.write(trashKey(l.at), l.encode())
	}
	clear(x.recounted)
	if x.reached = nil; x.disk.starved.Load() > 0 {
		x.backlogBytes.Add(int64(w.batch.Len()))
	} else {
		x.backlogBytes.Store(0)
	}
	if w.failure == nil && !w.batch.Empty() {
		w.failure = w.batch.Commit(pebble.NoSync)
	}
	if w.failure != nil {
		x.disk.fail(w.failure) // a later checkpoint would pass these rows by
	} else {
		x.recent.trim(maxRecentRows)
	}
	return errors.Join(w.failure, w.batch.Close())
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

func (w *rowWriter) shard(name block.ShardName, p place) {
	if w.key, w.row = name.Append(append(w.key[:0], shardKeys...)), w.row[:0]; p != (place{}) {
		w.row = p.append(w.row)
	}
	w.write(w.key, w.row)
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
		return e.changes[i].place, e.changes[i].place != place{}, nil
	}
	return e.finder.find(name)
}

// replace changes a shard's row. The zero place stands for no row.
func (e *edit) replace(name block.ShardName, before, after place) {
	e.changes = append(e.changes, change{name, after})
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
	for _, name := range names {
		before, found, err := e.finder.find(name)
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
