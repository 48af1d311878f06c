//go:build !linux

package trust

func stopPacing(uintptr) {}
