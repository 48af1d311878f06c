package tables

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"math/rand/v2"
	"slices"
	"sort"
	"sync"
)

const (
	// A leaf is split at leafKeys, which bounds what any one step has to sort. A cursor splits those that it comes to down
	// to sortedKeys.
	leafKeys, sortedKeys = 2048, 64
	// pivotSample keys are drawn to guess a leaf's median.
	pivotSample = 9
)

// order has a memtable's keys in leaves. The leaves are in order, but the keys within one are sorted only when a cursor
// comes to it. Most never see one, so an insertion need not fetch other keys, and the write-back does the sorting.
type order struct {
	leaves []leaf // none is empty
	// heads are the first bytes of their fences, and few enough to stay in the processor's cache.
	heads []uint64
	size  int
	// moves counts the changes that make a position stale.
	moves int
}

// leaf has the keys from its fence up to the next leaf's.
type leaf struct {
	keys   []ref
	fence  []byte // nil for the first
	sorted int32  // how many of the keys, from the first, are in order
	// deadSince, if it is not 0, is a time from which every key here has been deleted.
	deadSince ref
}

// position is a place in a sorted leaf, or the start of any. The place after the last has the number of leaves as its leaf.
type position struct{ leaf, slot int }

func (o *order) leafOf(key []byte) int {
	head, low, high := headOf(key), 1, len(o.heads)
	for low < high {
		if i := (low + high) / 2; o.heads[i] > head || o.heads[i] == head && bytes.Compare(o.leaves[i].fence, key) > 0 {
			high = i
		} else {
			low = i + 1
		}
	}
	return low - 1
}

// headOf returns a number that sorts as a key's first eight bytes do.
func headOf(key []byte) uint64 {
	if len(key) >= 8 {
		return binary.BigEndian.Uint64(key)
	}
	var padded [8]byte
	copy(padded[:], key)
	return binary.BigEndian.Uint64(padded[:])
}

func (o *order) insert(m *memtable, record ref, key []byte) {
	if o.size++; o.size == 1 {
		o.leaves, o.heads = slices.Grow(o.leaves, 1)[:1], append(o.heads, 0)
		o.leaves[0] = leaf{keys: o.leaves[0].keys[:0]}
	}
	o.moves++
	i := o.leafOf(key)
	l := &o.leaves[i]
	if l.keys, l.deadSince = append(l.keys, record), 0; len(l.keys) >= leafKeys {
		o.split(m, i)
	}
}

// split cuts a leaf near its median.
func (o *order) split(m *memtable, i int) {
	l := &o.leaves[i]
	// The fences are copies, so that they lie close together.
	next := leaf{keys: make([]ref, 0, len(l.keys)), fence: bytes.Clone(m.pivot(l.keys)), deadSince: l.deadSince}
	kept := l.keys[:0]
	var keys [fetchKeys][]byte
	for some := range slices.Chunk(l.keys, fetchKeys) {
		for j, record := range some {
			keys[j] = m.data(record)
		}
		for j, record := range some {
			if bytes.Compare(keys[j], next.fence) < 0 {
				kept = append(kept, record)
			} else {
				next.keys = append(next.keys, record)
			}
		}
	}
	// A cursor's splits would leave much room unused.
	if l.keys, l.sorted = kept, 0; cap(kept) > 3*len(kept) {
		l.keys = slices.Clone(kept)
	}
	o.leaves, o.heads = slices.Insert(o.leaves, i+1, next), slices.Insert(o.heads, i+1, headOf(next.fence))
	o.moves++
}

// pivot returns a key that has others on both sides.
func (m *memtable) pivot(keys []ref) []byte {
	var sample [pivotSample][]byte
	stride := len(keys) / pivotSample
	for i := range sample {
		sample[i] = m.data(keys[i*stride+rand.IntN(stride)])
	}
	slices.SortFunc(sample[:], bytes.Compare)
	return sample[pivotSample/2]
}

// sortAround sorts the part of a leaf in which a key belongs, and returns the leaf that this part has become.
func (o *order) sortAround(m *memtable, i int, key []byte) int {
	for len(o.leaves[i].keys) > sortedKeys {
		if o.split(m, i); bytes.Compare(o.leaves[i+1].fence, key) <= 0 {
			i++
		}
	}
	for l := &o.leaves[i]; int(l.sorted) < len(l.keys); l.sorted++ {
		record := l.keys[l.sorted]
		at := m.search(l.keys[:l.sorted], m.data(record))
		copy(l.keys[at+1:], l.keys[at:l.sorted])
		l.keys[at] = record
		o.moves++
	}
	return i
}

func (m *memtable) search(sorted []ref, key []byte) int {
	return sort.Search(len(sorted), func(i int) bool { return bytes.Compare(m.data(sorted[i]), key) >= 0 })
}

// search returns the place of the first key at or after the given one.
func (o *order) search(m *memtable, key []byte) position {
	if o.size == 0 {
		return position{}
	}
	i := o.sortAround(m, o.leafOf(key), key)
	if slot := m.search(o.leaves[i].keys, key); slot < len(o.leaves[i].keys) {
		return position{i, slot}
	}
	return position{i + 1, 0}
}

func (o *order) after(p position) position {
	if p.slot+1 < len(o.leaves[p.leaf].keys) {
		return position{p.leaf, p.slot + 1}
	}
	return position{p.leaf + 1, 0}
}

// before must not be given the first place.
func (o *order) before(m *memtable, p position) position {
	if p.slot > 0 {
		return position{p.leaf, p.slot - 1}
	}
	i := o.sortAround(m, p.leaf-1, []byte{endOfKeys})
	return position{i, len(o.leaves[i].keys) - 1}
}

// revive notes that a deleted key has a row again.
func (o *order) revive(key []byte) { o.leaves[o.leafOf(key)].deadSince = 0 }

// reset keeps the first leaf's memory, which insert finds again.
func (o *order) reset() {
	clear(o.leaves[min(1, len(o.leaves)):])
	*o = order{leaves: o.leaves[:0], heads: o.heads[:0]}
}

// change is a key's newest value.
type change struct{ key, value []byte }

// ranked stands for a change by the first bytes in which its key may differ from the others of its leaf.
type ranked struct {
	head   uint64
	change int
}

// inOrder yields each changed key with its newest value. No more may be added. The lock keeps cursors from moving a leaf's
// keys while they are copied, and the sorting is done without it.
func (m *memtable) inOrder(lock sync.Locker) func(yield func(key, value []byte) bool) {
	return func(yield func(key, value []byte) bool) {
		var records []ref
		var changes []change
		var ranks []ranked
		for o, from, more := &m.changed, []byte(nil), m.changed.size > 0; more; {
			lock.Lock()
			i := o.leafOf(from)
			records = append(records[:0], o.leaves[i].keys...)
			if more = i+1 < len(o.leaves); more {
				from = o.leaves[i+1].fence
			}
			lock.Unlock()
			changes = m.fetch(changes[:0], records)
			ranks = rank(ranks[:0], changes)
			for _, r := range ranks {
				if c := changes[r.change]; !yield(c.key, c.value) {
					return
				}
			}
		}
	}
}

// fetch has a loop of its own, in which the processor waits for many rows at once.
func (m *memtable) fetch(changes []change, records []ref) []change {
	for _, record := range records {
		changes = append(changes, change{m.data(record), m.data(m.link(record))})
	}
	return changes
}

func rank(ranks []ranked, changes []change) []ranked {
	shared := changes[0].key
	for _, c := range changes {
		for !bytes.HasPrefix(c.key, shared) {
			shared = shared[:len(shared)-1]
		}
	}
	for i, c := range changes {
		ranks = append(ranks, ranked{headOf(c.key[len(shared):]), i})
	}
	slices.SortFunc(ranks, func(a, b ranked) int {
		if a.head != b.head {
			return cmp.Compare(a.head, b.head)
		}
		return bytes.Compare(changes[a.change].key, changes[b.change].key)
	})
	return ranks
}
