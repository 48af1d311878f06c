//go:build race

package admission

import (
	"runtime"
	"testing"
)

// In Go 1.26 the timers of a synctest bubble share one context of the race detector, which can abort if two threads fire them at once.
// These tests fire millions.
func TestMain(m *testing.M) {
	runtime.GOMAXPROCS(1)
	m.Run()
}
