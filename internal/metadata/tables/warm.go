package tables

import (
	"bytes"
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2"
)

const (
	// A seek in Pebble costs about as much as reading the keys of rowsPerSeek rows in order, or as loading loadBytesPerSeek.
	rowsPerSeek, loadBytesPerSeek = 128, 4 << 10
	// A group is looked at after leastSeeks, and then after twice as many each time, up to mostSeeks.
	leastSeeks, mostSeeks = 64, 8192
	// A table of under tinyTableBytes is not worth a second thought.
	tinyTableBytes = 32 << 10
	// Filters wait so long for a table that is being loaded, which may make one needless.
	patientFilters = 100 * time.Millisecond
)

// demand is what readers have asked of a group. It decides what memory keeps.
type demand struct {
	// seeks have reached Pebble in each table since it was last loaded, and misses are the lookups that found nothing there.
	seeks  [tableCount]atomic.Uint32
	misses atomic.Int64
	// spared counts the seeks that each table's records have saved while memory was crowded.
	spared [tableCount]atomic.Uint32
	// unheeded counts the seeks since the group was last looked at, of which it takes patience.
	unheeded, patience atomic.Int64
	// scanned has a bit for each table in which a cursor that kept to it has had to ask Pebble.
	scanned [tableCount / 64]atomic.Uint64
}

func (d *demand) wasScanned(table int) bool { return d.scanned[table/64].Load()>>(table%64)&1 != 0 }

func (r *Reader) noteScan(table int, whole bool) {
	if d := &r.rows.demand; !whole {
		d.scanned[table/64].Or(1 << (table % 64))
	} else if r.crowded {
		d.spared[table].Add(1)
	}
}

// sought counts a reader's seeks in Pebble, and now and then looks for what would spare them.
func (g *group) sought(seeks, misses int64) {
	db, d := g.db, &g.demand
	d.misses.Add(misses)
	patience := max(d.patience.Load(), leastSeeks)
	if d.unheeded.Add(seeks) < patience {
		return
	}
	d.unheeded.Store(0)
	d.patience.Store(min(2*patience, mostSeeks))
	db.wantFilters.add(g)
	if db.wantTables.add(g); db.warming.CompareAndSwap(false, true) {
		db.users.Go(db.warm) // The caller is one, so the tables are still open.
	}
}

// groupQueue has each group at most once.
type groupQueue struct {
	mu     sync.Mutex
	groups []*group
}

func (q *groupQueue) add(g *group) {
	q.mu.Lock()
	defer q.mu.Unlock()
	if !slices.Contains(q.groups, g) {
		q.groups = append(q.groups, g)
	}
}

func (q *groupQueue) takeAll() (groups []*group) {
	q.mu.Lock()
	defer q.mu.Unlock()
	groups, q.groups = q.groups, nil
	return groups
}

func (q *groupQueue) empty() bool {
	q.mu.Lock()
	defer q.mu.Unlock()
	return len(q.groups) == 0
}

// warm goes on until no group waits. So what an import has left undone is done in the lull after it, and not when the load returns.
func (db *DB) warm() {
	for more := true; more; {
		for _, g := range db.wantTables.takeAll() {
			if db.disk.closing.Load() {
				return
			}
			db.noteWarming(g.loadTables())
			db.renewFilters()
		}
		db.warming.Store(false)
		more = !db.wantTables.empty() && db.warming.CompareAndSwap(false, true)
	}
}

// noteWarming only logs a failure. Pebble has reported any damage, and readers go on asking it.
func (db *DB) noteWarming(err error) {
	if err != nil {
		db.disk.log.Debug("rows were not loaded", "error", err)
	}
}

func (g *group) newIter(within span) (*pebble.Iterator, error) {
	return g.db.pebble.NewIter(&pebble.IterOptions{LowerBound: appendKey(nil, g.id, within.lower), UpperBound: appendKey(nil, g.id, within.upper)})
}

func (g *group) diskBytes(within span) (int64, error) {
	size, err := g.db.pebble.EstimateDiskUsage(appendKey(nil, g.id, within.lower), appendKey(nil, g.id, within.upper))
	return int64(size), err
}

// loadTables makes those whole that fit in memory, once their seeks have cost as much as that does.
func (g *group) loadTables() error {
	var partial []int
	if err := g.db.writer.alone(func() (err error) {
		partial, err = g.findPartial()
		return err
	}); err != nil {
		return err
	}
	for _, table := range partial {
		size, err := g.diskBytes(tableSpan(table))
		if err == nil && g.worthLoading(table, size) {
			g.demand.spared[table].Add(g.demand.seeks[table].Swap(0)) // Else it would be the first to go again.
			err = g.load(table)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (g *group) worthLoading(table int, diskBytes int64) bool {
	m, seeks := &g.db.memory, g.demand.seeks[table].Load()
	if seeks == 0 && m.crowded() || diskBytes > tinyTableBytes+int64(seeks)*loadBytesPerSeek {
		return false
	}
	return m.hasRoomFor(diskBytes, g.demand.wasScanned(table)) ||
		seeks >= leastSeeks && inflation*diskBytes <= m.maxBytes/4 && g.db.mayDisplace(inflation*diskBytes, seeks)
}

// findPartial returns the tables that are not whole, after it has marked those of which Pebble has no row. It needs the token.
func (g *group) findPartial() (partial []int, err error) {
	iter, err := g.newIter(allKeys())
	if err != nil {
		return nil, err
	}
	var inPebble [tableCount]bool
	for valid := iter.First(); valid; {
		table := tableOf(iter.Key()[prefixBytes:])
		inPebble[table], valid = true, iter.SeekGE(appendKey(nil, g.id, tableSpan(table).upper))
	}
	if err := iter.Close(); err != nil {
		return nil, err
	}
	e := g.edit()
	defer e.done()
	for table, has := range inPebble {
		if has && !e.table(table).whole {
			partial = append(partial, table)
		} else if !has && e.forest.tables[table] != nil {
			e.forest.setWhole(&e.table(table).whole, true)
		}
	}
	e.forest.setWhole(&e.forest.restWhole, true)
	return partial, nil
}

// load copies a table's rows from Pebble, between flushes. It gives up if memory drops any meanwhile.
func (g *group) load(table int) error {
	g.mu.Lock()
	g.loading, g.loadingTable = true, table
	g.mu.Unlock()
	for rest, began := new(tableSpan(table)), time.Now(); rest != nil; g.db.disk.giveWay() {
		if err := g.db.writer.alone(func() (err error) {
			rest, err = g.loadSome(table, *rest)
			return err
		}); err != nil {
			return err
		}
		if time.Since(began) > patientFilters {
			g.db.renewFilters()
		}
	}
	return nil
}

// loadSome returns what is left to load, or nil. It needs the token.
func (g *group) loadSome(table int, within span) (rest *span, err error) {
	iter, err := g.newIter(within)
	if err != nil {
		return nil, err
	}
	var records []byte
	for valid := iter.First(); valid && err == nil; valid = iter.Next() {
		key := iter.Key()[prefixBytes:]
		if len(records) >= maxCopiesBytes {
			rest = &span{bytes.Clone(key), within.upper}
			break
		}
		var value []byte
		if value, err = iter.ValueAndErr(); err == nil && (len(value) == 0 || len(key) > maxKeyBytes) {
			err = errors.New("a row is malformed") // Memory would take it for a deletion, where a reader should fail.
		}
		records = appendRecord(records, 0, key, value)
	}
	if err = errors.Join(err, iter.Close()); err != nil {
		return nil, err
	}
	e := g.edit()
	defer e.done()
	if !g.loading {
		return nil, nil
	}
	if e.keepCopies(records); rest == nil {
		e.forest.setWhole(&e.table(table).whole, true)
	}
	return rest, nil
}
