package store

import (
	"bytes"
	"context"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/tidewater-imaging/varve/internal/base/block"
	"github.com/tidewater-imaging/varve/internal/base/errs"
)

func namesOf(serials ...int) []block.ShardName {
	names := make([]block.ShardName, len(serials))
	for i, serial := range serials {
		names[i] = nameOf(serial)
	}
	return names
}

// serialsTo returns those of 0 to count-1 for which want holds, or all if it is nil.
func serialsTo(count int, want func(serial int) bool) (serials []int) {
	for serial := range count {
		if want == nil || want(serial) {
			serials = append(serials, serial)
		}
	}
	return serials
}

func (r *rig) putAll(serials []int, size int) {
	r.t.Helper()
	for some := range slices.Chunk(serials, 200) {
		var results []<-chan error
		for _, serial := range some {
			results = append(results, r.start(serial, content(serial, size)))
		}
		for _, result := range results {
			must(r.t, <-result)
		}
	}
}

func (r *rig) erase(serials ...int) {
	r.t.Helper()
	must(r.t, r.store.Trash(namesOf(serials...)))
	_, err := r.store.Purge(namesOf(serials...))
	must(r.t, err)
}

func (r *rig) listed() map[int]Shard {
	r.t.Helper()
	shards, err := r.store.List(block.ShardName{}, 1<<30)
	must(r.t, err)
	bySerial := map[int]Shard{}
	for _, sh := range shards {
		bySerial[int(sh.Name.Serial)] = sh
	}
	return bySerial
}

func (r *rig) wantRested(atLeast time.Duration, serials ...int) {
	r.t.Helper()
	got, err := r.store.Rested(atLeast, 100)
	must(r.t, err)
	if !slices.Equal(got, namesOf(serials...)) {
		r.t.Fatalf("rested for %v: %v, want the serials %v", atLeast, got, serials)
	}
}

func TestAListingIsInOrderAndTheSameFromAfar(t *testing.T) {
	t.Parallel()
	const count = 2*listPageShards + 10
	r := newRig(t, newFaultFS())
	r.putAll(serialsTo(count-1, nil), 10)
	must(t, r.put(count-1, large))
	must(t, r.store.Trash(namesOf(7)))
	var want []Shard
	for serial := range count {
		want = append(want, Shard{nameOf(serial), 10, serial == 7})
	}
	want[count-1].Bytes = large
	slices.SortFunc(want, func(a, b Shard) int { return bytes.Compare(encodeName(a.Name), encodeName(b.Name)) })
	for _, limit := range []int{0, 1, listPageShards, listPageShards + 1, count - 3, count} {
		near, err := r.store.List(want[3].Name, limit)
		must(t, err)
		far, err := r.client.List(context.Background(), r.to, want[3].Name, limit)
		must(t, err)
		if want := want[3:min(3+limit, count)]; !slices.Equal(near, want) || !slices.Equal(far, want) {
			t.Fatalf("a limit of %d gave %d and %d shards, or not the right ones", limit, len(near), len(far))
		}
	}
}

func TestFreshCountsALeasesNewShardsOnce(t *testing.T) {
	t.Parallel()
	bothSizes(t, func(t *testing.T, size int) {
		r := newRig(t, newFaultFS())
		r.putAll([]int{1, 201}, size)
		want := map[block.ShardName]int{{Namespace: nameOf(1).Namespace, Lease: nameOf(1).Lease}: 2}
		if got := r.store.Fresh(); !maps.Equal(got, want) {
			t.Fatalf("got %v, want %v", got, want)
		}
		wantCode(t, r.put(1, size), errs.Conflict)
		if got := r.store.Fresh(); len(got) > 0 {
			t.Fatalf("%v got no new shard", got)
		}
	})
}

func TestOnlyWhatIsInTheTrashCanBePurged(t *testing.T) {
	t.Parallel()
	bothSizes(t, func(t *testing.T, size int) {
		r := newRig(t, newFaultFS())
		r.putAll([]int{0, 1, 2}, size)
		must(t, r.store.Trash(namesOf(1, 2, 2, 9)))
		must(t, r.read(2, size))
		must(t, r.store.Restore(namesOf(1, 9)))
		purged, err := r.store.Purge(namesOf(0, 1, 2, 2, 9))
		must(t, err)
		if purged != int64(size) || r.store.Usage().PurgedBytes != purged || len(r.listed()) != 2 {
			t.Fatalf("purged %d bytes, and left %v", purged, r.listed())
		}
		must(t, r.read(0, size))
		must(t, r.read(1, size))
		wantCode(t, r.read(2, size), errs.NotFound)
		r.wantRested(0)
	})
}

func TestTheTrashIsAQueueThatOutlivesARestart(t *testing.T) {
	t.Parallel()
	r := newRig(t, newFaultFS())
	r.putAll(serialsTo(5, nil), 10)
	r.wantRested(0)
	for _, serial := range []int{3, 1, 2} {
		must(t, r.store.Trash(namesOf(serial)))
	}
	must(t, r.store.Trash(namesOf(3, 0)))
	r.wantRested(0, 3, 1, 2, 0)
	must(t, r.store.Postpone(namesOf(1, 4)))
	r.wantRested(0, 3, 2, 0, 1)
	r.wantRested(time.Hour)
	if r.store.Overdue(time.Hour) != 0 || r.store.Overdue(0) <= 0 {
		t.Fatalf("overdue by %v and %v", r.store.Overdue(time.Hour), r.store.Overdue(0))
	}
	must(t, r.store.index.flushAndForget())
	r = r.restart()
	must(t, r.store.Trash(namesOf(4)))
	r.wantRested(0, 3, 2, 0, 1, 4)
	r.wantRested(time.Hour)
}

func TestConfirmedShardsArePurgedAfterTheirRestAndNoOthersWithThem(t *testing.T) {
	t.Parallel()
	bothSizes(t, func(t *testing.T, size int) {
		r := newRig(t, newFaultFS())
		r.putAll(serialsTo(5, nil), size)
		must(t, r.store.Trash(namesOf(0)))
		must(t, r.store.TrashConfirmed(namesOf(0, 1, 2, 2, 3, 9)))
		must(t, r.store.Restore(namesOf(3)))
		r.wantRested(0, 0)
		for _, c := range []struct {
			rest   time.Duration
			shards int
		}{{time.Hour, 0}, {0, 2}, {0, 0}} {
			if bytes, _, err := r.store.PurgeConfirmed(c.rest, 100); err != nil || bytes != int64(c.shards*size) {
				t.Fatalf("after %v, %d bytes were purged, and %v", c.rest, bytes, err)
			}
		}
		if listed := r.listed(); len(listed) != 3 || !listed[0].Trashed || listed[3].Trashed {
			t.Fatalf("left are %v", listed)
		}
		r.erase(0)
		if r.wantRested(0); r.store.Overdue(0) > 0 {
			t.Fatal("an empty trash is overdue")
		}
	})
}

func TestAShardRestsItsWholeTime(t *testing.T) {
	t.Parallel()
	const rest = 100 * time.Millisecond
	r := newRig(t, newFaultFS())
	must(t, r.put(0, 10))
	began := time.Now()
	must(t, r.store.Trash(namesOf(0)))
	eventually(t, "it has rested", func() bool {
		names, err := r.store.Rested(rest, 1)
		return err == nil && len(names) == 1
	})
	if took := time.Since(began); took < rest {
		t.Fatalf("it rested for %v", took)
	}
}

func TestAPurgeLeavesAloneALargeShardThatIsBeingLinked(t *testing.T) {
	t.Parallel()
	fs := newFaultFS()
	r := newRig(t, fs)
	reached, release := hold(t, fs, "link", largeDir)
	result := r.start(1, content(1, large))
	<-reached
	if listed := r.listed(); len(listed) > 0 {
		t.Fatalf("%v has no file yet", listed)
	}
	r.erase(1)
	release()
	must(t, <-result)
	if !r.listed()[1].Trashed {
		t.Fatal("the file has no row, or has left the trash")
	}
	r.erase(1)
	r.wantNoPartialFiles(0)
}

func TestTheRowOfALargeShardWithoutAFileIsDropped(t *testing.T) {
	t.Parallel()
	fs := newFaultFS()
	r := newRig(t, fs)
	must(t, r.put(1, large))
	r.erase(1)
	r = newRig(t, fs.afterPowerLoss(0, nil))
	if _, found, _ := r.store.lookUp(nameOf(1)); !found || len(r.listed()) > 0 {
		t.Fatalf("the row came back: %t; listed: %v", found, r.listed())
	}
	if _, found, _ := r.store.lookUp(nameOf(1)); found {
		t.Fatal("the listing left the row")
	}
}
