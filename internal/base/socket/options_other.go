//go:build !linux

package socket

func stopPacing(uintptr)  {}
func limitUnsent(uintptr) {}
