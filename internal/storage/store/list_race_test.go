package store

import (
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tidewater-imaging/varve/internal/base/block"
)

// pausedStat runs a step once, when a listing looks at a large shard's file.
type pausedStat struct {
	vfs.FS
	step atomic.Pointer[func()]
}

func (f *pausedStat) Stat(path string) (vfs.FileInfo, error) {
	if step := f.step.Swap(nil); step != nil {
		(*step)()
	}
	return f.FS.Stat(path)
}

func TestAListingKeepsAShardThatMovesUnderIt(t *testing.T) {
	t.Parallel()
	fs := &pausedStat{FS: vfs.NewMem()}
	r := newRig(t, fs)
	must(t, r.put(0, large)) // It is listed first.
	must(t, r.put(1, small))
	fs.step.Store(new(func() { must(t, r.tidy()) }))
	shards, err := r.store.List(block.ShardName{}, 10)
	must(t, err)
	must(t, r.read(1, small))
	if len(shards) != 2 {
		t.Fatalf("two shards were there all the while, and the listing has %v", shards)
	}
}
