package store

import (
	"encoding/binary"
	"errors"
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
	batch   *pebble.Batch
	changed map[block.ShardName]place // the zero place for a row that has gone
	live    map[segmentID]int64       // how much each count changes
	failure error
	row     []byte
	// droppedNames were in the rows of lots that have gone. Each took about as much room as a shard's row.
	droppedNames int
}

// edit runs change alone, and applies all that it did or nothing.
func (x *index) edit(change func(*edit) error) error {
	x.editing.Lock()
	defer x.editing.Unlock()
	e := &edit{finder: x.finder(), batch: x.db.NewBatch(), changed: x.changed, live: map[segmentID]int64{}}
	clear(e.changed)
	err := change(e)
	e.close()
	for id, bytes := range e.live {
		e.count(id, x.disk.accounts.liveBytes(id)+bytes)
	}
	if err = errors.Join(err, e.failure); err == nil {
		if x.disk.starved.Load() > 0 {
			x.backlogBytes.Add(int64(e.batch.Len()))
		} else {
			x.backlogBytes.Store(0)
		}
		err = e.batch.Commit(pebble.NoSync)
	}
	if err == nil {
		// Counted after the commit, or a shrinking that began in between would strike off what it did not see.
		x.editedRows.Add(int64(e.batch.Count()) + int64(e.droppedNames))
		x.disk.accounts.addLive(e.live) // only now, since a segment may be removed once its count is zero
	}
	return errors.Join(err, e.batch.Close())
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

func (e *edit) find(name block.ShardName) (place, bool, error) {
	if p, changed := e.changed[name]; changed {
		return p, p != place{}, nil
	}
	return e.finder.find(name)
}

// replace changes a shard's row. The zero place stands for no row.
func (e *edit) replace(name block.ShardName, before, after place) {
	e.changed[name] = after
	if before.at != after.at {
		e.tally(before, -1)
		e.tally(after, +1)
	}
	e.key = name.Append(append(e.key[:0], shardKeys...))
	if after == (place{}) {
		e.write(e.key, nil)
		return
	}
	e.row = after.append(e.row[:0])
	e.write(e.key, e.row)
}

func (e *edit) tally(p place, sign int64) {
	if p.at.segment != 0 {
		e.live[p.at.segment] += sign * int64(p.recordBytes())
	}
}

// count writes a segment's live bytes. A dead segment has no row, so removing its file needs no edit.
func (e *edit) count(id segmentID, liveBytes int64) {
	var row []byte
	if liveBytes != 0 {
		row = binary.LittleEndian.AppendUint64([]byte{rowFormat}, uint64(liveBytes))
	}
	e.write(binary.BigEndian.AppendUint64([]byte(liveKeys), uint64(id)), row)
}

// reach records that the log holds no record before `end` that the index has not seen.
func (e *edit) reach(end position) { e.write([]byte(checkpointKey), place{at: end}.append(nil)) }

// write deletes the key if row is nil.
func (e *edit) write(key, row []byte) {
	if row == nil {
		e.failure = errors.Join(e.failure, e.batch.Delete(key, nil))
	} else {
		e.failure = errors.Join(e.failure, e.batch.Set(key, row, nil))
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
	for some := range slices.Chunk(slices.SortedFunc(slices.Values(names), block.ShardName.Compare), namesPerEdit) {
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

func (e *edit) update(names []block.ShardName, change func(block.ShardName, place) place) error {
	for _, name := range names {
		before, found, err := e.find(name)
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
