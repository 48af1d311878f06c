package tables

import "bytes"

// editor changes a group's forest while its lock is held.
type editor struct {
	*group
	sharing
	generation generation
	grownBytes int
}

// edit takes the lock, until done.
func (g *group) edit() editor {
	g.mu.Lock()
	return g.editLocked()
}

func (g *group) editLocked() editor {
	e := editor{group: g, sharing: sharing{now: g.epoch}, generation: g.db.writer.now()}
	if n := len(g.pins); n > 0 {
		e.newestRead = g.pins[n-1]
	}
	if !e.owns(g.forest.epoch) {
		g.forest = g.forest.clone(e.now)
	}
	return e
}

func (e *editor) done() {
	e.mu.Unlock()
	e.db.memory.grow(e.grownBytes)
}

// reachesPebble reports whether Pebble may have, or be about to get, a row with a record's key.
func (g *group) reachesPebble(r record) bool {
	return r.stamp()&stored != 0 || r.stamp().changed() <= g.writing
}

// changes are puts and deletions that wait for one descent.
type changes struct {
	descent
	values [fetchKeys][]byte
}

// add has a change made by the next call of apply, if not sooner.
func (e *editor) add(c *changes, key, value []byte) {
	c.values[c.count] = value
	if c.add(e.forest.tree(tableOf(key)).root, key); c.count == fetchKeys {
		e.apply(c)
	}
}

// apply makes the changes in their order.
func (e *editor) apply(d *changes) {
	var shapes [fetchKeys]uint32
	for i, key := range d.keys[:d.count] {
		shapes[i] = e.forest.tree(tableOf(key)).shapes
	}
	d.run()
	var p path
	for i, key := range d.keys[:d.count] {
		t := e.forest.plant(tableOf(key))
		if e.grownBytes -= t.bytes; t.root != nil && t.shapes == shapes[i] {
			t.follow(&p, &d.at[i], key)
		} else {
			t.locate(e.sharing, &p, key)
		}
		e.set(t, &p, key, d.values[i])
		e.grownBytes += t.bytes
	}
	d.count = 0
}

// set puts a row, or deletes it if the value is empty. A row that Pebble never had leaves nothing behind.
func (e *editor) set(t *tree, p *path, key, value []byte) {
	made := e.generation.stamp()
	if p.found && e.reachesPebble(p.record()) || !p.found && !t.whole && e.filter.mayHave(hashOf(key)) {
		made |= stored
	}
	if len(value) > 0 || made&stored != 0 {
		t.put(e.sharing, p, made, key, value)
	} else if p.found {
		t.remove(e.sharing, p)
	}
}

func (e *editor) deleteRange(s span) {
	inPebble := false
	for table, last := s.tables(); table <= last; table++ {
		t := e.forest.tree(table)
		inPebble = inPebble || !t.whole
		e.grownBytes -= t.bytes
		t.removeRange(e.sharing, s, func(r record) { inPebble = inPebble || e.reachesPebble(r) })
		e.grownBytes += t.bytes
	}
	if inPebble {
		e.hide(span{bytes.Clone(s.lower), bytes.Clone(s.upper)})
	}
}

// hide needs the lock.
func (g *group) hide(more ...span) {
	g.cleared, g.clearedSince = g.cleared.with(more...), g.clearedSince.with(more...)
}

// keepCopies adds those of some records, which were read from Pebble, whose keys have not changed since.
func (e *editor) keepCopies(records []byte) {
	var p path
	for r := range eachRecord(records) {
		t := e.forest.plant(tableOf(r.key()))
		e.grownBytes -= t.bytes
		if t.locate(e.sharing, &p, r.key()); !p.found && e.cleared.around(r.key()) == nil {
			t.put(e.sharing, &p, e.generation.stamp()|stored|copied, r.key(), r.value())
		}
		e.grownBytes += t.bytes
	}
	e.db.memory.countCopies(len(records))
}

// drop empties memory of the group's records.
func (e *editor) drop(whole bool) {
	for _, t := range e.forest.planted {
		e.grownBytes -= t.bytes
	}
	e.forest, e.loading = newForest(e.now, whole), false
}
