package disktest

import (
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

func TestPowerCanBeLostWhileAFileIsLinked(t *testing.T) {
	fs, linked, lost := New(), make(chan struct{}), make(chan struct{})
	if _, err := fs.Create("a", vfs.WriteCategoryUnspecified); err != nil {
		t.Fatal(err)
	}
	go func() {
		defer close(linked)
		for range 20_000 {
			_ = fs.Link("a", "b")
			_ = fs.Remove("b")
		}
	}()
	go func() {
		defer close(lost)
		for range 20_000 {
			fs.PowerLoss(0, 0)
		}
	}()
	for _, done := range []chan struct{}{linked, lost} {
		select {
		case <-done:
		case <-time.After(2 * time.Minute):
			t.Fatal("the two wait for each other")
		}
	}
}
