package tables

import (
	"cmp"
	"slices"
	"sync/atomic"
)

const (
	// Rows take up to inflation times their bytes on the disk.
	inflation = 2
	// An eviction goes through pagesPerTurn while commits wait, and frees evictionStepBytes while flushes do.
	pagesPerTurn      = 1
	evictionStepBytes = 32 << 20
	// An idle group's table is worth as much as an unread one of a busy group that is idleDiscount times as large.
	idleDiscount = 64
)

// memory counts what the forests take.
type memory struct {
	writer                   *writer
	maxBytes, maxFilterBytes int64
	bytes                    atomic.Int64
}

func (m *memory) exceeded() bool { return m.bytes.Load() > m.maxBytes }

// crowded reports whether an eviction may come soon, and need to know which rows are of use.
func (m *memory) crowded() bool { return m.bytes.Load() > m.maxBytes/2 }

func (m *memory) wellExceeded() bool { return m.bytes.Load() > m.maxBytes+m.maxBytes/16 }

func (m *memory) farExceeded() bool { return m.bytes.Load() > m.maxBytes+m.maxBytes/8 }

func (m *memory) grow(bytes int) {
	if bytes != 0 && m.bytes.Add(int64(bytes)) > m.maxBytes && bytes > 0 {
		m.writer.signal()
	}
}

// hasRoomFor reports whether a table of that size on the disk may be loaded. A small one may push other rows out. So may
// a larger one that is scanned, since nothing less than the whole spares a scan its seek.
func (m *memory) hasRoomFor(diskBytes int64, scanned bool) bool {
	small := inflation*diskBytes <= m.maxBytes/32 && (scanned || diskBytes <= tinyTableBytes)
	return small && !m.exceeded() || m.bytes.Load()+inflation*diskBytes <= m.maxBytes*2/3
}

// mayDisplace reports whether memory has so many bytes that Pebble has too, in tables that spare far fewer seeks for their size than
// the one would which is to take their place. An import leaves memory full of whatever came last.
func (db *DB) mayDisplace(bytes int64, seeks uint32) bool {
	const margin = 4
	wantedBytes := db.memory.bytes.Load() + bytes - db.memory.maxBytes*7/8
	for _, g := range db.allGroups() {
		if wantedBytes <= 0 {
			break
		}
		wantedBytes -= g.writtenBytes(float64(seeks) / float64(bytes) / margin)
	}
	return wantedBytes <= 0
}

// writtenBytes counts the pages that an eviction could drop from the tables that are worth less than so much.
func (g *group) writtenBytes(worth float64) (bytes int64) {
	g.mu.RLock()
	defer g.mu.RUnlock()
	for table, t := range g.forest.planted {
		if float64(g.demand.spared[table].Load()) >= worth*float64(t.sizeBytes()) {
			continue
		}
		for _, number := range t.pages.inUse {
			if p := &t.pages.numbered[number]; p.newest <= g.written {
				bytes += int64(len(p.records))
			}
		}
	}
	return bytes
}

// resident is what memory has of one group's table.
type resident struct {
	group *group
	table int
	// worth is the seeks that each of its bytes has lately spared.
	worth float64
}

// evict frees an eighth of memory, by dropping records that Pebble has too. It begins with the tables that spare the fewest seeks
// for their size, and in a table with the oldest. If changes that have not been written back are in the way, it has them written.
//
// It takes one step, and leaves the tables that are still to go in w.evicting.
func (w *writer) evict() {
	m := &w.db.memory
	tables := w.evicting
	w.evicting = nil
	_ = w.alone(func() error { // Tables that have failed need no room.
		if tables == nil {
			tables = byWorth(w.db.allGroups())
		}
		var unwrittenBytes int64
		for i, t := range tables {
			wantedBytes := m.bytes.Load() - m.maxBytes*7/8
			if wantedBytes <= 0 || unwrittenBytes > m.maxBytes/2 {
				break
			}
			leftBytes, freed := t.group.evict(t.table, int(min(wantedBytes, evictionStepBytes)))
			if freed && wantedBytes > evictionStepBytes {
				w.evicting = tables[i:]
				w.signal()
				return nil
			}
			unwrittenBytes += leftBytes
		}
		if m.bytes.Load() > m.maxBytes*15/16 && (len(w.flushes) > 0 || w.unsavedBytes.Load() > 0) {
			w.wantsAll.Store(true)
			w.want()
		}
		return nil
	})
}

// byWorth returns the tables, the least first, and lets the seeks that they have spared or cost so far count half.
func byWorth(groups []*group) (tables []resident) {
	for _, g := range groups {
		g.mu.Lock()
		// Among tables that have spared nothing the tiny ones go last, since they free little and every commit needs them.
		credit := 1.0
		if g.idle = !g.used.Swap(false); g.idle {
			credit /= idleDiscount
		}
		for table, t := range g.forest.planted {
			spared := g.demand.spared[table].Load()
			seeks := &g.demand.seeks[table]
			seeks.Store(seeks.Load() - seeks.Load()/2)
			if g.demand.spared[table].Store(spared / 2); t.pages.sizeBytes > 0 {
				tables = append(tables, resident{g, table, (float64(spared) + credit) / float64(t.sizeBytes())})
			}
		}
		g.mu.Unlock()
	}
	slices.SortStableFunc(tables, func(a, b resident) int { return cmp.Compare(a.worth, b.worth) })
	return tables
}

// evict drops a table's records that Pebble has too, from its oldest page on, until so many bytes are free. It returns the size of what is left,
// and whether they are.
func (g *group) evict(id, wantedBytes int) (leftBytes int64, freed bool) {
	next, end := position(0), ^position(0)
	g.editInTurns(func(e *editor) bool {
		t := e.table(id)
		// What stays is moved to the end, and needs no second look.
		end = min(end, t.pages.end)
		for turn := 0; turn < pagesPerTurn && next < end && wantedBytes > 0; turn++ {
			sizeBytes := t.sizeBytes()
			next = e.evictPage(t, next)
			wantedBytes -= sizeBytes - t.sizeBytes()
		}
		t.shrink()
		leftBytes = int64(t.sizeBytes())
		return next < end && wantedBytes > 0
	})
	return leftBytes, wantedBytes <= 0
}

// evictPage takes the first that ends after a position, and returns its end.
func (e *editor) evictPage(t *table, from position) position {
	i := t.pages.firstFrom(from)
	if i == len(t.pages.inUse) {
		return ^position(0)
	}
	number := t.pages.inUse[i]
	end := t.pages.numbered[number].end()
	t.visit(number, e.isWritten, func(old entry) {
		if t.remove(&old); old.record.isRow() {
			e.forest.setWhole(&t.whole, false)
			e.loading = e.loading && t != e.forest.tables[e.loadingTable]
		}
	})
	t.cleanPage(number)
	return end
}
