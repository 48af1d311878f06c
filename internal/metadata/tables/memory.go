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
	// An eviction looks at about sampledLeaves to choose what goes.
	sampledLeaves = 4096
)

// memory counts what the trees take.
type memory struct {
	writer                   *writer
	maxBytes, maxFilterBytes int64
	bytes, copiedBytes       atomic.Int64
}

func (m *memory) exceeded() bool { return m.bytes.Load() > m.maxBytes }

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
	group        *group
	table, bytes int
}

// evict frees a quarter of memory, by dropping the oldest of the records that Pebble has too. A row that is read often is
// fetched again, once for each turnover of memory. If changes that have not been written back are in the way, it has them written.
func (w *writer) evict() {
	m := &w.db.memory
	_ = w.alone(func() error { // Tables that have failed need no room.
		trees := m.evictable(w.db.allGroups())
		horizon := horizonFor(trees, w.written, m.bytes.Load()-m.maxBytes*3/4)
		for _, t := range trees {
			t.group.evict(t.table, func(r record) bool { return r.stamp().changed() <= w.written && r.stamp().generation() <= horizon })
		}
		if m.bytes.Load() > m.maxBytes*7/8 && (len(w.flushes) > 0 || w.unsavedBytes.Load() > 0) {
			w.wantsAll.Store(true)
			w.want()
		}
		return nil
	})
}

// evictable returns the trees that may lose records. Whole ones that are scanned, or tiny and of a group in use, are
// spared, the smallest first, up to half of memory.
func (m *memory) evictable(groups []*group) (trees []resident) {
	var spared []resident
	for _, g := range groups {
		g.mu.Lock()
		for table, t := range g.forest.planted {
			if r := (resident{g, table, t.bytes}); t.whole && g.used && (t.bytes <= tinyTableBytes || g.demand.wasScanned(table)) {
				spared = append(spared, r)
			} else if t.root != nil {
				trees = append(trees, r)
			}
		}
		if !g.used {
			g.setFilter(nil)
		}
		g.used = false
		for i := range g.demand.scanned {
			g.demand.scanned[i].Store(0)
		}
		g.mu.Unlock()
	}
	slices.SortStableFunc(spared, func(a, b resident) int { return cmp.Compare(a.bytes, b.bytes) })
	room := m.maxBytes / 2
	for _, r := range spared {
		if room -= int64(r.bytes); room < 0 {
			trees = append(trees, r)
		}
	}
	return trees
}

// horizonFor returns the generation up to which the trees must lose their records to free so many bytes.
func horizonFor(trees []resident, written generation, wantedBytes int64) (horizon generation) {
	total := 1
	for _, t := range trees {
		total += t.bytes
	}
	freed := map[generation]int64{}
	for _, t := range trees {
		t.group.mu.Lock()
		root, leaves := t.group.forest.tree(t.table).root, 1+t.bytes*sampledLeaves/total
		for i := 0; i < leaves && root != nil; i++ {
			leaf := root.leafAt((float64(i) + 0.5) / float64(leaves))
			for j := range leaf.len() {
				if made := leaf.record(j).stamp(); made.changed() <= written {
					freed[made.generation()] += int64(t.bytes / leaves / leaf.len())
				}
			}
		}
		t.group.mu.Unlock()
	}
	for _, horizon = range slices.Sorted(maps.Keys(freed)) {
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

func (g *group) evict(table int, old func(record) bool) {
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
}
