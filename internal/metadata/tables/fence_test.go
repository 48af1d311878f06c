package tables

import (
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

func TestTablesThatCannotBeClosedGiveUpTheirFolder(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		options := Options{FS: vfs.NewMem(), Dir: "tables"}
		old, err := Open(options)
		if err != nil {
			t.Fatal(err)
		}
		stuck := old.View(1)
		defer time.Sleep(time.Minute) // The old tables end slowly.
		defer stuck.Close()
		if err := old.Close(); !errors.Is(err, errAbandoned) {
			t.Fatalf("with a user left, Close says %v", err)
		}
		next, err := Open(options)
		if err != nil {
			t.Fatal(err)
		}
		defer next.Close()
		if err := old.disk.Remove("tables/LOCK"); !errors.Is(err, errAbandoned) {
			t.Fatalf("the old tables can still reach the folder: %v", err)
		}
	})
}
