package packs

import (
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/tidewater-imaging/varve/internal/base/block"
	"github.com/tidewater-imaging/varve/internal/base/transport/transporttest"
	"github.com/tidewater-imaging/varve/proto/blockpb"
)

func TestAVerificationIsRenewedOnlyByEnoughStoresOfEveryPack(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newRigOn(t, transporttest.InMemory(t, 11), 9)
		wide, narrow := r.write(stripe(), small), r.write(copies(), small)
		var verification Verification
		for i, standing := range r.ConfirmReceipts(t.Context(), namespace, []*blockpb.Pack{wide.Pack, narrow.Pack}) {
			verification.Add(standing, []string{"wide", "narrow"}[i])
		}
		defer r.holdDisks(func(uint32, errorfs.Op) bool { return true })()
		for left, shard := range narrow.Shards {
			before := verification.Heard()
			r.mesh.Cut(shard.Node)
			time.Sleep(time.Second)
			path, renewed := r.Renew(t.Context(), &verification)
			if readable := left < 2; renewed != readable || renewed != (time.Since(verification.Heard()) < newFor) || !renewed && (path != "narrow" || !verification.Heard().Equal(before)) {
				t.Fatalf("with %d stores silent it is renewed: %t, fails for %q, and is %v old", left+1, renewed, path, time.Since(verification.Heard()))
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
			var verification Verification
			for !r.RangesReadInto(&verification, namespace, []*blockpb.Pack{pack}, []uint32{0, 1}, []string{"copied"}) {
				time.Sleep(time.Millisecond)
			}
			r.mesh.Cut(verification.glances[0].readers.stores[0].Node)
			time.Sleep(time.Second)
			began := time.Now()
			if path, renewed := r.Renew(t.Context(), &verification); renewed != othersHaveIt || !renewed && path != "copied" || renewed && time.Since(began) > time.Second/2 {
				t.Fatalf("the others have it: %t; after %v it is renewed: %t, and fails for %q", othersHaveIt, time.Since(began), renewed, path)
			}
		})
	}
}

func TestTheVerificationOfANewPackIsRenewedOnlyByAllItsStores(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newRigOn(t, transporttest.InMemory(t, 11), 9)
		pack := r.write(stripe(), small).Pack
		var verification Verification
		verification.AddWhole(r.ConfirmReceipts(t.Context(), namespace, []*blockpb.Pack{pack})[0])
		for _, silent := range []bool{false, true} {
			if silent {
				r.mesh.Cut(pack.Shards[0].Node)
			}
			time.Sleep(time.Second)
			if _, renewed := r.Renew(t.Context(), &verification); renewed == silent {
				t.Errorf("a store is silent: %t; the word is renewed: %t", silent, renewed)
			}
		}
	})
}

// lateStore has a pack's first store answer nothing for some time.
func (r *rig) lateStore(pack *blockpb.Pack, by time.Duration) {
	r.mesh.Cut(pack.Shards[0].Node)
	time.AfterFunc(by, func() { r.mesh.Heal(pack.Shards[0].Node) })
}

func TestACommitThatHasWaitedStillWaitsForAStoreThatIsOnlySlow(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newRigOn(t, transporttest.InMemory(t, 11), 9)
		pack := r.write(stripe(), small).Pack
		r.lateStore(pack, 5*stragglerTimeout)
		if !r.ConfirmAgain(t.Context(), namespace, []*blockpb.Pack{pack}, small)[0].Whole() {
			t.Error("the pack would be written again")
		}
	})
}

// The stores are asked only whether they have the shards, so one small pack can stand for all of a large upload's.
func TestTheLastStoreOfALargeUploadHasTimeToAnswer(t *testing.T) {
	for _, gibibytes := range []int{4, 5, 8, 500} {
		synctest.Test(t, func(t *testing.T) {
			r := newRigOn(t, transporttest.InMemory(t, 11), 9)
			pack := r.write(stripe(), small).Pack
			pack.Size = block.MaxBytes
			upload := slices.Repeat([]*blockpb.Pack{pack}, gibibytes<<30/block.MaxBytes)
			r.lateStore(pack, 5*stragglerTimeout)
			if !r.ConfirmPromptReceipts(t.Context(), namespace, upload)[0].Whole() {
				t.Errorf("an upload of %d GiB would be written again", gibibytes)
			}
		})
	}
}
