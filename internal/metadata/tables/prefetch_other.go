//go:build !amd64 && !arm64

package tables

import "unsafe"

func prefetchToRead(unsafe.Pointer, uintptr)  {}
func prefetchToWrite(unsafe.Pointer, uintptr) {}
