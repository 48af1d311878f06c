// Package prefetch asks the processor for memory that is about to be used. Only speed depends on it.
//
// One of thousands of connections has left the cache whenever its turn comes. Code that follows pointers through it waits
// for each line in turn, and lines that are asked for together arrive together (journal 200).
package prefetch

import (
	"reflect"
	"unsafe"
)

const (
	lineBytes = 64
	// stackBytes covers the frames above a goroutine that has waited for a small request.
	stackBytes = 3 << 10
)

// Object asks for all of a value.
func Object[T any](p *T) { lines(uintptr(unsafe.Pointer(p)), unsafe.Sizeof(*p)) }

// Bytes asks for a buffer.
func Bytes(b []byte) { lines(uintptr(unsafe.Pointer(unsafe.SliceData(b))), uintptr(len(b))) }

// Slice asks for all the values of one.
func Slice[T any](s []T) {
	var one *T
	lines(uintptr(unsafe.Pointer(unsafe.SliceData(s))), uintptr(len(s))*unsafe.Sizeof(*one))
}

// Map asks for the head of one, which says where its entries lie.
func Map[K comparable, V any](m map[K]V) { lines(reflect.ValueOf(m).Pointer(), lineBytes) }

// Callers asks for the frames that the calling goroutine will return through.
func Callers() {
	var here byte
	lines(uintptr(unsafe.Pointer(&here)), stackBytes)
}

// lines takes any address, since the instruction never faults.
func lines(from, bytes uintptr) {
	if from != 0 && bytes != 0 {
		fetch(from&^(lineBytes-1), from+bytes)
	}
}
