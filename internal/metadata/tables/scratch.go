package tables

import (
	"bytes"
	"slices"
)

const (
	// superseded is the stamp of a batch's record that a later write of the batch has undone. The others have none.
	superseded stamp = 1
	// A batch begins with an index of leastSlots, and leaves the next no more than keptScratchBytes of records.
	leastSlots, keptScratchBytes = 128, 1 << 20
)

// scratch has a batch's own writes, in little memory that is all used again by the next batch, and so stays in the processor's cache.
type scratch struct {
	// records has one for each put and deletion, in their order. cleared hides the group's rows, but none of these.
	records []byte
	cleared spans
	bytes   int
	// slots find each key's last record. One that is used has half of the key's hash, and then the offset plus 1.
	slots []uint64
	keys  int
	// written has a bit for each table that has a record.
	written [tableCount / 64]uint64
	// sorted has the tables among those that a cursor has needed.
	sorted []sortedTable

	expected expected
	waiting  changes
	read     []byte
}

// sortedTable has a table's records in order, up to an offset.
type sortedTable struct {
	tree
	sharing
	table, upTo int
}

func newScratch() *scratch { return &scratch{slots: make([]uint64, leastSlots)} }

func (s *scratch) has(table int) bool { return s.written[table/64]>>(table%64)&1 != 0 }

// slot returns the one that a key has, or else the one that it would get.
func (s *scratch) slot(key []byte, tag uint32) *uint64 {
	for i := int(tag); ; i++ {
		slot := &s.slots[i&(len(s.slots)-1)]
		if *slot == 0 || uint32(*slot>>32) == tag && bytes.Equal(s.recordOf(*slot).key(), key) {
			return slot
		}
	}
}

func (s *scratch) recordOf(slot uint64) record { return s.records[uint32(slot)-1:] }

// find returns a key's record, or nil.
func (s *scratch) find(key []byte) record {
	if !s.has(tableOf(key)) {
		return nil
	}
	if slot := *s.slot(key, uint32(hashOf(key))); slot != 0 && s.recordOf(slot).stamp() != superseded {
		return s.recordOf(slot)
	}
	return nil
}

// add returns the value of a new record, to be filled in.
func (s *scratch) add(key []byte, valueBytes int) (value []byte) {
	if 2*s.keys >= len(s.slots) {
		s.growSlots()
	}
	tag, table, offset := uint32(hashOf(key)), tableOf(key), len(s.records)
	slot := s.slot(key, tag)
	if *slot != 0 {
		s.recordOf(*slot).setStamp(superseded)
	} else {
		s.keys++
	}
	*slot = uint64(tag)<<32 | uint64(offset+1)
	s.records = appendBlankRecord(s.records, 0, key, valueBytes)
	s.written[table/64] |= 1 << (table % 64)
	s.bytes += rowOverheadBytes + len(key) + valueBytes
	return s.records[len(s.records)-valueBytes:]
}

func (s *scratch) growSlots() {
	size := 4 * len(s.slots)
	if size > cap(s.slots) {
		s.slots = make([]uint64, size)
	}
	s.slots, s.keys = s.slots[:size], 0
	clear(s.slots)
	for r := range s.current {
		tag := uint32(hashOf(r.key()))
		*s.slot(r.key(), tag) = uint64(tag)<<32 | uint64(len(s.records)-len(r)+1)
		s.keys++
	}
}

// current yields the records that are not superseded.
func (s *scratch) current(yield func(record) bool) {
	for r := range eachRecord(s.records) {
		if r.stamp() != superseded && !yield(r) {
			return
		}
	}
}

// sort brings a table's tree up to date. Most batches never need one.
func (s *scratch) sort(table int) *sortedTable {
	i := 0
	for i < len(s.sorted) && s.sorted[i].table != table {
		i++
	}
	if i == len(s.sorted) {
		s.sorted = slices.Grow(s.sorted, 1)[:i+1] // An earlier batch's root serves again.
		s.sorted[i].table, s.sorted[i].upTo, s.sorted[i].sharing = table, 0, sharing{now: s.sorted[i].now + 1}
	}
	var p path
	t := &s.sorted[i]
	for r := range eachRecord(s.records[t.upTo:]) {
		if tableOf(r.key()) == table && r.stamp() != superseded {
			t.locate(t.sharing, &p, r.key())
			t.put(t.sharing, &p, 0, r.key(), r.value())
		}
	}
	t.upTo = len(s.records)
	return t
}

// rootsOf appends to room. Later writes leave these trees as they are.
func (s *scratch) rootsOf(within span, room []*node) roots {
	first, last := within.tables()
	for table := first; table <= last; table++ {
		var root *node
		if s.has(table) {
			t := s.sort(table)
			if leaf, i := t.root.first(within.lower, anyNode); leaf != nil && within.has(leaf.key(i)) {
				root, t.sharing = t.root, sharing{now: t.now + 1, newestRead: t.now}
			}
		}
		room = append(room, root)
	}
	return roots{first, room}
}

func (s *scratch) deleteRange(within span) {
	for table, last := within.tables(); table <= last; table++ {
		if !s.has(table) {
			continue
		}
		t := s.sort(table)
		t.removeRange(t.sharing, within, func(sorted record) {
			if r := s.find(sorted.key()); r != nil {
				r.setStamp(superseded)
			}
		})
	}
	// The copy of the list counts as memory, which keeps the list short.
	s.cleared = s.cleared.with(within)
	s.bytes += len(within.lower) + len(within.upper) + len(s.cleared)*rowOverheadBytes
}

func (s *scratch) reset() {
	for i := range s.sorted {
		if n := s.sorted[i].root; n != nil && n.children == nil {
			n.truncate(0)
			n.data, n.large, n.liveBytes, n.rows, n.deletions = n.data[:0], nil, 0, 0, 0
		} else {
			s.sorted[i].root = nil
		}
	}
	if cap(s.records) > keptScratchBytes {
		s.records, s.slots = nil, make([]uint64, leastSlots)
	}
	s.records, s.slots, s.sorted = s.records[:0], s.slots[:leastSlots], s.sorted[:0]
	clear(s.slots)
	clear(s.written[:])
	s.cleared, s.bytes, s.keys = nil, 0, 0
	s.expected.reset()
}
