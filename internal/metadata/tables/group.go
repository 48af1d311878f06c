package tables

import (
	"slices"
	"sync"

	"github.com/cockroachdb/pebble/v2"
)

// group is what memory holds of one group's rows. A key's record in the forest says what it has. Without one it has
// nothing if its table is whole or it lies in a cleared span, and otherwise what Pebble has.
type group struct {
	db *DB
	id uint64

	// mu guards the fields below, and is held for each change to the forest. Nobody waits for the disk with it.
	mu     sync.Mutex
	forest *forest
	// pins are the moments of the open readers, in order. They need no lock, since no node that they have is changed.
	pins  []epoch
	epoch epoch
	// cleared hides rows that Pebble still has. clearedSince is what has been added since the last write-back began.
	cleared, clearedSince spans
	// Pebble may have the changes up to writing, or be about to get them.
	writing generation
	// rewrites counts the times that Pebble's rows have changed, or have begun to.
	rewrites uint64
	redo     redo
	// filter has every key that Pebble has, or is nil. nextFilter is being built to take its place.
	filter, nextFilter *filter
	// replaced has Pebble's old rows while an import gives it others.
	replaced *pebble.Iterator
	// loading is set while a table is copied from Pebble, until something is dropped from memory.
	loading bool
	// used says that there has been a reader since the last eviction.
	used bool

	demand demand
}

// groupOf never drops a group, since a view or a batch may be about to use it.
func (db *DB) groupOf(id uint64) *group {
	g, found := db.groups.Load(id)
	if !found {
		g, _ = db.groups.LoadOrStore(id, &group{db: db, id: id, epoch: 1, forest: newForest(1, false)})
	}
	return g.(*group)
}

// show gives a reader the present moment. It needs the lock.
func (g *group) show(r *Reader) {
	r.moment = moment{g.forest, g.cleared, g.filter, g.epoch, g.writing, g.rewrites, g.db.memory.crowded()}
	g.pins, g.epoch, g.used = append(g.pins, g.epoch), g.epoch+1, true
}

// unpin needs the lock.
func (g *group) unpin(pin epoch) {
	at, _ := slices.BinarySearch(g.pins, pin)
	g.pins = slices.Delete(g.pins, at, at+1)
}

// erase deletes every row, without a visit to each.
func (g *group) erase() {
	e := g.edit()
	defer e.done()
	e.drop(true)
	g.hide(allKeys())
	g.db.writer.grow(g.redo.deleteRange(e.generation, allKeys()))
}

// forget leaves the rows to Pebble alone, whatever has not been written back. No write-back may be under way.
func (g *group) forget() {
	e := g.edit()
	defer e.done()
	e.drop(false)
	g.db.writer.grow(-g.redo.dropUpTo(e.generation))
	g.cleared, g.clearedSince, g.nextFilter, g.replaced = nil, nil, nil, nil
	g.rewrites++
	g.setFilter(nil)
	g.demand.patience.Store(0)
}

// leavesPerTurn take about a tenth of a millisecond, for which a commit may have to wait.
const leavesPerTurn = 32

// visitLeaves shows visit a table's wanted leaves in order, and lets it change them. The lock is let go after every few,
// for between, which may end the visit. Records that change meanwhile may be seen or not, and the others are seen once.
func (g *group) visitLeaves(table int, wanted func(*node) bool, visit func(e *editor, t *tree, leaf *node, from int), between func() bool) {
	var next []byte
	for more := true; more; more = between() && more {
		e := g.edit()
		t := e.forest.tree(table)
		e.grownBytes -= t.bytes
		for range leavesPerTurn {
			leaf, from := t.root.first(next, wanted)
			if more = leaf != nil; !more {
				break
			}
			next = leaf.appendEnd(next[:0])
			visit(&e, t, leaf, from)
		}
		e.grownBytes += t.bytes
		e.done()
	}
}

// tables returns those whose roots are wanted.
func (g *group) tables(wanted func(*node) bool) (tables []int) {
	g.mu.Lock()
	defer g.mu.Unlock()
	for table, t := range g.forest.planted {
		if t.root != nil && wanted(t.root) {
			tables = append(tables, table)
		}
	}
	return tables
}

// hasUnsaved reports whether a crash would lose a change.
func (g *group) hasUnsaved() bool {
	g.mu.Lock()
	defer g.mu.Unlock()
	return len(g.redo.chunks) > 0
}

func (g *group) hasRecordsOrSpans() bool {
	g.mu.Lock()
	defer g.mu.Unlock()
	return len(g.forest.trees) > 1 || len(g.cleared) > 0
}
