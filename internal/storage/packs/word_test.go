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

func TestAStoreThatHasNotReadARangeCannotAnswerTheRollForTheOneThatHas(t *testing.T) {
	for _, othersHaveIt := range []bool{true, false} {
		synctest.Test(t, func(t *testing.T) {
			r := newRigOn(t, transporttest.InMemory(t, 11), 9)
			pack := r.write(copies(), small).Pack
			if !othersHaveIt {
				pack.Shards[1].Send, pack.Shards[2].Send = 98, 99 // No store has these names.
			}
			var word Word
			for !r.RangesReadInto(&word, namespace, []*blockpb.Pack{pack}, []uint32{0, 1}, []string{"copied"}) {
				time.Sleep(time.Millisecond)
			}
			r.mesh.Cut(word.glances[0].readers.stores[0].Node)
			time.Sleep(time.Second)
			began := time.Now()
			if path, renewed := r.Renew(t.Context(), &word); renewed != othersHaveIt || !renewed && path != "copied" || renewed && time.Since(began) > time.Second/2 {
				t.Fatalf("the others have it: %t; after %v it is renewed: %t, and fails for %q", othersHaveIt, time.Since(began), renewed, path)
			}
		})
	}
}
