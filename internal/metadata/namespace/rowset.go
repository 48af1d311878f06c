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
	byKey map[Key]*Row
}

func (s *rowSet[Key, Row]) find(key Key) *Row {
	if i := slices.Index(s.keys[:min(len(s.keys), fewRows)], key); i >= 0 {
		return s.rows[i]
	}
	if len(s.keys) <= fewRows {
		return nil
	}
	return s.byKey[key]
}

// add returns an empty row.
func (s *rowSet[Key, Row]) add(key Key) *Row {
	n := len(s.rows)
	if s.keys, s.rows = append(s.keys, key), slices.Grow(s.rows, 1)[:n+1]; s.rows[n] == nil {
		s.rows[n] = new(Row)
	}
	if n >= fewRows {
		if s.byKey == nil {
			s.byKey = map[Key]*Row{}
		}
		s.byKey[key] = s.rows[n]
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
	s.keys, s.rows = s.keys[:0], s.rows[:0]
}
