package tables

import (
	"hash/maphash"
	"sync/atomic"
)

const (
	// A filter is built with room for the rows to double, unless memory is short.
	filterBitsPerRow, leastFilterBitsPerRow = 24, 6
	// rowDiskBytes is about what a small row takes in Pebble's files.
	rowDiskBytes = 64
	// A group that has no filter gets one when its lookups have cost one part in eagerness of what that does. They hold up its
	// commits, and a new replica that makes them may never catch up, while a filter is filled beside those.
	eagerness = 32
	// leastRows is the room that any filter has.
	leastRows = 1024
	// rowsPerSlice are read in about half a millisecond.
	rowsPerSlice = 4096
)

// hashSeed is random, so that nobody can choose paths that collide.
var hashSeed = maphash.MakeSeed()

func hashOf(key []byte) uint64 { return maphash.Bytes(hashSeed, key) }

// filter is a Bloom filter in which a key's bits lie in one word. A nil one may have any key.
type filter struct {
	words []atomic.Uint64
	// unread is the history that there was when it was filled, which may have any key. To read that would take most of the time,
	// and all that commits ask of it is that it lacks their new rows, which come after it.
	unread spans
}

func (f *filter) bits(hash uint64) (*atomic.Uint64, uint64) {
	mask := uint64(1)<<(hash&63) | 1<<(hash>>6&63) | 1<<(hash>>12&63) | 1<<(hash>>18&63) | 1<<(hash>>24&63)
	return &f.words[hash>>32*uint64(len(f.words))>>32], mask
}

func (f *filter) add(hash uint64) {
	if f != nil {
		word, mask := f.bits(hash)
		word.Or(mask)
	}
}

// additions gathers keys for some filters. An atomic write waits for the processor's cache alone, so the words are fetched first.
type additions struct {
	to     [2]*filter
	hashes []uint64
}

func (a *additions) add(hash uint64) {
	if a.hashes = append(a.hashes, hash); len(a.hashes) == 8*fetchKeys {
		a.flush()
	}
}

func (a *additions) flush() {
	for _, f := range a.to {
		for _, hash := range a.hashes {
			f.prefetch(hash)
		}
		for _, hash := range a.hashes {
			f.add(hash)
		}
	}
	a.hashes = a.hashes[:0]
}

// prefetch lets the wait for a key's word overlap with other work.
func (f *filter) prefetch(hash uint64) {
	if f != nil {
		word, _ := f.bits(hash)
		prefetchOne(word, false)
	}
}

func (f *filter) mayHave(key []byte, hash uint64) bool {
	if f == nil {
		return true
	}
	word, mask := f.bits(hash)
	return word.Load()&mask == mask || len(f.unread) > 0 && f.unread.around(key) != nil
}

func (f *filter) sizeBytes() int64 {
	if f == nil {
		return 0
	}
	return 8 * int64(len(f.words))
}

// setFilter needs the lock.
func (g *group) setFilter(f *filter) {
	g.db.filterBytes.Add(f.sizeBytes() - g.filter.sizeBytes())
	g.filter = f
}
