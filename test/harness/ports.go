package harness

import (
	"testing"

	"github.com/tidewater-imaging/varve/lab/processes/child"
)

// Ports reserves count ports in a row until the test ends, and returns the first.
func Ports(t testing.TB, count int) int {
	t.Helper()
	first, reservation, err := child.Ports(count)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = reservation.Close() })
	return first
}

func loopback(port int) string { return child.Loopback(port) }

func await(condition func() bool) bool { return child.Await(condition) }
