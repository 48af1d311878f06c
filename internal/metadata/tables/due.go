package tables

import (
	"cmp"
	"encoding/binary"
	"slices"
)

// dueRecords sorts those of one table for a write-back. They lie all over memory, so it compares eight bytes of each key at a time,
// which it keeps beside each other.
type dueRecords struct {
	records []record
	heads   []head
}

type head struct {
	bytes  uint64
	record int
}

func (d *dueRecords) add(r record) {
	d.records, d.heads = append(d.records, r), append(d.heads, head{headOf(r.key(), 0), len(d.records)})
}

// headOf returns eight bytes of a key, with zeros beyond its end.
func headOf(key []byte, from int) uint64 {
	var padded [8]byte
	copy(padded[:], key[min(from, len(key)):])
	return binary.BigEndian.Uint64(padded[:])
}

// drain yields the records in the order of their keys, and forgets them.
func (d *dueRecords) drain(yield func(record) bool) {
	defer func() { d.records, d.heads = slices.Delete(d.records, 0, len(d.records)), d.heads[:0] }()
	d.sort(d.heads, 0)
	for some := range slices.Chunk(d.heads, fetchKeys) {
		for _, h := range some {
			prefetchRow(d.records[h.record], false)
		}
		for _, h := range some {
			if !yield(d.records[h.record]) {
				return
			}
		}
	}
}

// sort is for keys that are equal before the bytes that their heads have.
func (d *dueRecords) sort(heads []head, from int) {
	slices.SortFunc(heads, func(a, b head) int { return cmp.Compare(a.bytes, b.bytes) })
	for len(heads) > 0 {
		equal := 1
		for equal < len(heads) && heads[equal].bytes == heads[0].bytes {
			equal++
		}
		if equal > 1 {
			d.sortEqual(heads[:equal], from+8)
		}
		heads = heads[equal:]
	}
}

// sortEqual is for keys that are equal before some byte, but for zeros at their ends.
func (d *dueRecords) sortEqual(heads []head, from int) {
	longest := 0
	for i, h := range heads {
		prefetchRow(d.records[heads[min(i+fetchKeys/2, len(heads)-1)].record], false)
		key := d.records[h.record].key()
		heads[i].bytes, longest = headOf(key, from), max(longest, len(key))
	}
	if longest > from {
		d.sort(heads, from)
	} else {
		slices.SortFunc(heads, func(a, b head) int { return byKey(d.records[a.record], d.records[b.record]) })
	}
}
