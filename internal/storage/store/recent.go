package store

import (
	"maps"
	"slices"
	"sync"

	"github.com/tidewater-imaging/varve/internal/base/block"
	"github.com/tidewater-imaging/varve/internal/base/prefetch"
)

// leastRecentBytes hold about 600,000 rows.
const leastRecentBytes, runOverheadBytes = 32 << 20, 160

const maxRecentSegments = 256

// recentRuns has the runs of the index that were last changed, each of them whole. Most that is asked of a shard is asked within
// seconds of its put: it is read, re-coded or read back, and trashed. Pebble gets a run only now and then.
//
// Only the holder of index.editing changes it, and so may read it without the lock.
type recentRuns struct {
	mu      sync.Mutex
	byFirst runTable
	// drops counts the runs that have left, after which an older iterator of Pebble's may be out of date.
	drops uint64

	// byAge closes the ring of runs, and so is older than the oldest and newer than the newest.
	byAge           run
	bytes, maxBytes int
	unsaved         []*run
	// bySegment has the runs that were written to each of the newest segments that have live records.
	bySegment map[segmentID][]*run
}

type run struct {
	rows         runRows
	older, newer *run
	first        block.ShardName
	written      segmentID // last
	unsaved      bool
}

func newRecentRuns(maxBytes int) *recentRuns {
	c := &recentRuns{byFirst: newRunTable(), maxBytes: max(maxBytes, leastRecentBytes), bySegment: map[segmentID][]*run{}}
	c.byAge.older, c.byAge.newer = &c.byAge, &c.byAge
	return c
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
	r := c.byFirst.find(runOf(name))
	if r != nil {
		prefetch.Bytes(r.rows)
		p, _ = r.rows.find(name)
	}
	return p, r != nil, c.drops
}

// expect comes before find is asked about some names.
func (c *recentRuns) expect(names []block.ShardName) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.byFirst.expect(names)
}

// adopt takes a run as Pebble has it.
func (c *recentRuns) adopt(first block.ShardName, rows runRows) *run {
	r := &run{first: first, rows: rows, older: c.byAge.older, newer: &c.byAge}
	r.older.newer, r.newer.older, c.bytes = r, r, c.bytes+cap(rows)+runOverheadBytes
	c.mu.Lock()
	defer c.mu.Unlock()
	c.byFirst.add(r)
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
		c.drop(c.byAge.newer)
	}
}

func (c *recentRuns) drop(r *run) {
	r.older.newer, r.newer.older = r.newer, r.older
	c.bytes -= cap(r.rows) + runOverheadBytes
	c.mu.Lock()
	defer c.mu.Unlock()
	c.byFirst.remove(r)
	r.rows, r.older, r.newer, c.drops = nil, nil, nil, c.drops+1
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
			prefetch.Bytes(r.rows)
		}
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
