package packs

import (
	"bytes"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/tidewater-imaging/varve/internal/base/block"
	"github.com/tidewater-imaging/varve/internal/base/errs"
	"github.com/tidewater-imaging/varve/internal/base/transport/transporttest"
	"github.com/tidewater-imaging/varve/proto/blockpb"
)

func TestRebuildGivesEveryShardRightOrNone(t *testing.T) {
	everyKindOfPack(t, func(t *testing.T, s *block.Scheme, size int) {
		r := newRig(t, 9)
		p := r.write(s, 100, size)
		want, err := r.coder.Encode(s, p.data)
		must(t, err)
		got, err := r.Rebuild(t.Context(), namespace, r.falsified(p, only(0)).without(only(1)).Pack)
		if err != nil || !slices.EqualFunc(got, want, bytes.Equal) {
			t.Fatalf("with one shard false and one missing, the shards are wrong: %v", err)
		}
		_, err = r.Rebuild(t.Context(), namespace, p.without(only(int(s.Parity)+1)-1).Pack)
		wantCode(t, err, errs.Damaged)
	})
}

func TestRebuildManyGivesRightShardsAndSharesItsReads(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newRigOn(t, transporttest.InMemory(t, 11), 9)
		defer r.blamed()() // Nothing may outlive the test.
		var samples []sample
		for range 50 {
			samples = append(samples, r.write(copies(), 100, 200), r.write(stripe(), 1000, 2001, 3000))
		}
		rebuild := func(samples []sample) {
			var wanted []*blockpb.Pack
			for _, p := range samples {
				wanted = append(wanted, p.Pack)
			}
			for i, got := range r.RebuildMany(t.Context(), namespace, wanted) {
				want, err := r.coder.Encode(samples[i].Scheme, samples[i].data)
				if must(t, err); got.Err != nil || !slices.EqualFunc(got.Shards, want, bytes.Equal) {
					t.Fatalf("the shards of pack %d are wrong: %v", i, got.Err)
				}
			}
		}
		var opens atomic.Int64
		r.hook.Store(new(func(_ uint32, op errorfs.Op) {
			if op.Kind == errorfs.OpOpen {
				opens.Add(1)
			}
		}))
		eventually(t, "one pass needs only the batches", func() bool {
			opens.Store(0)
			rebuild(samples)
			return opens.Load() < 50
		})
		for i, p := range samples[:20] {
			samples[i] = r.falsified(p, only(0)).without(only(1))
		}
		rebuild(samples)
	})
}
