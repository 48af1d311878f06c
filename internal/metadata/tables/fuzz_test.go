package tables

import (
	"fmt"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tidewater-imaging/varve/internal/base/fuzztest"
)

// FuzzDamagedTables wants tables whose files have been damaged to fail, or to give the rows of some flush: they keep no
// log, so to have lost the last flushes whole is what a crash does too.
func FuzzDamagedTables(f *testing.F) {
	fs, flushed := vfs.NewMem(), map[string]bool{"": true}
	db, err := Open(Options{FS: fs, Dir: "/tables"})
	must(f, err)
	for flush := range 3 {
		for i := range 20 {
			put(f, db, 7, fmt.Sprint("key", i*(flush+1)), fmt.Sprint("value ", flush, i))
		}
		must(f, db.Flush(f.Context()))
		rows := db.View(7)
		flushed[list(rows)] = true
		rows.Close()
	}
	must(f, db.Close())
	image := fuzztest.TakeImage(f, fs, "/tables")
	for path, data := range image {
		if len(data) > 1<<20 {
			delete(image, path) // The ballast is never read.
		}
	}
	f.Add([]byte{})
	for file := range byte(len(image.Files())) {
		f.Add([]byte{file, 0, file, 40 * file, 9, 20})
	}
	f.Fuzz(func(t *testing.T, damage []byte) {
		var reported atomic.Bool
		fs := image.Damaged(fuzztest.NewScript(damage, 24)).Restore(t)
		db, err := Open(Options{FS: fs, Dir: "/tables", Damaged: func(Damage) { reported.Store(true) }})
		if err != nil && len(damage) > 0 {
			return
		}
		must(t, err)
		defer db.Close()
		fuzztest.Bounded(t, 64<<20, func() {
			noticed := db.Scrub(func(int64) error { return nil }) != nil || reported.Load()
			rows := db.View(7)
			defer rows.Close()
			if got := list(rows); rows.Err() == nil && !flushed[got] {
				t.Fatalf("the rows are %s", got)
			} else if rows.Err() != nil && !noticed {
				t.Fatalf("a scrub missed this: %v", rows.Err())
			}
		})
	})
}
