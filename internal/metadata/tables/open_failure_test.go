package tables

import (
	"errors"
	"strings"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2"

	"github.com/tidewater-imaging/varve/internal/metadata/tables/disktest"
)

// Pebble may have begun a compaction by then, and would take its file cache from under it, which ends the process.
func TestPebbleIsNotToldOfAFailureAtTheEndOfItsOpening(t *testing.T) {
	t.Parallel()
	for path, failing := range map[string]disktest.Op{".log": disktest.Create, ".dbtmp": disktest.Sync, "OPTIONS": disktest.Rename} {
		fs := disktest.New()
		db := open(t, Options{FS: fs})
		put(t, db, 1, "a=1")
		must(t, errors.Join(db.Flush(t.Context()), db.Close()))
		fs.SetHook(func(op disktest.Op, name string) error {
			if op == failing && strings.Contains(name, path) {
				return syscall.EIO
			}
			return nil
		})
		d := newDisk(Options{FS: fs, Dir: db.dir, Log: db.disk.log})
		opened, err := pebble.Open(db.dir, pebbleOptions(d, &layout{}))
		if err != nil || !errors.Is(d.failure(), syscall.EIO) {
			t.Fatalf("at %s Pebble hears of %v, and the tables' failure is %v", path, err, d.failure())
		}
		_ = opened.Close() // It may well repeat the failure.
		fs.SetHook(nil)
		wantRows(t, open(t, Options{FS: fs}), 1, "a=1")
	}
}
