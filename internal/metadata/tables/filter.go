package tables

import (
	"hash/maphash"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"
)

const (
	// A filter is built with room for the rows to double, unless memory is short.
	filterBitsPerRow, leastFilterBitsPerRow = 24, 6
	// rowDiskBytes is about what a small row takes in Pebble's files.
	rowDiskBytes = 64
	// leastRows is the room that any filter has.
	leastRows = 1024
	// rowsPerSlice are read in about half a millisecond.
	rowsPerSlice = 4096
)

// hashSeed is random, so that nobody can choose paths that collide.
var hashSeed = maphash.MakeSeed()

func hashOf(key []byte) uint64 { return maphash.Bytes(hashSeed, key) }

// filter is a Bloom filter in which a key's bits lie in one word. A nil one may have any key.
type filter struct{ words []atomic.Uint64 }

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

func (f *filter) mayHave(hash uint64) bool {
	if f == nil {
		return true
	}
	word, mask := f.bits(hash)
	return word.Load()&mask == mask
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

// renewFilter builds one anew, once the lookups in which Pebble found nothing have cost as much as reading all the group's
// keys. This one rule serves a restart, a filter that has filled up, and a group not worth one.
func (g *group) renewFilter() error {
	diskBytes, err := g.diskBytes(allKeys())
	rows := diskBytes/rowDiskBytes + leastRows
	if err != nil || g.demand.misses.Load() < max(rows/rowsPerSeek, leastSeeks) {
		return err
	}
	defer g.demand.misses.Store(0)
	g.mu.Lock()
	old, needless := g.filter, g.forest.partial == 0
	g.mu.Unlock()
	least := rows * leastFilterBitsPerRow / 8
	if needless || least > g.db.memory.maxFilterBytes {
		return nil
	}
	free := g.db.freeFilterBytes(least-old.sizeBytes()) + old.sizeBytes()
	if free < least {
		return nil
	}
	// A roomy filter must not leave the groups that come later with none.
	bytes := max(least, min(rows*filterBitsPerRow/8, free/4))
	next := &filter{words: make([]atomic.Uint64, bytes/8)}
	err = g.fill(next)
	g.endFilling(next, err == nil)
	return err
}

// freeFilterBytes returns how many are free, once idle groups have given up their filters for so many. They do for no other
// reason: after a lull, every group would else have to read all its keys again, just as the load returns.
func (db *DB) freeFilterBytes(wantedBytes int64) int64 {
	free := func() int64 { return db.memory.maxFilterBytes - db.filterBytes.Load() }
	for _, g := range db.allGroups() {
		if free() >= wantedBytes {
			break
		}
		g.mu.Lock()
		if g.idle && !g.used.Load() {
			g.setFilter(nil)
		}
		g.mu.Unlock()
	}
	return free()
}

// endFilling puts a filter to use, unless an import has brought keys meanwhile that no write-back added to it.
func (g *group) endFilling(next *filter, filled bool) {
	g.mu.Lock()
	defer g.mu.Unlock()
	if filled && g.nextFilter == next {
		g.setFilter(next)
	}
	g.nextFilter = nil
}

// fill adds the keys that Pebble has between two write-backs. Every later one adds its own.
func (g *group) fill(next *filter) error {
	var iter *pebble.Iterator
	if err := g.db.writer.alone(func() (err error) {
		g.mu.Lock()
		defer g.mu.Unlock()
		g.nextFilter = next
		iter, err = g.newIter(allKeys())
		return err
	}); err != nil {
		return err
	}
	added := additions{to: [...]*filter{next, nil}}
	defer added.flush()
	for rows, valid := 1, iter.First(); valid; rows, valid = rows+1, iter.Next() {
		added.add(hashOf(iter.Key()[prefixBytes:]))
		if rows%rowsPerSlice == 0 {
			if g.db.disk.giveWay(); g.db.disk.closing.Load() {
				_ = iter.Close() // Nothing of it is used.
				return errClosed()
			}
		}
	}
	return iter.Close()
}
