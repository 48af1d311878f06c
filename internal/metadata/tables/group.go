package tables

import (
	"sync"
	"sync/atomic"
)

// maxCopyBytes leaves out rows that cost more to decode than to find.
const maxCopyBytes = 4 << 10

// group is what memory holds of one group's rows. From the top they lie in the active memtable, the frozen one, and
// Pebble. Writing the frozen one back changes no row, so a reader may have Pebble from before that or after.
type group struct {
	db *DB
	id uint64

	// mu guards the fields below and what the memtables hold. Nobody waits for the disk with it.
	mu     sync.Mutex
	active *memtable
	frozen *memtable // nil unless it is being written back
	// filter has every key that Pebble has, or is nil. nextFilter is being built to take its place.
	filter, nextFilter *filter
	// replacing says that Pebble's rows are about to be others, so nothing that is read of them may be kept.
	replacing bool

	// misses counts the lookups that Pebble has done in vain, of which patience are worth a new filter.
	misses, patience atomic.Int64
}

// groupOf never drops a group, since a view or a batch may be about to use it.
func (db *DB) groupOf(id uint64) *group {
	g, found := db.groups.Load(id)
	if !found {
		g, _ = db.groups.LoadOrStore(id, &group{db: db, id: id, active: &memtable{}})
	}
	return g.(*group)
}

// show gives a reader the present moment. It needs the lock.
func (g *group) show(r *Reader) {
	r.active, r.filter = g.active, g.filter
	r.layers = append(r.layers, g.active.now())
	if g.frozen != nil {
		r.layers = append(r.layers, g.frozen.now())
	}
}

// change runs a change to the active memtable, and counts its memory. It needs the lock.
func (g *group) change(change func()) {
	before := g.active.sizeBytes()
	change()
	g.db.writer.grow(g.active.sizeBytes() - before)
}

func (g *group) commit(batch *memtable) {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.change(func() { g.active.apply(batch) })
}

// note keeps what a reader has learned of the rows below the memtable that was active at its moment. That stays true for
// as long as the memtable is, since every change goes into it. A reader never waits for room.
func (g *group) note(active *memtable, keep func()) {
	g.mu.Lock()
	defer g.mu.Unlock()
	if g.active == active && !g.replacing && !g.db.writer.full() {
		g.change(keep)
	}
}

// freeze ends the active memtable's generation. The one before must have been written back. The caller takes the bytes off the count.
func (g *group) freeze(generation uint64) (bytes int) {
	g.mu.Lock()
	defer g.mu.Unlock()
	if bytes = g.active.sizeBytes(); bytes > 0 {
		g.active.generation = generation
		g.frozen, g.active = g.active, memtableAbove(g.active)
	}
	return bytes
}

// unwritten returns the frozen memtable, if any, and the filters that its keys must go into.
func (g *group) unwritten() (frozen *memtable, current, next *filter) {
	g.mu.Lock()
	defer g.mu.Unlock()
	return g.frozen, g.filter, g.nextFilter
}

func (g *group) hasChanges() bool {
	g.mu.Lock()
	defer g.mu.Unlock()
	return g.active.hasChanges() || g.frozen != nil
}

// markWritten follows the frozen memtable's arrival in Pebble.
func (g *group) markWritten() {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.frozen = nil
}

// evict forgets the generations before one. A group that has been idle for all the rest gives up its filter too.
func (g *group) evict(oldest uint64) {
	g.mu.Lock()
	defer g.mu.Unlock()
	// Every link is cut, or a long scan would keep all of them alive.
	for m, below := g.active, g.active.below.Load(); below != nil; m, below = below, below.below.Load() {
		if below.generation < oldest {
			m.below.Store(nil)
		}
	}
	if g.active.below.Load() == nil {
		g.setFilter(nil)
	}
}

// erase deletes every row, without a visit to each.
func (g *group) erase() {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.change(func() {
		g.active = memtableAbove(g.active.below.Load())
		g.active.hide(span{upper: []byte{endOfKeys}})
	})
}

// forget leaves the rows to Pebble alone, whatever has not been written back. No write-back may be under way.
func (g *group) forget(replacing bool) {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.change(func() { g.active = &memtable{} })
	g.frozen, g.nextFilter, g.replacing = nil, nil, replacing
	g.setFilter(nil)
}
