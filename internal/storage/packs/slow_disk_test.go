package packs

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/tidewater-imaging/varve/internal/base/block"
	"github.com/tidewater-imaging/varve/proto/blockpb"
)

// It is not parallel: on a crowded machine its neighbours stretch each seek of 8 ms to 50, and such a store rightly counts as silent.
func TestStoresThatMustSeekForEachShardConfirmManyPacks(t *testing.T) {
	r := newRig(t, 3)
	var written []*blockpb.Pack
	for range 400 {
		written = append(written, r.write(&block.Scheme{Data: 1, Parity: 2}, 100).Pack)
	}
	r.hook.Store(new(func(_ uint32, op errorfs.Op) {
		if op.Kind == errorfs.OpFileReadAt && strings.HasSuffix(op.Path, ".segment") {
			time.Sleep(8 * time.Millisecond)
		}
	}))
	defer r.hook.Store(nil)
	if slices.ContainsFunc(r.ConfirmReceipts(t.Context(), namespace, written), func(s Standing) bool { return !s.Whole() }) {
		t.Fatal("a pack whose shards are all there is not confirmed")
	}
}

func TestStoresThatMustSeekForEachShardReadBackManySmallPacks(t *testing.T) {
	t.Parallel()
	r := newRig(t, 3)
	var written []*blockpb.Pack
	for range 700 {
		written = append(written, r.write(&block.Scheme{Data: 1, Parity: 2}, 100).Pack)
	}
	r.hook.Store(new(func(_ uint32, op errorfs.Op) {
		if op.Kind == errorfs.OpFileReadAt && strings.HasSuffix(op.Path, ".segment") {
			time.Sleep(4 * time.Millisecond)
		}
	}))
	defer r.hook.Store(nil)
	if i := slices.IndexFunc(r.ConfirmReadable(t.Context(), namespace, written, block.MaxBytes), func(s Standing) bool { return !s.Readable() }); i >= 0 {
		t.Fatalf("pack %d, whose shards are all there, is not confirmed", i)
	}
}
