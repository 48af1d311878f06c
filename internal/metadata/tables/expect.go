package tables

import "slices"

// Expect says that a key is about to be read, and changes nothing but how long that takes. A lookup is mostly a wait for
// the processor's cache, and the next Get waits for all the expected keys at once.
func (r *Reader) Expect(key []byte) { r.expected = append(r.expected, hashOf(key)) }

func (r *Reader) fetchExpected() {
	for hashes := range slices.Chunk(r.expected, fetchKeys) {
		for _, hash := range hashes {
			r.filter.prefetch(hash)
		}
		r.rows.mu.Lock()
		for _, l := range r.layers {
			hashes = l.m.prefetch(hashes)
		}
		r.rows.mu.Unlock()
		hashes = slices.DeleteFunc(hashes, func(hash uint64) bool { return !r.filter.mayHave(hash) })
		for m := r.layers[len(r.layers)-1].m.below.Load(); m != nil; m = m.below.Load() {
			hashes = m.prefetch(hashes)
		}
	}
	r.expected = r.expected[:0]
}

// prefetch brings up to fetchKeys rows into the processor's cache, and returns the hashes of those that it lacks.
func (m *memtable) prefetch(hashes []uint64) (lacking []uint64) {
	x := &m.index
	if x.keys == 0 {
		return hashes
	}
	for _, hash := range hashes {
		x.prefetch(hash)
	}
	found, lacking := make([]ref, 0, fetchKeys), hashes[:0]
	for _, hash := range hashes {
		i := x.home(uint32(hash))
		for x.slots[i].key != 0 && x.slots[i].tag != uint32(hash) {
			i = x.following(i)
		}
		if record := x.slots[i].key; record != 0 {
			found = append(found, record)
		} else {
			lacking = append(lacking, hash)
		}
	}
	m.fetch(make([]change, 0, fetchKeys), found)
	return lacking
}
