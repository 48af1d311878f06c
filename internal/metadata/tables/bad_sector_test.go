package tables

import (
	"errors"
	"maps"
	"slices"
	"testing"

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
