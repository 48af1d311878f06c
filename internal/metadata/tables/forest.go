package tables

import "math/bits"

// tableCount is how many values a key's first byte, which names its table, can have.
const tableCount = 256

func tableOf(key []byte) int {
	if len(key) == 0 {
		return 0
	}
	return int(key[0])
}

func tableSpan(table int) span {
	return span{lower: []byte{byte(table)}[:min(table, 1)], upper: []byte{byte(table + 1)}}
}

// tableSet has a bit for each table.
type tableSet [tableCount / 64]uint64

func (s *tableSet) has(id int) bool { return s[id/64]>>(id%64)&1 != 0 }
func (s *tableSet) add(id int)      { s[id/64] |= 1 << (id % 64) }

func (s *tableSet) all(yield func(id int) bool) {
	for i, word := range s {
		for ; word != 0; word &= word - 1 {
			if !yield(64*i + bits.TrailingZeros64(word)) {
				return
			}
		}
	}
}

// forest has a group's tables. The rows of one table live about as long as each other, so its pages empty evenly. And a small table
// can be whole in memory beside a large one that is not.
type forest struct {
	// restWhole stands for each table that is still nil. partial counts those that are not whole, and the rest as one.
	restWhole bool
	partial   int
	tables    [tableCount]*table
}

func newForest(whole bool) *forest {
	f := &forest{restWhole: true}
	f.setWhole(&f.restWhole, whole)
	return f
}

// setWhole sets a table's flag, or restWhole.
func (f *forest) setWhole(flag *bool, whole bool) {
	if *flag && !whole {
		f.partial++
	} else if whole && !*flag {
		f.partial--
	}
	*flag = whole
}

func (f *forest) plant(id int, now epoch, unordered bool) {
	t := &table{index: newIndex(), whole: true, planted: now, noted: now, order: order{maxUnlisted: maxUnlisted}}
	if unordered {
		t.order.maxUnlisted = maxUnorderedUnlisted
	}
	f.setWhole(&t.whole, f.restWhole)
	f.tables[id] = t
}

func (f *forest) isWhole(id int) bool {
	if t := f.tables[id]; t != nil {
		return t.whole
	}
	return f.restWhole
}

// prefetch fetches what the tables themselves take, as a change to each will need that.
func (f *forest) prefetch(ids *tableSet) {
	for id := range ids.all {
		if t := f.tables[id]; t != nil {
			prefetchOne(t, true)
		}
	}
}

// planted yields the tables that are not nil, in order.
func (f *forest) planted(yield func(id int, t *table) bool) {
	for id, t := range &f.tables {
		if t != nil && !yield(id, t) {
			return
		}
	}
}
