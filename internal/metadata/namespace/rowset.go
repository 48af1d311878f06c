package namespace

import "slices"

// fewRows are found sooner by a search than by a map.
const fewRows = 16

// rowSet has the rows of one table that an entry or a query has touched, in that order. It uses their memory again.
type rowSet[Key comparable, Row any] struct {
	keys []Key
	// rows has spare ones beyond its length.
	rows []*Row
	// byKey has those that follow the first few.
	byKey map[Key]int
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
	i, found := s.byKey[key]
	if !found {
		if i = slices.Index(s.keys[:min(len(s.keys), fewRows)], key); i < 0 {
			return nil
		}
	}
	s.last = i
	return s.rows[i]
}

// add returns an empty row.
func (s *rowSet[Key, Row]) add(key Key) *Row {
	n := len(s.rows)
	if s.keys, s.rows = append(s.keys, key), slices.Grow(s.rows, 1)[:n+1]; s.rows[n] == nil {
		s.rows[n] = new(Row)
	}
	if n >= fewRows {
		if s.byKey == nil {
			s.byKey = map[Key]int{}
		}
		s.byKey[key] = n
	}
	return s.rows[n]
}

// reset keeps the memory of at most so many rows.
func (s *rowSet[Key, Row]) reset(most int) {
	if len(s.rows) > most {
		*s = rowSet[Key, Row]{}
	}
	for i, row := range s.rows {
		var empty Row
		if *row = empty; i >= fewRows {
			delete(s.byKey, s.keys[i])
		}
	}
	s.keys, s.rows, s.last = s.keys[:0], s.rows[:0], 0
}
