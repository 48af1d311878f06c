// Package recycle lends the short-lived buffers that messages and small packs pass through. One that was used a moment ago
// is still in the processor's cache, where a new one must be fetched and cleared.
//
// It bounds nothing: that is for block.Buffers. A buffer that is not given back is ordinary garbage.
package recycle

import (
	"math/bits"
	"sync"
	"unsafe"

	"github.com/tidewater-imaging/varve/internal/base/poison"
)

const (
	// Sizes are rounded up to one of 2^stepBits steps between powers of two, from 2^leastBits to 2^mostBits.
	leastBits, mostBits, stepBits = 9, 22, 1
	sizes                         = (mostBits-leastBits)<<stepBits + 1
)

// pools hold the buffers' first bytes, since a slice would cost an allocation each time that it is put.
var pools [sizes]sync.Pool

func sizeOf(pool int) int {
	return (1<<stepBits + pool%(1<<stepBits)) << (pool>>stepBits + leastBits - stepBits)
}

// poolFor returns the pool of the smallest size that has so many bytes.
func poolFor(bytes int) int {
	if bytes <= 1<<leastBits {
		return 0
	}
	shift := bits.Len(uint(bytes-1)) - 1 - stepBits
	return (shift+stepBits-leastBits)<<stepBits + (bytes-1)>>shift + 1 - 1<<stepBits
}

func pooled(bytes int) bool { return bytes >= 1<<(leastBits-1) && bytes <= 1<<mostBits }

// Capacity returns that of the buffer which Get would lend.
func Capacity(bytes int) int {
	if !pooled(bytes) {
		return bytes
	}
	return sizeOf(poolFor(bytes))
}

// Get returns so many bytes, of arbitrary content.
func Get(bytes int) []byte {
	if !pooled(bytes) {
		return make([]byte, bytes)
	}
	pool := poolFor(bytes)
	if first, ok := pools[pool].Get().(*byte); ok {
		buffer := unsafe.Slice(first, sizeOf(pool))
		poison.Lend(buffer)
		return buffer[:bytes]
	}
	return make([]byte, bytes, sizeOf(pool))
}

// Put takes back a buffer to which nothing points any longer, up to its capacity.
func Put(buffer []byte) {
	if pool := poolFor(cap(buffer)); pool < sizes && sizeOf(pool) == cap(buffer) {
		poison.TakeBack(buffer[:cap(buffer)])
		pools[pool].Put(unsafe.SliceData(buffer))
	}
}
