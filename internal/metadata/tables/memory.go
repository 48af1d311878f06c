package tables

import (
	"cmp"
	"maps"
	"slices"
	"sync/atomic"
)

const (
	// rowOverheadBytes is about what a row takes in a tree beside its key and value.
	rowOverheadBytes = 40
	// Rows take up to inflation times their bytes on the disk.
	inflation = 3
	// An eviction looks at up to sampledLeaves of a tree to choose what goes.
	sampledLeaves = 128
)

// memory counts what the trees take.
type memory struct {
	writer                   *writer
	maxBytes, maxFilterBytes int64
	bytes, copiedBytes       atomic.Int64
}

func (m *memory) exceeded() bool { return m.bytes.Load() > m.maxBytes }

// crowded reports whether an eviction may come soon, and need to know which rows are of use.
func (m *memory) crowded() bool { return m.bytes.Load() > m.maxBytes/2 }

func (m *memory) farExceeded() bool { return m.bytes.Load() > m.maxBytes+m.maxBytes/8 }

func (m *memory) grow(bytes int) {
	if bytes != 0 && m.bytes.Add(int64(bytes)) > m.maxBytes && bytes > 0 {
		m.writer.signal()
	}
}

// countCopies has generations pass where rows are only read too, so that an eviction can tell the older copies.
func (m *memory) countCopies(bytes int) {
	if m.copiedBytes.Add(int64(bytes)) >= m.writer.generationBytes {
		m.copiedBytes.Store(0)
		m.writer.endGeneration()
	}
}

// hasRoomFor reports whether a table of that size on the disk may be loaded. A small one may push other rows out. So may
// a larger one that is scanned, since nothing less than the whole spares a scan its seek.
func (m *memory) hasRoomFor(diskBytes int64, scanned bool) bool {
	small := inflation*diskBytes <= m.maxBytes/32 && (scanned || diskBytes <= tinyTableBytes)
	return small && !m.exceeded() || m.bytes.Load()+inflation*diskBytes <= m.maxBytes*2/3
}

// resident is one group's tree of a table.
type resident struct {
	group *group
	table int
	// worth is the seeks that each of its bytes has lately spared.
	worth float64
}

// evict frees an eighth of memory, by dropping records that Pebble has too. It begins with the trees that spare the fewest seeks
// for their size, and in a tree with the oldest. If changes that have not been written back are in the way, it has them written.
func (w *writer) evict() {
	m := &w.db.memory
	_ = w.alone(func() error { // Tables that have failed need no room.
		var unwrittenBytes int64
		for _, t := range byWorth(w.db.allGroups()) {
			wantedBytes := m.bytes.Load() - m.maxBytes*7/8
			if wantedBytes <= 0 || unwrittenBytes > m.maxBytes/2 {
				break
			}
			horizon := t.group.horizonFor(t.table, w.written, wantedBytes)
			unwrittenBytes += t.group.evict(t.table, func(r record) bool {
				return r.stamp().changed() <= w.written && r.stamp().generation() <= horizon
			})
		}
		if m.bytes.Load() > m.maxBytes*15/16 && (len(w.flushes) > 0 || w.unsavedBytes.Load() > 0) {
			w.wantsAll.Store(true)
			w.want()
		}
		return nil
	})
}

// byWorth returns the trees, the least first, and lets what they have done so far count half. An idle group gives up its filter.
func byWorth(groups []*group) (trees []resident) {
	for _, g := range groups {
		g.mu.Lock()
		for table, t := range g.forest.planted {
			spared := g.demand.spared[table].Load()
			if g.demand.spared[table].Store(spared / 2); g.used {
				spared++ // That keeps its tiny tables.
			}
			if t.root != nil {
				trees = append(trees, resident{g, table, float64(spared) / float64(t.bytes)})
			}
		}
		if !g.used {
			g.setFilter(nil)
		}
		g.used = false
		g.mu.Unlock()
	}
	slices.SortStableFunc(trees, func(a, b resident) int { return cmp.Compare(a.worth, b.worth) })
	return trees
}

// horizonFor returns the generation up to which a tree must lose its records to free so many bytes.
func (g *group) horizonFor(table int, written generation, wantedBytes int64) generation {
	g.mu.Lock()
	defer g.mu.Unlock()
	t, freed := g.forest.tree(table), map[generation]int64{}
	for i := 0; i < sampledLeaves && int64(t.bytes) > wantedBytes; i++ {
		leaf := t.root.leafAt((float64(i) + 0.5) / sampledLeaves)
		for j := range leaf.len() {
			if made := leaf.record(j).stamp(); made.changed() <= written {
				freed[made.generation()] += int64(t.bytes / sampledLeaves / leaf.len())
			}
		}
	}
	for _, horizon := range slices.Sorted(maps.Keys(freed)) {
		if wantedBytes -= freed[horizon]; wantedBytes <= 0 {
			return horizon
		}
	}
	return ^generation(0)
}

// leafAt returns the leaf that lies about so far, from 0 up to 1, through those below a node.
func (n *node) leafAt(part float64) *node {
	for n.children != nil {
		part *= float64(n.count + 1)
		i := min(int(part), n.len())
		n, part = n.children[i], part-float64(i)
	}
	return n
}

// evict returns the size of what is left.
func (g *group) evict(table int, old func(record) bool) (leftBytes int64) {
	g.visitLeaves(table, anyNode, func(e *editor, t *tree, leaf *node, _ int) {
		rows := t.root.rows
		if t.prune(e.sharing, leaf, old); t.root.rows < rows {
			e.forest.setWhole(t, false)
			e.loading = false
		}
	}, func() bool { return !g.db.disk.closing.Load() })
	e := g.edit()
	defer e.done()
	if t := e.forest.tree(table); t.root != nil && t.root.rows+t.root.deletions == 0 {
		e.grownBytes, t.root, t.bytes = -t.bytes, nil, 0
	}
	return int64(e.forest.tree(table).bytes)
}
