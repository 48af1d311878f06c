package packs

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/tidewater-imaging/varve/internal/base/transport/transporttest"
	"github.com/tidewater-imaging/varve/proto/blockpb"
)

func TestAWordIsRenewedOnlyByEnoughStoresOfEveryPack(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newRigOn(t, transporttest.InMemory(t, 11), 9)
		wide, narrow := r.write(stripe(), small), r.write(copies(), small)
		var word Word
		for i, standing := range r.ConfirmReceipts(t.Context(), namespace, []*blockpb.Pack{wide.Pack, narrow.Pack}) {
			word.Add(standing, []string{"wide", "narrow"}[i])
		}
		defer r.holdDisks(func(uint32, errorfs.Op) bool { return true })()
		for left, shard := range narrow.Shards {
			before := word.Heard()
			r.mesh.Cut(shard.Node)
			time.Sleep(time.Second)
			path, renewed := r.Renew(t.Context(), &word)
			if readable := left < 2; renewed != readable || renewed != (time.Since(word.Heard()) < newFor) || !renewed && (path != "narrow" || !word.Heard().Equal(before)) {
				t.Fatalf("with %d stores silent it is renewed: %t, fails for %q, and is %v old", left+1, renewed, path, time.Since(word.Heard()))
			}
		}
	})
}
