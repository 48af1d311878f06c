package tables

import (
	"bytes"
	"slices"
	"sort"
)

// span is the keys from lower up to, but not including, upper.
type span struct{ lower, upper []byte }

func allKeys() span { return span{upper: []byte{endOfKeys}} }

func (s span) has(key []byte) bool {
	return bytes.Compare(s.lower, key) <= 0 && bytes.Compare(key, s.upper) < 0
}

// tables returns the first and the last that can have keys in the span.
func (s span) tables() (first, last int) {
	if last = tableOf(s.upper); len(s.upper) == 1 && last > 0 {
		last--
	}
	return tableOf(s.lower), last
}

// spans are in order, and apart. Readers share them, so neither the list nor a span is ever changed.
type spans []span

// from returns those that end after a key.
func (s spans) from(key []byte) spans {
	return s[sort.Search(len(s), func(i int) bool { return bytes.Compare(s[i].upper, key) > 0 }):]
}

// around returns the span that holds a key, or nil.
func (s spans) around(key []byte) *span {
	if len(s) == 0 {
		return nil
	}
	if rest := s.from(key); len(rest) > 0 && bytes.Compare(rest[0].lower, key) <= 0 {
		return &rest[0]
	}
	return nil
}

// with returns the union of these spans and others, which may be in any order and overlap.
func (s spans) with(others ...span) spans {
	all := slices.Concat(s, others)
	slices.SortFunc(all, func(a, b span) int { return bytes.Compare(a.lower, b.lower) })
	union := all[:0]
	for _, next := range all {
		if last := len(union) - 1; last < 0 || bytes.Compare(union[last].upper, next.lower) < 0 {
			union = append(union, next)
		} else if bytes.Compare(union[last].upper, next.upper) < 0 {
			union[last].upper = next.upper
		}
	}
	return union
}
