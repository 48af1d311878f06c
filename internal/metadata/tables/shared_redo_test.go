package tables

import (
	"errors"
	"maps"
	"slices"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tidewater-imaging/varve/internal/base/knownbug"
	"github.com/tidewater-imaging/varve/internal/metadata/tables/disktest"
)

// A report would have the node give up a replica, or all of them.
func TestDamageToARedoFileIsMendedFromMemoryAndCostsNoGroup(t *testing.T) {
	t.Parallel()
	for _, inFile := range [][]uint64{{2}, {2, 3}} {
		disk, found := &disktest.BadSector{FS: vfs.NewMem()}, make(chan Damage, 8)
		db := open(t, Options{FS: disk, Damaged: func(d Damage) { found <- d }, MemoryBytes: 8 << 20})
		row := "a=" + strings.Repeat("x", 20_000)
		for _, groups := range [][]uint64{{1}, inFile} {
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
		if must(t, db.Flush(t.Context())); len(found) > 0 || db.Uses(path) {
			t.Fatalf("with groups %v there are %d reports, and the file is in use: %t", inFile, len(found), db.Uses(path))
		}
		must(t, db.Close())
		db = open(t, Options{FS: disk})
		for _, group := range append(inFile, 1) {
			wantRows(t, db, group, row)
		}
	}
}

// Tables that open as damaged have the node set all its replicas aside.
func TestDamageToARedoFileThatAStartMeetsFirstCostsNoOtherGroup(t *testing.T) {
	t.Parallel()
	disk := vfs.NewMem()
	db := open(t, Options{FS: disk, MemoryBytes: 8 << 20})
	row := "a=" + strings.Repeat("x", 20_000)
	for _, groups := range [][]uint64{{1}, {2, 3}} {
		for _, group := range groups {
			put(t, db, group, row)
		}
		must(t, db.Flush(t.Context()))
	}
	files, err := db.tableFiles()
	must(t, errors.Join(err, db.Close()))
	path := slices.Max(slices.Collect(maps.Keys(files)))
	if !isRedoKey(files[path].first) {
		t.Fatalf("%s is not of the redo log", path)
	}
	file, err := disk.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
	must(t, err)
	_, err = file.WriteAt([]byte("rotten"), 8)
	must(t, errors.Join(err, file.Close()))
	if db, err = Open(Options{FS: disk, Dir: db.dir}); err == nil {
		wantRows(t, db, 1, row)
		must(t, db.Close())
	}
	knownbug.Expect(t, "redo-damage-at-a-start", errors.Is(err, ErrDamaged), "no group's tables open, though the file has nothing of group 1")
}
