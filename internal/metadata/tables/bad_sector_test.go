package tables

import (
	"errors"
	"maps"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tidewater-imaging/varve/internal/metadata/tables/disktest"
)

func TestAScrubTakesABadSectorForDamage(t *testing.T) {
	t.Parallel()
	for _, inManifest := range []bool{false, true} {
		disk, found := &disktest.BadSector{FS: vfs.NewMem()}, make(chan Damage, 8)
		db := open(t, Options{FS: disk, Damaged: func(d Damage) { found <- d }})
		put(t, db, 1, "a=1")
		must(t, db.Flush(t.Context()))
		files, err := db.tableFiles()
		must(t, err)
		path := slices.Collect(maps.Keys(files))[0]
		if inManifest {
			path = db.disk.manifest.Load().name
		}
		disk.Spoil(path, 0)
		if must(t, db.Scrub(func(int64) error { return nil })); len(found) == 0 {
			t.Fatalf("%s is not reported", path)
		}
		if damage := <-found; damage.Path != path || !errors.Is(damage.Err, ErrDamaged) {
			t.Fatalf("for %s the scrub reports %v", path, damage)
		}
	}
}

func TestAScrubWaitsForAReadErrorToLast(t *testing.T) {
	t.Parallel()
	disk, found := &disktest.BadSector{FS: vfs.NewMem()}, make(chan Damage, 8)
	db := open(t, Options{FS: disk, Damaged: func(d Damage) { found <- d }, ReadTimeout: time.Hour})
	path := db.disk.manifest.Load().name
	scrub := func(spoiled string) error {
		disk.Spoil(spoiled, 0)
		return db.Scrub(func(int64) error { return nil })
	}
	for _, passes := range []bool{true, false} {
		if err := scrub(path); !errors.Is(err, syscall.EIO) || len(found) > 0 {
			t.Fatalf("the first scrub gave %v, and %d reports", err, len(found))
		}
		db.unreadable.Store(path, time.Now().Add(-time.Hour))
		if passes {
			must(t, scrub(""))
		}
	}
	if must(t, scrub(path)); len(found) != 1 {
		t.Fatal("an error that has lasted is not reported")
	}
}
