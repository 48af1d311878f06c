package tables

import (
	"slices"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"
)

// A reader sees its group as it was at one moment. Nothing is copied for that. While a moment is read, no record that it has is
// overwritten, so it consists of the records that lie before a position and still live, and of a list of those that have died since.

// epoch numbers a group's moments.
type epoch uint64

// pin is shared by the readers of one moment.
type pin struct {
	epoch   epoch
	readers atomic.Int32
	// asksPebble says that a view among them may.
	asksPebble atomic.Bool
	// changed are the tables that have a past for it.
	changed []*table
	// stored has Pebble's rows as they were, once they may have later changes. It is an iterator, not one of Pebble's snapshots:
	// an import takes rows from under those, and closing one waits for the manifest. err is why there is none.
	stored *pebble.Iterator
	err    error
}

// moment is a group as it was at one time.
type moment struct {
	pin                *pin
	forest             *forest
	cleared            spans
	filter             *filter
	rewrites           uint64
	writing            generation
	restWhole, partial bool // as the forest was
	crowded            bool // memory was
}

// past is a table as it was at a moment.
type past struct {
	epoch epoch
	end   position
	whole bool
	// gone only grows.
	gone []goneRecord
}

type goneRecord struct {
	record
	at position
}

// show gives a reader the present moment. It needs the lock, which may be shared.
func (g *group) show(r *Reader) {
	f := g.forest
	r.moment = moment{g.present, f, g.cleared, g.filter, g.rewrites, g.writing, f.restWhole, f.partial > 0, g.db.memory.crowded()}
	r.gone = nil
	g.present.readers.Add(1)
}

// unpin takes the lock, and shares it unless the reader was the last of a moment that has passed.
func (g *group) unpin(p *pin) {
	g.mu.RLock()
	last := p.readers.Add(-1) == 0 && p != g.present
	if g.mu.RUnlock(); last {
		g.mu.Lock()
		g.forgetPast(p)
		g.mu.Unlock()
		p.close()
	}
}

// unpinLocked needs the lock. It reports whether the pin must be closed.
func (g *group) unpinLocked(p *pin) (last bool) {
	if last = p.readers.Add(-1) == 0 && p != g.present; last {
		g.forgetPast(p)
	}
	return last
}

func (g *group) forgetPast(p *pin) {
	g.passed = slices.DeleteFunc(g.passed, func(each *pin) bool { return each == p })
	for _, t := range p.changed {
		t.pasts = slices.DeleteFunc(t.pasts, func(each past) bool { return each.epoch == p.epoch })
	}
}

// close may wait for Pebble's lock, so it comes after the group's.
func (p *pin) close() {
	if p.stored != nil {
		_ = p.stored.Close() // It has read nothing.
	}
}

// moveOn comes before any change, and leaves the present moment to its readers. It needs the lock.
func (g *group) moveOn() {
	if g.present.readers.Load() > 0 {
		g.passed, g.present = append(g.passed, g.present), &pin{epoch: g.present.epoch + 1}
	}
}

// holdStored comes before Pebble gets changes that the present readers must not see. It needs the lock.
func (g *group) holdStored() {
	g.moveOn()
	for _, p := range g.passed {
		if p.stored == nil && p.err == nil && p.asksPebble.Load() {
			p.stored, p.err = g.db.pebble.NewIter(nil)
		}
	}
}

// newIter returns one of Pebble's rows as they were at the reader's moment.
func (r *Reader) newIter(options *pebble.IterOptions) (*pebble.Iterator, error) {
	if r.stored != nil {
		return r.stored.Clone(pebble.CloneOptions{IterOptions: options})
	}
	g := r.rows
	g.mu.RLock()
	defer g.mu.RUnlock()
	if r.pin.err != nil {
		return nil, r.pin.err
	}
	return g.iterLike(r.pin.stored, options)
}

// iterLike returns one of the rows that a shared iterator has, or else of the latest.
func (g *group) iterLike(shared *pebble.Iterator, options *pebble.IterOptions) (*pebble.Iterator, error) {
	if shared == nil {
		return g.db.pebble.NewIter(options)
	}
	g.cloning.Lock()
	defer g.cloning.Unlock()
	return shared.Clone(pebble.CloneOptions{IterOptions: options})
}

// notePast comes before a change to a table. It needs the lock.
func (g *group) notePast(t *table) {
	for _, p := range g.passed {
		if p.epoch >= t.noted {
			t.pasts, p.changed = append(t.pasts, past{epoch: p.epoch, end: t.pages.end, whole: t.whole}), append(p.changed, t)
		}
	}
	t.noted = g.present.epoch
}

// table returns one and how it was, or nil if it was not there. It needs the lock, which may be shared.
func (m *moment) table(id int) (*table, past) {
	t := m.forest.tables[id]
	if t == nil || t.planted > m.pin.epoch {
		return nil, past{whole: m.restWhole}
	}
	for i := len(t.pasts) - 1; i >= 0 && t.pasts[i].epoch >= m.pin.epoch; i-- {
		if t.pasts[i].epoch == m.pin.epoch {
			return t, t.pasts[i]
		}
	}
	return t, past{end: t.pages.end, whole: t.whole}
}

// goneIndex finds the records of a table that have died since a reader's moment. The reader builds it when it first misses one,
// so commits pay nothing for it.
type goneIndex struct {
	records map[string]record
	// rows has the keys of those among the first sorted that are no deletions.
	rows   keySet
	sorted int
}

func (r *Reader) goneIndex(id int) *goneIndex {
	if r.gone == nil {
		r.gone = map[int]*goneIndex{}
	}
	if r.gone[id] == nil {
		r.gone[id] = &goneIndex{records: map[string]record{}}
	}
	return r.gone[id]
}

// find counts on a moment's having one record of a key at most.
func (x *goneIndex) find(gone []goneRecord, key []byte) record {
	for _, each := range gone[len(x.records):] {
		x.records[string(each.key())] = each.record
	}
	return x.records[string(key)]
}

func (x *goneIndex) inOrder(gone []goneRecord) *keyNode {
	for ; x.sorted < len(gone); x.sorted++ {
		if each := gone[x.sorted]; each.isRow() {
			x.rows.add(each.key())
		}
	}
	return &x.rows.root
}

// kept returns the record that memory had for a key at the reader's moment, or nil, and whether its table was whole.
func (r *Reader) kept(key []byte, hash uint64) (found record, whole bool) {
	r.rows.mu.RLock()
	t, then := r.table(tableOf(key))
	if t != nil {
		found = t.findBefore(then.end, key, tagOf(hash))
	}
	if r.rows.mu.RUnlock(); found == nil && len(then.gone) > 0 {
		found = r.goneIndex(tableOf(key)).find(then.gone, key)
	}
	return found, then.whole
}

// tables returns those that memory had at the reader's moment.
func (r *Reader) tables() (ids []int) {
	r.rows.mu.RLock()
	defer r.rows.mu.RUnlock()
	for id, t := range r.forest.planted {
		if t.planted <= r.pin.epoch {
			ids = append(ids, id)
		}
	}
	return ids
}

// allWhole reports whether memory had all the rows of some tables at the reader's moment.
func (r *Reader) allWhole(first, last int) bool {
	if !r.partial {
		return true
	}
	r.rows.mu.RLock()
	defer r.rows.mu.RUnlock()
	for id := first; id <= last; id++ {
		if _, then := r.table(id); !then.whole {
			return false
		}
	}
	return true
}
