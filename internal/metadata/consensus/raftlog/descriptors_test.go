package raftlog

import (
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tidewater-imaging/varve/internal/metadata/tables/disktest"
)

func TestTheLogWaitsOutALackOfFileDescriptors(t *testing.T) {
	t.Parallel()
	disk := &disktest.FewFiles{FS: vfs.NewMem()}
	l := open(t, disk, 1)
	eventually(t, "there is a spare", func() bool { return l.spares.count() > 0 })
	disk.Out.Store(true)
	done := make(chan error, 1)
	go func() { done <- add(l, 1, 1, 4, 1, segmentBytes/4) }()
	eventually(t, "the next segment is refused a file", func() bool { return disk.Refused.Load() > 4 || len(done) > 0 })
	if l.Full() {
		t.Error("the disk is called full")
	}
	disk.Out.Store(false)
	must(t, <-done)
	must(t, add(l, 1, 5, 8, 1, segmentBytes/4))
	wantTerms(t, l, 1, 1, slices.Repeat([]uint64{1}, 8)...)
}
