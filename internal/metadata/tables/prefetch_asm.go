//go:build amd64 || arm64

package tables

import "unsafe"

//go:noescape
func prefetchToRead(first unsafe.Pointer, bytes uintptr)

//go:noescape
func prefetchToWrite(first unsafe.Pointer, bytes uintptr)
