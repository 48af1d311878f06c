//go:build !linux

package socket

func stopPacing(uintptr) {}
