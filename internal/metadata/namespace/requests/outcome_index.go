package requests

import (
	"hash/maphash"
	"iter"
	"math/bits"
)

// leastSlots fill two lines of the processor's cache.
const leastSlots = 16

// spanIndex says which entry's row may have the outcome of a request that was born in one span. It keeps no IDs, so a new
// request, as nearly all are, costs one line of the processor's cache.
type spanIndex struct {
	span, usedMs uint64
	// A slot that is used has a request's tag in its upper half, and in the lower a place in entries, plus 1.
	slots    []uint64
	entries  []uint64
	requests int
}

// tagOf is seeded, since clients choose their nonces.
func tagOf(seed maphash.Seed, key *requestKey) uint32 { return uint32(maphash.Bytes(seed, key[:])) }

// candidates yields the entries that have recorded a request with a tag.
func (index *spanIndex) candidates(tag uint32) iter.Seq[uint64] {
	return func(yield func(uint64) bool) {
		for i, mask := int(tag), len(index.slots)-1; mask > 0 && index.slots[i&mask] != 0; i++ {
			if slot := index.slots[i&mask]; uint32(slot>>32) == tag && !yield(index.entries[uint32(slot)-1]) {
				return
			}
		}
	}
}

func (index *spanIndex) add(tag uint32, entry uint64) {
	index.makeRoom(index.requests + 1)
	if n := len(index.entries); n == 0 || index.entries[n-1] != entry {
		index.entries = append(index.entries, entry)
	}
	index.place(uint64(tag)<<32 | uint64(len(index.entries)))
	index.requests++
}

// makeRoom keeps half of the slots free.
func (index *spanIndex) makeRoom(requests int) {
	if old := index.slots; 2*requests > len(old) {
		index.slots = make([]uint64, max(leastSlots, 2<<bits.Len(uint(requests))))
		for _, slot := range old {
			if slot != 0 {
				index.place(slot)
			}
		}
	}
}

func (index *spanIndex) place(slot uint64) {
	i, mask := int(slot>>32), len(index.slots)-1
	for index.slots[i&mask] != 0 {
		i++
	}
	index.slots[i&mask] = slot
}
