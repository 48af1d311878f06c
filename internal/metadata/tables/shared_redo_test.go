package tables

import (
	"maps"
	"slices"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tidewater-imaging/varve/internal/base/knownbug"
	"github.com/tidewater-imaging/varve/internal/metadata/tables/disktest"
)

// A report that names no group has the node set all its replicas aside.
func TestDamageToARedoFileOfSeveralGroupsCostsNoOtherGroup(t *testing.T) {
	t.Parallel()
	disk, found := &disktest.BadSector{FS: vfs.NewMem()}, make(chan Damage, 8)
	db := open(t, Options{FS: disk, Damaged: func(d Damage) { found <- d }, MemoryBytes: 8 << 20})
	row := "a=" + strings.Repeat("x", 20_000)
	for _, groups := range [][]uint64{{1}, {2, 3}} {
		for _, group := range groups {
			put(t, db, group, row)
		}
		must(t, db.Flush(t.Context()))
	}
	files, err := db.tableFiles()
	must(t, err)
	path := slices.Max(slices.Collect(maps.Keys(files)))
	disk.Spoil(path, 0)
	if must(t, db.Scrub(func(int64) error { return nil })); !isRedoKey(files[path].first) {
		t.Fatalf("%s is not of the redo log", path)
	}
	for group := range uint64(3) {
		wantRows(t, db, 1+group, row)
	}
	knownbug.Expect(t, "shared-redo-damage", len(found) > 0 && (<-found).Group == 0,
		"damage to two groups' changes, which memory still has, is reported as damage to all groups")
}
