//go:build !linux

package hugepages

// Prefer does nothing here.
func Prefer(int64) {}
