package tables

import (
	"cmp"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"
)

// renewal is a filter in the making.
type renewal struct {
	group *group
	next  *filter
}

// renewFilters sees to the groups that have asked since the last call, and does nothing if none has.
func (db *DB) renewFilters() {
	var due []renewal
	var takenBytes int64
	for _, g := range db.wantFilters.takeAll() {
		if next, old := g.planFilter(takenBytes); next != nil {
			due, takenBytes = append(due, renewal{g, next}), takenBytes+next.sizeBytes()-old.sizeBytes()
		}
	}
	if len(due) > 0 {
		db.noteWarming(db.fill(due, func(r renewal, filled bool) {
			r.group.endFilling(r.next, filled)
			r.group.demand.misses.Store(0)
		}))
	}
}

// planFilter returns an empty one, once the lookups in which Pebble found nothing have cost as much as reading all the group's
// keys. This one rule serves a restart, a filter that has filled up, and a group not worth one.
func (g *group) planFilter(takenBytes int64) (next, old *filter) {
	diskBytes, err := g.bytesBesideHistory()
	rows := diskBytes/rowDiskBytes + leastRows
	g.mu.Lock()
	old, needless := g.filter, g.forest.partial == 0
	g.mu.Unlock()
	dueMisses := rows / rowsPerSeek
	if old == nil {
		dueMisses /= eagerness
	}
	if err != nil || g.demand.misses.Load() < max(dueMisses, leastSeeks) {
		return nil, nil
	}
	least := rows * leastFilterBitsPerRow / 8
	if needless || least > g.db.memory.maxFilterBytes {
		return nil, nil
	}
	takenBytes -= old.sizeBytes()
	free := g.db.freeFilterBytes(least+takenBytes) - takenBytes
	if free < least {
		return nil, nil
	}
	// A roomy filter must not leave the groups that come later with none.
	return &filter{words: make([]atomic.Uint64, max(least, min(rows*filterBitsPerRow/8, free/4))/8)}, old
}

func (g *group) bytesBesideHistory() (int64, error) {
	diskBytes, err := g.diskBytes(allKeys())
	for _, table := range g.db.layout.history {
		historyBytes, historyErr := g.diskBytes(tableSpan(int(table)))
		diskBytes, err = diskBytes-historyBytes, cmp.Or(err, historyErr)
	}
	return max(diskBytes, 0), err
}

// freeFilterBytes returns how many are free, once idle groups have given up their filters for so many. They do for no other
// reason: after a lull, every group would else have to read all its keys again, just as the load returns.
func (db *DB) freeFilterBytes(wantedBytes int64) int64 {
	free := func() int64 { return db.memory.maxFilterBytes - db.filterBytes.Load() }
	for _, g := range db.allGroups() {
		if free() >= wantedBytes {
			break
		}
		g.mu.Lock()
		if g.idle && !g.used.Load() {
			g.setFilter(nil)
		}
		g.mu.Unlock()
	}
	return free()
}

// endFilling puts a filter to use, unless an import has brought keys meanwhile that no write-back added to it.
func (g *group) endFilling(next *filter, filled bool) {
	g.mu.Lock()
	defer g.mu.Unlock()
	if filled && g.nextFilter == next {
		g.setFilter(next)
	}
	g.nextFilter = nil
}

// fill adds the keys that Pebble has between two write-backs, and every later one adds its own. All the filters begin in the same
// gap, since during an import the next is seconds away. ended is called for each.
func (db *DB) fill(due []renewal, ended func(r renewal, filled bool)) error {
	iters := make([]*pebble.Iterator, len(due))
	err := db.writer.alone(func() (err error) {
		for i := 0; i < len(due) && err == nil; i++ {
			g := due[i].group
			g.mu.Lock()
			g.nextFilter = due[i].next
			iters[i], err = g.newIter(allKeys())
			g.mu.Unlock()
		}
		return err
	})
	firstErr := err
	for i, r := range due {
		failure := err
		if iters[i] != nil {
			failure = cmp.Or(err, r.addKeys(iters[i]), iters[i].Close())
		}
		ended(r, failure == nil)
		firstErr = cmp.Or(firstErr, failure)
	}
	return firstErr
}
