package store

import (
	"errors"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2"

	"github.com/tidewater-imaging/varve/internal/base/block"
	"github.com/tidewater-imaging/varve/internal/base/errs"
)

func (x *index) everyRow(t *testing.T) map[block.ShardName]place {
	rows := map[block.ShardName]place{}
	must(t, x.walk(block.ShardName{}, func(name block.ShardName, p place) bool {
		rows[name] = p
		return true
	}))
	return rows
}

func TestTheShardsOfARunComeAndGoInAnyOrderWhereverTheRunIs(t *testing.T) {
	t.Parallel()
	r, rng, live := newRig(t, newFaultFS()), rand.New(rand.NewPCG(1, 1)), []int{}
	for _, n := range rng.Perm(300) {
		serial := 200 * n // One writer's, in eight runs.
		must(t, r.put(serial, 10))
		live = append(live, serial)
		wantCode(t, r.put(live[rng.IntN(len(live))], 10), errs.Conflict)
		if dead := rng.IntN(2 * len(live)); dead < len(live) {
			r.erase(live[dead])
			wantCode(t, r.read(live[dead], 10), errs.NotFound)
			live = slices.Delete(live, dead, dead+1)
		}
		if rng.IntN(10) == 0 {
			if must(t, r.store.index.flushAndForget()); rng.IntN(3) == 0 {
				r = r.restart()
			}
		}
		if listed := slices.Sorted(maps.Keys(r.listed())); !slices.Equal(listed, slices.Sorted(slices.Values(live))) {
			t.Fatalf("it lists %v, and has %v", listed, live)
		}
	}
	r.readAll(live, 10)
}

func TestAnIndexWithARowForEachShardOpensWithoutBeingRebuilt(t *testing.T) {
	t.Parallel()
	r := newRig(t, newFaultFS())
	r.putAll(serialsTo(1000, nil), 10)
	must(t, errors.Join(r.store.Trash(namesOf(7)), r.store.index.flushAndForget()))
	want, db := r.store.index.everyRow(t), r.store.index.db
	for n := range uint64(90_000) { // Enough for several batches. The log has none of these.
		want[block.ShardName{Namespace: 1, Serial: n * block.MaxSends}] = place{kind: kindFile, size: large}
	}
	must(t, db.DeleteRange([]byte(runKeys), []byte(shardKeys), pebble.NoSync))
	for name, p := range want {
		must(t, db.Set(name.Append([]byte(shardKeys)), p.append(nil), pebble.NoSync))
	}
	must(t, db.Flush())
	for range 3 { // A stop forgets what was not flushed, so the second start finds the work half done.
		if r = r.restart(); !maps.Equal(r.store.index.everyRow(t), want) {
			t.Fatal("the rows have changed")
		}
		r.wantRested(0, 7)
	}
	wantCode(t, r.put(5, 10), errs.Conflict)
	r.readAll(serialsTo(1000, nil), 10)
}

func TestARunThatAlternatesBetweenSegmentsHasEachRecordCopiedOnce(t *testing.T) {
	t.Parallel()
	r := newRig(t, newFaultFS())
	must(t, errors.Join(r.put(0, small), r.putLasting(200, small), r.put(400, small), r.tidy()))
	if u := r.store.Usage(); u.RewrittenBytes != 2*int64(header{kind: kindBytes, size: small}.recordBytes()) || u.WasteBytes != 0 {
		t.Fatalf("%+v", u)
	}
	r.readAll([]int{0, 200, 400}, small)
}
