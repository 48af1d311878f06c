package tables

import (
	"bytes"
	"slices"
)

const (
	// A batch begins with an index of leastSlots, and leaves the next no more than keptScratchBytes of records unless it has needed more.
	leastSlots, keptScratchBytes, maxKeptScratchBytes = 128, 1 << 20, 16 << 20
	// rowOverheadBytes is about what a row takes in memory beside its key and value.
	rowOverheadBytes = 40
)

// scratch has a batch's own writes, in little memory that is all used again by the next batch, and so stays in the processor's cache.
type scratch struct {
	// records has one for each put and deletion, in their order. One that a later write has undone is dead, and the later one's
	// stamp is its offset plus 1. cleared hides the group's rows, but none of these.
	records []byte
	cleared spans
	bytes   int
	// ranges are the deletions that have made cleared, in their order.
	ranges []span
	// slots find each key's last record. One that is used has half of the key's hash, and then the offset plus 1.
	slots []uint64
	keys  int
	// written are the tables that have a record.
	written tableSet
	// sorted has the tables among those that a cursor has needed.
	sorted []sortedTable

	waiting changes
	read    []byte

	// These serve Batch.Changes.
	hasher          Hasher
	remembers       bool
	remembered      map[string][]byte
	rememberedBytes int
}

// sortedTable has the keys that were put in a table, up to an offset.
type sortedTable struct {
	keySet
	table, upTo int
}

func newScratch() *scratch { return &scratch{slots: make([]uint64, leastSlots)} }

func (s *scratch) has(table int) bool { return s.written.has(table) }

// slot returns the one that a key has, or else the one that it would get.
func (s *scratch) slot(key []byte, half uint32) *uint64 {
	for i := int(half); ; i++ {
		slot := &s.slots[i&(len(s.slots)-1)]
		if *slot == 0 || uint32(*slot>>32) == half && bytes.Equal(record(s.records[uint32(*slot)-1:]).key(), key) {
			return slot
		}
	}
}

// findBefore returns the last record of a key that lies before an offset, or nil.
func (s *scratch) findBefore(end int, key []byte, hash uint64) record {
	if !s.has(tableOf(key)) {
		return nil
	}
	for link := uint32(*s.slot(key, uint32(hash))); link != 0; {
		r := record(s.records[link-1:])
		if int(link) <= end {
			return r
		}
		link = uint32(r.stamp())
	}
	return nil
}

// add returns the value of a new record, to be filled in.
func (s *scratch) add(key []byte, valueBytes int) (value []byte) {
	if 2*s.keys >= len(s.slots) {
		s.growSlots()
	}
	half, table, offset := uint32(hashOf(key)), tableOf(key), len(s.records)
	slot := s.slot(key, half)
	earlier := uint32(*slot)
	if earlier != 0 {
		record(s.records[earlier-1:]).setState(stateDead)
	} else {
		s.keys++
	}
	*slot = uint64(half)<<32 | uint64(offset+1)
	var added record
	s.records, added = appendBlankRecord(s.records, stamp(earlier), key, valueBytes)
	s.written.add(table)
	s.bytes += rowOverheadBytes + len(key) + valueBytes
	return added.value()
}

func (s *scratch) growSlots() {
	size := 4 * len(s.slots)
	if size > cap(s.slots) {
		s.slots = make([]uint64, size)
	}
	s.slots = s.slots[:size]
	clear(s.slots)
	for offset, r := range eachRecord(s.records) {
		if !r.dead() {
			half := uint32(hashOf(r.key()))
			*s.slot(r.key(), half) = uint64(half)<<32 | uint64(offset+1)
		}
	}
}

// current yields each key's last record.
func (s *scratch) current(yield func(record) bool) {
	for _, r := range eachRecord(s.records) {
		if !r.dead() && !yield(r) {
			return
		}
	}
}

// inOrder returns the keys of a table's rows, with those that it had at any earlier call. Most batches never need them.
func (s *scratch) inOrder(table int) *keyNode {
	i := 0
	for i < len(s.sorted) && s.sorted[i].table != table {
		i++
	}
	if i == len(s.sorted) {
		s.sorted = slices.Grow(s.sorted, 1)[:i+1] // An earlier batch's leaf serves again.
		s.sorted[i].table, s.sorted[i].upTo = table, 0
	}
	t := &s.sorted[i]
	for _, r := range eachRecord(s.records[t.upTo:]) {
		if tableOf(r.key()) == table && !r.dead() && r.isRow() {
			t.add(r.key())
		}
	}
	t.upTo = len(s.records)
	return &t.root
}

// deleteRange keeps the span.
func (s *scratch) deleteRange(within span) {
	for table, last := within.tables(); table <= last; table++ {
		if !s.has(table) {
			continue
		}
		keys := &s.waiting.keys
		keys.truncate(0)
		s.inOrder(table).list(keys, within, s.keys)
		for i := range keys.len() {
			if key := keys.at(i); s.findBefore(len(s.records), key, hashOf(key)).isRow() {
				s.add(key, 0)
			}
		}
	}
	// The copy of the list counts as memory, which keeps the list short.
	s.cleared, s.ranges = s.cleared.with(within), append(s.ranges, within)
	s.bytes += len(within.lower) + len(within.upper) + len(s.cleared)*rowOverheadBytes
}

func (s *scratch) reset() {
	for i := range s.sorted {
		s.sorted[i].keySet = keySet{root: keyNode{run: s.sorted[i].root.run[:0]}}
	}
	// Large batches come in runs, and growing anew would allocate five times the size of each.
	if cap(s.records) > max(keptScratchBytes, min(2*len(s.records), maxKeptScratchBytes)) {
		s.records, s.slots, s.waiting = nil, make([]uint64, leastSlots), changes{}
	}
	s.records, s.slots, s.sorted = s.records[:0], s.slots[:leastSlots], s.sorted[:0]
	clear(s.slots)
	clear(s.written[:])
	s.cleared, s.ranges, s.bytes, s.keys = nil, nil, 0, 0
	s.remembers, s.rememberedBytes = false, 0
	clear(s.remembered)
}
