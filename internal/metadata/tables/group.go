package tables

import (
	"sync"
	"sync/atomic"
	"unsafe"

	"github.com/cockroachdb/pebble/v2"
)

// group is what memory holds of one group's rows. A key's record in the forest says what it has. Without one it has
// nothing if its table is whole or it lies in a cleared span, and otherwise what Pebble has.
type group struct {
	db *DB
	id uint64
	// frozen says that it is that of a Frozen, and not the tables' own.
	frozen bool

	// batches counts those that are open. used says that there has been a reader since the last eviction.
	batches atomic.Int32
	used    atomic.Bool

	// mu guards the fields below. It is held for each change to the forest, and shared for each lookup. Nobody waits for the disk with it.
	mu     sync.RWMutex
	forest *forest
	// lastWritten are the tables that the last batch changed.
	lastWritten tableSet
	// present is for the next reader. passed are the earlier moments that are still read, in order.
	present *pin
	passed  []*pin
	// generation is that of the next change. Those up to saved are durable, and Pebble's rows have those up to written.
	// They may have those up to writing, or be about to get them.
	generation, saved, written, writing generation
	// unsavedBytes is about what the later changes will take in the redo log.
	unsavedBytes int
	// cleared hides rows that Pebble still has. clearedSince is what has been added since the last write-back began.
	cleared, clearedSince spans
	// rewrites counts the times that Pebble's rows have changed, or have begun to.
	rewrites uint64
	// filter has every key that Pebble has, or is nil. nextFilter is being built to take its place.
	filter, nextFilter *filter
	redo               redo
	// replaced has Pebble's old rows while an import gives it others. Views take turns at cloning it, or a pin's.
	replaced *pebble.Iterator
	cloning  sync.Mutex
	// loading is set while loadingTable is copied from Pebble, until one of its rows is dropped from memory.
	loading      bool
	loadingTable int
	// idle says that it had no reader between the last two evictions.
	idle bool

	demand demand
}

// groupOf never drops a group, since a view or a batch may be about to use it.
func (db *DB) groupOf(id uint64) *group {
	recent := &db.recentGroups[id%uint64(len(db.recentGroups))]
	if g := recent.Load(); g != nil && g.id == id {
		return g
	}
	g, found := db.groups.Load(id)
	if !found {
		g, _ = db.groups.LoadOrStore(id, &group{db: db, id: id, present: &pin{}, generation: db.writer.now(), forest: newForest(false)})
	}
	recent.Store(g.(*group))
	return g.(*group)
}

// open shows the present moment to a new reader.
func (g *group) open(r *Reader) {
	prefetchBytes(unsafe.Pointer(g), unsafe.Offsetof(g.replaced), r.own != nil)
	if r.own != nil {
		g.batches.Add(1)
	}
	if !g.used.Load() {
		g.used.Store(true)
	}
	g.mu.RLock()
	defer g.mu.RUnlock()
	if g.show(r); r.own != nil {
		g.forest.prefetch(&g.lastWritten)
	}
	if r.own != nil || !r.partial {
		return
	}
	if g.present.asksPebble.Store(true); g.replaced != nil {
		r.stored, r.err = g.iterLike(g.replaced, lookupOptions())
	}
}

// erase deletes every row, without a visit to each.
func (g *group) erase() {
	e := g.edit()
	defer e.done()
	e.drop(true)
	g.hide(allKeys())
	g.logDeletion(isRange, nil, allKeys().upper)
}

// forget leaves the rows to Pebble alone, whatever has not been written back. No flush may be under way.
func (g *group) forget() {
	e := g.edit()
	defer e.done()
	e.drop(false)
	g.redo.deletions, g.unsavedBytes, g.generation = nil, 0, g.db.writer.now()
	g.cleared, g.clearedSince, g.nextFilter, g.replaced = nil, nil, nil, nil
	g.rewrites++
	g.setFilter(nil)
	g.demand.patience.Store(0)
}

// hasUnsaved reports whether a crash would lose a change.
func (g *group) hasUnsaved() bool {
	g.mu.RLock()
	defer g.mu.RUnlock()
	return g.unsavedBytes > 0
}

func (g *group) hasRecordsOrSpans() bool {
	g.mu.RLock()
	defer g.mu.RUnlock()
	return g.forest.tables != [tableCount]*table{} || len(g.cleared) > 0
}
