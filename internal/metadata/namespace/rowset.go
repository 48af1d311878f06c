package namespace

import (
	"hash/maphash"
	"slices"
)

// fewRows are found sooner by a search than by a hash.
const fewRows = 8

// rowSet has the rows of one table that an entry or a query has touched, in that order. It uses their memory again.
type rowSet[Key comparable, Row any] struct {
	keys []Key
	// rows has spare ones beyond its length.
	rows []*Row
	// Once there are more than a few, slots has each one's place plus 1, by its hash. A map is slower to fill and to empty.
	slots []uint32
	seed  maphash.Seed
	// last is the place of the last that was found. Most passes go through them in their order.
	last int
}

func (s *rowSet[Key, Row]) find(key Key) *Row {
	for i := s.last; i < min(s.last+2, len(s.keys)); i++ {
		if s.keys[i] == key {
			s.last = i
			return s.rows[i]
		}
	}
	var i int
	if len(s.slots) == 0 {
		i = slices.Index(s.keys, key)
	} else {
		i = int(*s.slot(key)) - 1
	}
	if i < 0 {
		return nil
	}
	s.last = i
	return s.rows[i]
}

// slot returns the one that a key has, or else the one that it would get.
func (s *rowSet[Key, Row]) slot(key Key) *uint32 {
	for i := maphash.Comparable(s.seed, key); ; i++ {
		if slot := &s.slots[i&uint64(len(s.slots)-1)]; *slot == 0 || s.keys[*slot-1] == key {
			return slot
		}
	}
}

// ensure returns a key's row, which is empty if it had none.
func (s *rowSet[Key, Row]) ensure(key Key) *Row {
	if row := s.find(key); row != nil {
		return row
	}
	return s.add(key)
}

// add returns an empty row, for a key that has none.
func (s *rowSet[Key, Row]) add(key Key) *Row {
	n := len(s.rows)
	if s.keys, s.rows = append(s.keys, key), slices.Grow(s.rows, 1)[:n+1]; s.rows[n] == nil {
		s.rows[n] = new(Row)
	}
	switch {
	case n < fewRows:
	case 2*n >= len(s.slots):
		s.index(8 * n)
	default:
		*s.slot(key) = uint32(n + 1)
	}
	return s.rows[n]
}

// index needs a power of two.
func (s *rowSet[Key, Row]) index(slots int) {
	s.slots, s.seed = slices.Grow(s.slots[:0], slots)[:slots], maphash.MakeSeed()
	clear(s.slots)
	for i, key := range s.keys {
		*s.slot(key) = uint32(i + 1)
	}
}

// reset keeps the memory of at most so many rows.
func (s *rowSet[Key, Row]) reset(most int) {
	if len(s.rows) > most {
		*s = rowSet[Key, Row]{}
	}
	for _, row := range s.rows {
		var empty Row
		*row = empty
	}
	s.keys, s.rows, s.slots, s.last = s.keys[:0], s.rows[:0], s.slots[:0], 0
}
