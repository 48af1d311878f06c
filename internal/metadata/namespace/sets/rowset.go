// Package sets has the two containers that a namespace's entries use on every commit: the rows that an entry has touched,
// and an ordered set of numbers.
//
// Both keep an order that depends only on what was put in, never on a hash. So replicas that go through one do the same work.
package sets

import (
	"hash/maphash"
	"slices"
)

// fewRows are found sooner by a search than by a hash.
const fewRows = 8

// RowSet has the rows of one table that an entry or a query has touched, in that order. It uses their memory again.
type RowSet[Key comparable, Row any] struct {
	Keys []Key
	// Rows has spare ones beyond its length.
	Rows []*Row
	// Once there are more than a few, slots has each one's place plus 1, by its hash. A map is slower to fill and to empty.
	slots []uint32
	seed  maphash.Seed
	// last is the place of the last that was found. Most passes go through them in their order.
	last int
}

func (s *RowSet[Key, Row]) Find(key Key) *Row {
	for i := s.last; i < min(s.last+2, len(s.Keys)); i++ {
		if s.Keys[i] == key {
			s.last = i
			return s.Rows[i]
		}
	}
	var i int
	if len(s.slots) == 0 {
		i = slices.Index(s.Keys, key)
	} else {
		i = int(*s.slot(key)) - 1
	}
	if i < 0 {
		return nil
	}
	s.last = i
	return s.Rows[i]
}

// slot returns the one that a key has, or else the one that it would get.
func (s *RowSet[Key, Row]) slot(key Key) *uint32 {
	for i := maphash.Comparable(s.seed, key); ; i++ {
		if slot := &s.slots[i&uint64(len(s.slots)-1)]; *slot == 0 || s.Keys[*slot-1] == key {
			return slot
		}
	}
}

// Ensure returns a key's row, which is empty if it had none.
func (s *RowSet[Key, Row]) Ensure(key Key) *Row {
	if row := s.Find(key); row != nil {
		return row
	}
	return s.Add(key)
}

// Add returns an empty row, for a key that has none.
func (s *RowSet[Key, Row]) Add(key Key) *Row {
	n := len(s.Rows)
	s.Keys, s.Rows = append(s.Keys, key), slices.Grow(s.Rows, 1)[:n+1]
	if s.Rows[n] == nil {
		s.Rows[n] = new(Row)
	}
	switch {
	case n < fewRows:
	case 2*n >= len(s.slots):
		s.index(8 * n)
	default:
		*s.slot(key) = uint32(n + 1)
	}
	return s.Rows[n]
}

// index needs a power of two.
func (s *RowSet[Key, Row]) index(slots int) {
	s.slots, s.seed = slices.Grow(s.slots[:0], slots)[:slots], maphash.MakeSeed()
	clear(s.slots)
	for i, key := range s.Keys {
		*s.slot(key) = uint32(i + 1)
	}
}

// Reset keeps the memory of at most so many rows.
func (s *RowSet[Key, Row]) Reset(most int) {
	if len(s.Rows) > most {
		*s = RowSet[Key, Row]{}
	}
	for _, row := range s.Rows {
		var empty Row
		*row = empty
	}
	s.Keys, s.Rows, s.slots, s.last = s.Keys[:0], s.Rows[:0], s.slots[:0], 0
}
