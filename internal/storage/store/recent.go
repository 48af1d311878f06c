package store

import (
	"container/list"
	"maps"
	"slices"
	"sync"

	"github.com/tidewater-imaging/varve/internal/base/block"
)

// maxRecentBytes hold about 800,000 rows, which are a minute's at the highest load.
const maxRecentBytes, runOverheadBytes = 32 << 20, 200

const maxRecentSegments = 256

// recentRuns has the runs of the index that were last changed, each of them whole. Most that is asked of a shard is asked within
// seconds of its put: it is read, re-coded or read back, and trashed. Pebble gets a run only now and then.
//
// Only the holder of index.editing changes it, and so may read it without the lock.
type recentRuns struct {
	mu      sync.Mutex
	byFirst map[block.ShardName]*run
	// drops counts the runs that have left, after which an older iterator of Pebble's may be out of date.
	drops uint64

	byAge   list.List // of *run
	bytes   int
	unsaved []*run
	// bySegment has the runs that were written to each of the newest segments.
	bySegment map[segmentID][]*run
}

type run struct {
	rows    runRows
	unsaved bool
	written segmentID // last
	first   block.ShardName
	age     *list.Element
}

// noteWritten lists a run under the segment that it has got a record in. It may come to be there twice.
func (c *recentRuns) noteWritten(r *run, id segmentID) {
	if id == 0 || id == r.written {
		return
	}
	if r.written, c.bySegment[id] = id, append(c.bySegment[id], r); len(c.bySegment) > maxRecentSegments {
		delete(c.bySegment, slices.Min(slices.Collect(maps.Keys(c.bySegment))))
	}
}

// find reports whether it knows what a name has.
func (c *recentRuns) find(name block.ShardName) (p place, known bool, drops uint64) {
	c.mu.Lock()
	defer c.mu.Unlock()
	r, known := c.byFirst[runOf(name)]
	if known {
		p, _ = r.rows.find(name)
	}
	return p, known, c.drops
}

// adopt takes a run as Pebble has it.
func (c *recentRuns) adopt(first block.ShardName, rows runRows) *run {
	r := &run{first: first, rows: rows}
	r.age, c.bytes = c.byAge.PushBack(r), c.bytes+cap(rows)+runOverheadBytes
	c.mu.Lock()
	defer c.mu.Unlock()
	c.byFirst[first] = r
	return r
}

// change is a shard's new row.
type change struct {
	run  *run
	name block.ShardName
	place
	moved bool
}

func (c *recentRuns) apply(changes []change) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, ch := range changes {
		r := ch.run
		rows := r.rows.with(ch.name, ch.place)
		r.rows, c.bytes = rows, c.bytes+cap(rows)-cap(r.rows)
		if ch.moved {
			c.noteWritten(r, ch.at.segment)
		}
		if !r.unsaved {
			r.unsaved, c.unsaved = true, append(c.unsaved, r)
		}
	}
}

// takeUnsaved returns, in order of name, the runs that Pebble lacks.
func (c *recentRuns) takeUnsaved() (runs []*run) {
	runs, c.unsaved = c.unsaved, c.unsaved[:0]
	slices.SortFunc(runs, func(a, b *run) int { return a.first.Compare(b.first) })
	return runs
}

// saved says that Pebble has them.
func (c *recentRuns) saved(runs []*run) {
	for _, r := range runs {
		if r.unsaved = false; len(r.rows) == 0 {
			c.drop(r)
		}
	}
}

// trim drops the oldest runs while they take more than so much. Pebble must have all of them.
func (c *recentRuns) trim(maxBytes int) {
	for c.bytes > maxBytes {
		c.drop(c.byAge.Front().Value.(*run))
	}
}

func (c *recentRuns) drop(r *run) {
	c.byAge.Remove(r.age)
	c.bytes -= cap(r.rows) + runOverheadBytes
	c.mu.Lock()
	defer c.mu.Unlock()
	delete(c.byFirst, r.first)
	r.rows, r.age, c.drops = nil, nil, c.drops+1
}

// recentIn returns those of a segment's live records that the recent runs know of, some perhaps twice. It lets edits in between.
func (x *index) recentIn(id segmentID) (live []entry) {
	x.editing.Lock()
	runs := x.recent.bySegment[id]
	delete(x.recent.bySegment, id)
	x.editing.Unlock()
	for some := range slices.Chunk(runs, namesPerEdit) {
		x.editing.Lock()
		for _, r := range some {
			for name, p := range r.rows.all(r.first) {
				if p.at.segment == id {
					live = append(live, p.entry(name))
				}
			}
		}
		x.editing.Unlock()
	}
	return live
}
