package tables

import "unsafe"

// The processor can wait for about fetchKeys misses of its cache at once.
const fetchKeys, cacheLineBytes = 32, 64

// prefetch has the processor fetch the lines of some memory, and does not wait for them. A plain load would hold up all that
// follows it, and Go has no other way to ask. If they are to be written, other cores give them up at the same time.
func prefetch[T any](memory []T, toWrite bool) {
	if len(memory) > 0 {
		prefetchBytes(unsafe.Pointer(&memory[0]), uintptr(len(memory))*unsafe.Sizeof(memory[0]), toWrite)
	}
}

// prefetchOne is for one value.
func prefetchOne[T any](value *T, toWrite bool) {
	prefetchBytes(unsafe.Pointer(value), unsafe.Sizeof(*value), toWrite)
}

// prefetchRow is for the start of a record, or the room for one, whose size is not known.
func prefetchRow(room []byte, toWrite bool) {
	const usualRecordBytes = 112
	prefetchBytes(unsafe.Pointer(unsafe.SliceData(room)), usualRecordBytes, toWrite)
}

// aheadBytes take a walk about as long as a miss of the cache does.
const aheadBytes = 2 << 10

// prefetchAhead is for each step of a walk from record to record.
func prefetchAhead(rest []byte, toWrite bool) {
	if len(rest) > aheadBytes {
		prefetchRow(rest[aheadBytes:], toWrite)
	}
}

func prefetchBytes(first unsafe.Pointer, bytes uintptr, toWrite bool) {
	if toWrite {
		prefetchToWrite(first, bytes)
	} else {
		prefetchToRead(first, bytes)
	}
}
