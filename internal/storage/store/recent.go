package store

import (
	"cmp"
	"slices"
	"sync"

	"github.com/tidewater-imaging/varve/internal/base/block"
)

const (
	// maxRecentRows take about 25 MiB, and are half a minute's at the highest load. A run counts as runOverheadRows more.
	maxRecentRows, runOverheadRows = 512 << 10, 4
	// A run has the shards of up to 128 packs that one writer has numbered in a row.
	serialsPerRun = 128 * block.MaxSends
)

// recentRows has the rows of the index that were last changed. Most that is asked of a shard is asked within seconds of
// its put: it is read, re-coded or read back, and trashed. It also holds new rows until there are many for Pebble to take in order.
type recentRows struct {
	mu     sync.Mutex
	byName map[block.ShardName]*run // by first
	oldest []*run
	rows   int
	// unsaved are the runs that have rows which Pebble lacks, of which there are unsavedRows.
	unsaved     []*run
	unsavedRows int
	// drops counts the times that rows have left, after which an older iterator of Pebble's may be out of date.
	drops uint64
}

// run has rows that are mostly used together, in order.
type run struct {
	first   block.ShardName
	rows    []recentRow
	unsaved bool
}

// recentRow is a place, in less memory. The zero place stands for a row that has gone.
type recentRow struct {
	segment      segmentID
	trashed      stamp
	offset, size uint32
	serial       uint32 // from the run's first
	kind         recordKind
	unsaved      bool
}

func (r *recentRow) place() place {
	return place{position{r.segment, r.offset}, r.kind, int(r.size), r.trashed}
}

func runOf(name block.ShardName) (first block.ShardName, serial uint32) {
	serial = uint32(name.Serial % serialsPerRun)
	name.Serial -= uint64(serial)
	return name, serial
}

func (r *run) search(serial uint32) (at int, found bool) {
	if n := len(r.rows); n == 0 || r.rows[n-1].serial < serial {
		return n, false
	}
	return slices.BinarySearchFunc(r.rows, serial, func(row recentRow, serial uint32) int { return cmp.Compare(row.serial, serial) })
}

// find reports whether it knows what a name has.
func (c *recentRows) find(name block.ShardName) (p place, known bool, drops uint64) {
	first, serial := runOf(name)
	c.mu.Lock()
	defer c.mu.Unlock()
	if r := c.byName[first]; r != nil {
		if at, found := r.search(serial); found {
			return r.rows[at].place(), true, c.drops
		}
	}
	return place{}, false, c.drops
}

// change is a shard's new row.
type change struct {
	name block.ShardName
	place
}

// apply returns how many rows Pebble then lacks.
func (c *recentRows) apply(changes []change) (unsavedRows int) {
	c.mu.Lock()
	defer c.mu.Unlock()
	var r *run
	for _, ch := range changes {
		first, serial := runOf(ch.name)
		if r == nil || r.first != first {
			r = c.changing(first)
		}
		row := recentRow{ch.at.segment, ch.trashed, ch.at.offset, uint32(ch.size), serial, ch.kind, true}
		if at, found := r.search(serial); found {
			r.rows[at] = row
		} else {
			r.rows, c.rows = slices.Insert(r.rows, at, row), c.rows+1
		}
	}
	c.unsavedRows += len(changes)
	return c.unsavedRows
}

func (c *recentRows) changing(first block.ShardName) *run {
	r := c.byName[first]
	if r == nil {
		r = &run{first: first}
		c.byName[first], c.oldest, c.rows = r, append(c.oldest, r), c.rows+runOverheadRows
	}
	if !r.unsaved {
		r.unsaved, c.unsaved = true, append(c.unsaved, r)
	}
	return r
}

// takeUnsaved yields, in order of name, the rows that Pebble lacks.
func (c *recentRows) takeUnsaved(yield func(block.ShardName, place)) {
	c.mu.Lock()
	defer c.mu.Unlock()
	slices.SortFunc(c.unsaved, func(a, b *run) int { return a.first.Compare(b.first) })
	for _, r := range c.unsaved {
		for i := range r.rows {
			if row, name := &r.rows[i], r.first; row.unsaved {
				row.unsaved, name.Serial = false, name.Serial+uint64(row.serial)
				yield(name, row.place())
			}
		}
		r.unsaved = false
	}
	clear(c.unsaved)
	c.unsaved, c.unsavedRows = c.unsaved[:0], 0
}

// trim drops the oldest runs while there are more than so many rows. Pebble must have all of them.
func (c *recentRows) trim(maxRows int) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for ; c.rows > maxRows; c.drops++ {
		r := c.oldest[0]
		delete(c.byName, r.first)
		c.oldest[0], c.oldest, c.rows = nil, c.oldest[1:], c.rows-len(r.rows)-runOverheadRows
	}
}
