package tables

import (
	"bytes"
	"runtime"
)

const (
	maxDumpBytes = 8 << 20
	maxStacks    = 16
)

// stacksInside returns the stacks of the other goroutines that are in this package. One that merely holds a view
// or a batch is not, so those are counted apart.
func stacksInside() string {
	dump := make([]byte, maxDumpBytes)
	var inside [][]byte
	// The caller's own comes first.
	for _, stack := range bytes.Split(dump[:runtime.Stack(dump, true)], []byte("\n\n"))[1:] {
		if len(inside) < maxStacks && bytes.Contains(stack, []byte("internal/metadata/tables.(")) {
			inside = append(inside, stack)
		}
	}
	return string(bytes.Join(inside, []byte("\n\n")))
}
