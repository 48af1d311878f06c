package raftlog

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tidewater-imaging/varve/internal/metadata/tables/disktest"
)

func TestAScrubTakesABadSectorForDamage(t *testing.T) {
	t.Parallel()
	disk := &disktest.BadSector{FS: vfs.NewMem()}
	l := open(t, disk, 1)
	must(t, add(l, 1, 1, 10, 1, 100))
	disk.Spoil(l.segmentPath(1), 512)
	if damaged, err := l.Scrub(func(int64) error { return nil }); damaged != 1 || err != nil {
		t.Fatalf("the scrub gives segment %d and %v", damaged, err)
	}
}
