package store

import (
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// Where the file system allows it, the first round goes past the page cache, and the second is read from the disk in turns.
func TestLargeShardsAreTheSameWithAndWithoutSmallOnesBesideThem(t *testing.T) {
	t.Parallel()
	r := openRig(t, Config{FS: vfs.Default, Dir: t.TempDir()})
	exact := directBytes - headerBytes - sumsBytes(directBytes)
	sizes := []int{SmallBytes + 1, exact, exact + 1, directBytes + large}
	for round := range 2 {
		for i, size := range sizes {
			must(t, r.put(10*round+i, size))
		}
		must(t, r.put(100+round, small))
		for i, size := range sizes {
			must(t, r.read(10*round+i, size))
		}
	}
}

func TestLargeWritesRestOnlyAfterAQueueAndLongerBesideSmallShards(t *testing.T) {
	t.Parallel()
	const ms = time.Millisecond
	var p pacing
	want := func(bytes int, took, rest time.Duration) {
		t.Helper()
		if got := p.restAfter(bytes, took).Round(ms); got != rest {
			t.Errorf("%d bytes in %v were followed by a rest of %v, want %v", bytes, took, got, rest)
		}
	}
	want(1<<20, ms, 0)
	want(4<<20, 7*ms, 0)
	want(1<<20, 5*ms, 3*ms*aloneRestFactor)
	p.noteSmall()
	want(1<<20, 5*ms, 3*ms*sharedRestFactor)
	want(1<<20, time.Minute, maxRest)
	for range 4 * forgetParts {
		p.restAfter(1<<20, 20*ms)
	}
	want(1<<20, 20*ms, 0)
}

func TestAWriteThatWasPausedForHoursSlowsNoLaterOnes(t *testing.T) {
	t.Parallel()
	var p pacing
	p.restAfter(1<<20, time.Millisecond)
	p.restAfter(1<<20, 3*time.Hour)
	for range 4 * forgetParts {
		if rest := p.restAfter(1<<20, time.Millisecond); rest != 0 {
			t.Fatalf("a write at the best speed is followed by a rest of %v", rest)
		}
	}
}

func TestNoZerosAreWrittenAheadOfBulkyWrites(t *testing.T) {
	t.Parallel()
	r := newRig(t, newFaultFS())
	const count = 40
	for serial := range count {
		must(t, r.put(serial, SmallBytes))
	}
	if u := r.store.Usage(); u.WasteBytes > 2*minSegmentBytes {
		t.Errorf("%d of the log's %d bytes hold no shard", u.WasteBytes, u.SegmentBytes)
	}
	r = r.restart()
	for serial := range count {
		must(t, r.read(serial, SmallBytes))
	}
}
