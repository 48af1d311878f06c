package tables

import (
	"math/bits"
	"sync/atomic"
)

const firstIndexSlots = 16

// index finds a memtable's keys by their hashes. Go's map would do, but costs three misses of the processor's cache
// where this costs one, and those are most of what a row costs.
type index struct {
	slots []slot // a power of two, of which a quarter or more are free
	keys  int
}

// slot is a key, and 32 bits of its hash.
type slot struct {
	tag uint32
	key ref
}

// home goes by a tag's high bits, so that growing reads and writes the slots in order.
func (x *index) home(tag uint32) int {
	return int(uint64(tag) << bits.TrailingZeros(uint(len(x.slots))) >> 32)
}

func (x *index) following(i int) int { return (i + 1) & (len(x.slots) - 1) }

// prefetch begins to bring a key's slot into the processor's cache. The load is atomic only so that the compiler keeps it.
func (x *index) prefetch(hash uint64) {
	if x.keys > 0 {
		atomic.LoadUint32(&x.slots[x.home(uint32(hash))].tag)
	}
}

// find returns a key's record, or 0.
func (m *memtable) find(key []byte, hash uint64) ref {
	x := &m.index
	if x.keys == 0 {
		return 0
	}
	for i := x.home(uint32(hash)); ; i = x.following(i) {
		if s := x.slots[i]; s.key == 0 || s.tag == uint32(hash) && string(m.data(s.key)) == string(key) {
			return s.key
		}
	}
}

func (x *index) add(key ref, hash uint64) {
	if x.keys++; 4*x.keys > 3*len(x.slots) {
		old := x.slots
		x.slots = make([]slot, max(firstIndexSlots, 2*len(old)))
		for _, s := range old {
			if s.key != 0 {
				x.place(s)
			}
		}
	}
	x.place(slot{uint32(hash), key})
}

func (x *index) place(s slot) {
	i := x.home(s.tag)
	for x.slots[i].key != 0 {
		i = x.following(i)
	}
	x.slots[i] = s
}

// reset keeps the slots, unless they are so many that a small batch would feel their emptying.
func (x *index) reset() {
	if len(x.slots) > 4096 {
		x.slots = nil
	}
	clear(x.slots)
	x.keys = 0
}
