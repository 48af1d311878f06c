package tables

import (
	"bytes"
	"slices"
)

// layer is a memtable as it was at one moment. Its methods need the group's lock.
type layer struct {
	m       *memtable
	last    ref
	cleared spans
}

func (m *memtable) now() layer { return layer{m, m.last, m.cleared} }

// version returns a key's version at the layer's moment, or 0. A copy is true of every moment.
func (l layer) version(record ref) ref {
	version := l.m.link(record)
	for version > l.last && !l.m.copied(version) {
		version = l.m.link(version)
	}
	return version
}

// get reports whether the layer settles what a key has, and if so returns its value, which is empty if it has none.
func (l layer) get(key []byte, hash uint64) (value []byte, settled bool) {
	var version ref
	if record := l.m.find(key, hash); record != 0 {
		version = l.version(record)
	}
	if (version == 0 || l.m.copied(version)) && l.cleared.around(key) != nil {
		return nil, true
	}
	if version == 0 {
		return nil, false
	}
	return l.m.data(version), true
}

// change returns what was done to a key up to the layer's moment, if anything.
func (l layer) change(record ref) (value []byte, changed bool) {
	if record > l.last {
		return nil, false
	}
	version := l.version(record)
	if version == 0 || l.m.copied(version) {
		return nil, false
	}
	return l.m.data(version), true
}

// dead reports whether a leaf had only deletions at the layer's moment, and has had no change since.
func (l layer) dead(f *leaf) bool {
	if f.deadSince == 0 {
		var since ref
		for _, record := range f.keys {
			newest := l.m.link(record)
			if since = max(since, newest); len(l.m.data(newest)) > 0 {
				return false
			}
		}
		f.deadSince = since
	}
	return f.deadSince <= l.last
}

// skipLeaves returns the first leaf, from one on, that is not both dead and within the cleared span.
func (l layer) skipLeaves(from int, within *span) int {
	o := &l.m.changed
	for last := o.leafOf(within.upper); from < last && l.dead(&o.leaves[from]); {
		from++
	}
	return from
}

// layerCursor walks a layer's changes below a key, but for deletions that a cleared span makes needless.
type layerCursor struct {
	layer
	upper []byte

	valid      bool
	record     ref
	key, value []byte

	at    position
	moves int // of the order when at was found
}

func (c *layerCursor) seek(key []byte) { c.settle(c.m.changed.search(c.m, key)) }

func (c *layerCursor) next() {
	o := &c.m.changed
	if o.moves != c.moves {
		c.at = o.search(c.m, c.key)
	}
	c.settle(o.after(c.at))
}

// settle stops at the first change at or after a place.
func (c *layerCursor) settle(p position) {
	o := &c.m.changed
	for c.valid = false; p.leaf < len(o.leaves); {
		if f := &o.leaves[p.leaf]; p.slot == 0 {
			// A leaf is not sorted for a cursor that would find nothing in it.
			if bytes.Compare(f.fence, c.upper) >= 0 {
				return
			}
			if slices.Min(f.keys) > c.last {
				p.leaf++
				continue
			}
			o.sortAround(c.m, p.leaf, nil)
		}
		record := o.leaves[p.leaf].keys[p.slot]
		key := c.m.data(record)
		if bytes.Compare(key, c.upper) >= 0 {
			return
		}
		value, changed := c.change(record)
		var needless *span
		if len(value) == 0 {
			needless = c.cleared.around(key)
		}
		if changed && needless == nil {
			c.valid, c.record, c.key, c.value, c.at, c.moves = true, record, key, value, p, o.moves
			return
		}
		if p = o.after(p); p.slot == 0 && needless != nil {
			p.leaf = c.skipLeaves(p.leaf, needless)
		}
	}
}

// lastRow returns the last key in a span at which the layer puts a row that is wanted, or nil.
func (l layer) lastRow(within span, wanted func(key []byte) bool) []byte {
	o := &l.m.changed
	for p := o.search(l.m, within.upper); p != (position{}); {
		p = o.before(l.m, p)
		record := o.leaves[p.leaf].keys[p.slot]
		key := l.m.data(record)
		if bytes.Compare(key, within.lower) < 0 {
			break
		}
		if value, _ := l.change(record); len(value) > 0 && wanted(key) {
			return key
		}
	}
	return nil
}
