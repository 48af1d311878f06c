package tables

import (
	"bytes"
	"time"
)

// editor changes a group's forest while its lock is held.
type editor struct {
	*group
	// changing are the tables that it has asked for. grownBytes leaves out their present sizes.
	changing               tableSet
	grownBytes, wasUnsaved int
}

// edit takes the lock, until done.
func (g *group) edit() editor {
	g.mu.Lock()
	return g.editLocked()
}

func (g *group) editLocked() editor {
	g.moveOn()
	return editor{group: g, wasUnsaved: g.unsavedBytes}
}

// table returns one that may be changed until done.
func (e *editor) table(id int) *table {
	if !e.changing.has(id) {
		e.begin(id)
	}
	return e.forest.tables[id]
}

func (e *editor) begin(id int) {
	e.changing.add(id)
	if t := e.forest.tables[id]; t == nil {
		e.forest.plant(id, e.present.epoch, bytes.IndexByte(e.db.unordered, byte(id)) >= 0)
	} else {
		e.notePast(t)
		e.grownBytes -= t.sizeBytes()
		if len(t.pages.inUse) > 0 {
			prefetchOne(&t.pages.numbered[t.pages.last], true)
			prefetchRow(t.pages.room, true)
		}
	}
}

// tidy ends the changes to tables.
func (e *editor) tidy() {
	for id := range e.changing.all {
		t := e.forest.tables[id]
		t.tidy()
		e.grownBytes += t.sizeBytes()
	}
	e.changing = tableSet{}
}

func (e *editor) done() {
	defer e.mu.Unlock()
	e.tidy()
	e.db.memory.grow(e.grownBytes)
	e.db.writer.grow(e.unsavedBytes - e.wasUnsaved)
}

// recordsPerTurn take about a fifth of a millisecond, for which a commit may have to wait.
const recordsPerTurn = 2048

// editInTurns repeats a step for as long as it has more to do.
func (g *group) editInTurns(step func(*editor) (more bool)) {
	for more := true; more && !g.db.disk.closing.Load(); {
		e := g.edit()
		began := time.Now()
		more = step(&e)
		e.done()
		if more {
			g.giveWayToBatch(time.Since(began))
		}
	}
}

// giveWayToBatch comes between two turns with the lock. A batch shares that for each lookup, and would make only one in each gap.
// So the gap is several times as long as the turn, unless memory is so short that commits would soon have to wait for room.
func (g *group) giveWayToBatch(turn time.Duration) {
	const gapsPerTurn = 3
	if g.batches.Load() == 0 {
		return
	}
	if g.db.memory.wellExceeded() {
		turn = 0
	}
	time.Sleep(min(max(gapsPerTurn*turn, restPause/4), 2*restPause))
}

// reachesPebble reports whether Pebble may have, or be about to get, a row with a record's key.
func (g *group) reachesPebble(r record) bool {
	return r.stamp()&stored != 0 || r.stamp().changed() <= g.writing
}

// changes are puts and deletions that wait to be looked up together.
type changes struct {
	lookups
	pairs [fetchKeys]struct{ key, value []byte }
}

// add has a change made by the next call of apply, if not sooner.
func (e *editor) add(c *changes, key, value []byte) {
	c.pairs[c.count].key, c.pairs[c.count].value = key, value
	if c.add(key); c.count == fetchKeys {
		e.apply(c)
	}
}

// apply makes the changes in their order.
func (e *editor) apply(c *changes) {
	count := c.count
	for _, id := range c.tables[:count] {
		e.table(int(id))
	}
	c.fetch(e.forest, e.filter, true)
	for i := range count {
		e.set(e.forest.tables[c.tables[i]], c.pairs[i].key, c.hashes[i], c.pairs[i].value)
	}
}

// set puts a row, or deletes it if the value is empty. A row that Pebble never had leaves nothing behind, but a note for the redo log.
func (e *editor) set(t *table, key []byte, hash uint64, value []byte) {
	made, old := e.generation.stamp(), t.find(key, tagOf(hash))
	found := old.record != nil
	if found && e.reachesPebble(old.record) || !found && !t.whole && e.filter.mayHave(key, hash) {
		made |= stored
	}
	if found && old.record.stamp().changed() == e.generation {
		e.unsavedBytes -= changeBytes(key, old.record.value())
	}
	if len(value) > 0 || made&stored != 0 {
		e.unsavedBytes += changeBytes(key, value)
		t.put(&old, made, key, value)
	} else if found {
		e.logDeletion(isKey, key, nil)
		t.remove(&old)
	}
}

// deleteRange leaves the deletions that are there. They still hide what Pebble has.
func (e *editor) deleteRange(x *lookups, s span) {
	inPebble := false
	for id, last := s.tables(); id <= last; id++ {
		inPebble = inPebble || !e.forest.isWhole(id)
		if e.forest.tables[id] != nil && e.removeRows(x, e.table(id), s) {
			inPebble = true
		}
	}
	if e.logDeletion(isRange, s.lower, s.upper); inPebble {
		e.hide(span{bytes.Clone(s.lower), bytes.Clone(s.upper)})
	}
}

// removeRows reports whether Pebble may have any of them.
func (e *editor) removeRows(x *lookups, t *table, within span) (inPebble bool) {
	for more := true; more; more = x.keys.len() == fetchKeys {
		for !t.order.ready() {
			t.sortSome()
		}
		x.keys.truncate(0)
		t.order.root.list(&x.keys, within, fetchKeys)
		x.fetchListed(e.forest)
		for i := range x.keys.len() {
			old := t.find(x.keys.at(i), tagOf(x.hashes[i]))
			inPebble = inPebble || e.reachesPebble(old.record)
			t.remove(&old)
		}
	}
	return inPebble
}

// hide needs the lock.
func (g *group) hide(more ...span) {
	g.cleared, g.clearedSince = g.cleared.with(more...), g.clearedSince.with(more...)
}

// keepCopies adds those of some records, which were read from Pebble, whose keys have not changed since.
func (e *editor) keepCopies(records []byte) {
	for _, r := range eachRecord(records) {
		t := e.table(tableOf(r.key()))
		if old := t.find(r.key(), tagOf(hashOf(r.key()))); old.record == nil && e.cleared.around(r.key()) == nil {
			t.put(&old, stored, r.key(), r.value())
		}
	}
}

// drop empties memory of the group's records, and leaves the old forest to its readers. The editor may have changed no table.
func (e *editor) drop(whole bool) {
	for _, t := range e.forest.planted {
		e.grownBytes -= t.sizeBytes()
	}
	e.forest, e.loading = newForest(whole), false
}
