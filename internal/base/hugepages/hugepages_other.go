//go:build !linux

package hugepages

// Prefer does nothing here.
func Prefer(int64) {}

// Advise does nothing here.
func Advise([]byte) {}

// Gather does nothing here.
func Gather() {}
