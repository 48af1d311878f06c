package tables

import (
	"bytes"
	"iter"
	"slices"
)

// sweep goes through a table's records as they lie in memory, which takes a twentieth of the time of a scan.
type sweep struct {
	reader *Reader
	table  int
	// since leaves out the records that last changed before it.
	since generation
	// reachable leaves out those that the index or the order has lost.
	reachable bool
	// The sweep has had the records before next, and so many of those that are gone.
	next position
	gone int
}

// records yields those that a table had in memory at the reader's moment, in no order. They stay valid until the reader is closed.
func (r *Reader) records(table int, since generation) iter.Seq[record] {
	return sweep{reader: r, table: table, since: since}.records
}

func (s sweep) records(yield func(record) bool) {
	x := s.reader.lookups()
	for more := true; more; {
		x.swept, more = s.appendPage(x.swept[:0])
		for _, each := range x.swept {
			if !yield(each) {
				return
			}
		}
	}
}

// appendPage appends the next page's records, and those that have died before their turn.
func (s *sweep) appendPage(to []record) (_ []record, more bool) {
	g := s.reader.rows
	g.mu.RLock()
	defer g.mu.RUnlock()
	t, then := s.reader.table(s.table)
	if t == nil || t.newest < s.since {
		return to, false
	}
	for ; s.gone < len(then.gone); s.gone++ {
		if len(to) == recordsPerTurn {
			return to, true
		}
		if each := then.gone[s.gone]; each.at >= s.next && each.stamp().changed() >= s.since {
			to = append(to, each.record)
		}
	}
	later := t.pages.inUse[t.pages.firstFrom(s.next):]
	i := slices.IndexFunc(later, func(number uint32) bool { return t.pages.numbered[number].newest >= s.since })
	if i < 0 || t.pages.numbered[later[i]].start >= then.end {
		return to, false
	}
	p := &t.pages.numbered[later[i]]
	s.next = min(p.end(), then.end)
	records := p.records[:s.next-p.start]
	if s.reachable {
		return t.appendReachable(to, later[i], records), s.next < then.end
	}
	for _, each := range eachRecord(records) {
		if prefetchAhead(each, false); !each.dead() && each.stamp().changed() >= s.since {
			to = append(to, each)
		}
	}
	return to, s.next < then.end
}

// Unsorted yields the keys and the stored values of a view's rows, from one table on, in no order. It counts no Work.
// They are valid until the next are yielded.
func (r *Reader) Unsorted(firstTable byte) iter.Seq2[[]byte, []byte] {
	return r.unsorted(span{tableSpan(int(firstTable)).lower, allKeys().upper}, false)
}

// Reachable is Unsorted from lower up to, but not including, upper, and without any row that a lookup or a scan would miss, since
// memory has gone wrong. Replicas compare these. However short the range, it goes through all that memory has of its tables.
func (r *Reader) Reachable(lower, upper []byte) iter.Seq2[[]byte, []byte] {
	return r.unsorted(span{lower, upper}, true)
}

func (r *Reader) unsorted(within span, reachable bool) iter.Seq2[[]byte, []byte] {
	firstTable, lastTable := within.tables()
	return func(yield func(key, raw []byte) bool) {
		for table := firstTable; table <= lastTable && r.readable(); table++ {
			inner := firstTable < table && table < lastTable
			for each := range (sweep{reader: r, table: table, reachable: reachable}).records {
				wanted := each.isRow() && (inner || within.has(each.key()))
				if wanted && !yield(each.key(), each.value()) {
					return
				}
			}
		}
		for first := firstTable; first <= lastTable && r.readable(); first++ {
			end := first
			for end <= lastTable && !r.allWhole(end, end) {
				end++
			}
			if end > first && !r.onlyStored(within.common(span{tableSpan(first).lower, tableSpan(end - 1).upper}), yield) {
				return
			}
			first = end
		}
	}
}

// common is for two that overlap.
func (s span) common(other span) span {
	if bytes.Compare(other.lower, s.lower) > 0 {
		s.lower = other.lower
	}
	if bytes.Compare(other.upper, s.upper) < 0 {
		s.upper = other.upper
	}
	return s
}

// onlyStored yields the rows that Pebble has, and of which memory knows nothing. It reports whether it came to their end.
func (r *Reader) onlyStored(all span, yield func(key, raw []byte) bool) bool {
	c := &Cursor{reader: r, bounds: all} // It is no reason to load the table, as a scan would be.
	defer c.Close()
	if c.openCold(false); c.cold == nil {
		return false
	}
	var some []byte
	for c.moveStored(all.lower, false); c.storedValid && r.err == nil; some = some[:0] {
		x := r.lookups()
		for ; c.storedValid && x.count < fetchKeys && len(some) < maxPageBytes; c.moveStored(c.stored, true) {
			value, err := c.iter.ValueAndErr()
			r.Fail(err)
			some = appendRecord(some, 0, c.stored, value)
			x.add(c.stored)
		}
		r.fetch()
		for _, each := range eachRecord(some) {
			if known, _ := r.kept(each.key(), hashOf(each.key())); r.err != nil || known == nil && !yield(each.key(), each.value()) {
				return false
			}
		}
	}
	return true
}
