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

func TestNoZerosAreWrittenFromTheFirstTickOfASurgeUntilItEnds(t *testing.T) {
	t.Parallel()
	d := &disk{}
	ticks, young := &tidier{disk: d}, &newTails(d, 0).ends[Young]
	const surgeBytes = 2 * busyBytes / recentTicks
	for _, tick := range []struct {
		churnBytes int64
		wantZeros  bool
	}{{surgeBytes / 2, true}, {surgeBytes, false}, {surgeBytes, false}, {0, true}} {
		d.churnBytes.Add(tick.churnBytes)
		ticks.noticeLoad()
		if got := young.wantsZeros(); got != tick.wantZeros || d.busy.Load() {
			t.Errorf("after a tick of %d bytes, it wants zeros: %v, and is busy: %v", tick.churnBytes, got, d.busy.Load())
		}
	}
}

func TestLargeWritesGoInShortStepsOnlyBesideSmallShardsOnANimbleDisk(t *testing.T) {
	t.Parallel()
	var p pacing
	want := func(bytes int, each ...time.Duration) {
		t.Helper()
		for range 4 * fewPuts {
			for _, took := range each {
				p.noteStored(took)
			}
		}
		if got := p.stepBytes(); got != bytes {
			t.Errorf("after small puts of %v, a step has %d bytes, want %d", each, got, bytes)
		}
	}
	want(writeBackBytes)
	p.noteSmall()
	want(chunkBytes)
	want(writeBackBytes, 12*time.Millisecond)
	want(chunkBytes, time.Millisecond, time.Second)
}

// The large shard has gone past the page cache, where the file system allows it.
func TestAReadFromTheDiskWaitsForNoUpload(t *testing.T) {
	t.Parallel()
	r := openRig(t, Config{FS: vfs.Default, Dir: t.TempDir()})
	must(t, r.put(1, directBytes+large))
	must(t, r.put(2, small))
	p := &r.store.pacing
	must(t, p.run(t.Context(), nil, p.ticket(), func() error { return r.read(1, directBytes+large) }))
}
