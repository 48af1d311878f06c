package tables

import "unsafe"

// The processor can wait for about fetchKeys misses of its cache at once.
const fetchKeys, cacheLineBytes = 32, 64

// prefetch has the processor fetch the lines of some memory, and does not wait for them. A plain load would hold up all that
// follows it, and Go has no other way to ask.
func prefetch[T any](memory []T) {
	if len(memory) > 0 {
		prefetchToRead(unsafe.Pointer(&memory[0]), uintptr(len(memory))*unsafe.Sizeof(memory[0]))
	}
}

// prefetchOne is for one value. If it is to be written, other cores give its lines up at the same time.
func prefetchOne[T any](value *T, toWrite bool) {
	prefetchBytes(unsafe.Pointer(value), unsafe.Sizeof(*value), toWrite)
}

// prefetchRow is for the start of a record, or the room for one, whose size is not known.
func prefetchRow(room []byte, toWrite bool) {
	const usualRecordBytes = 112
	prefetchBytes(unsafe.Pointer(unsafe.SliceData(room)), usualRecordBytes, toWrite)
}

func prefetchBytes(first unsafe.Pointer, bytes uintptr, toWrite bool) {
	if toWrite {
		prefetchToWrite(first, bytes)
	} else {
		prefetchToRead(first, bytes)
	}
}
