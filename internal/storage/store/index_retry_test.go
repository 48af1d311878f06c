package store

import (
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
)

func TestACompactionThatCannotReadIsNotRepeatedAtOnce(t *testing.T) {
	t.Parallel()
	fs := newFaultFS()
	r := newRig(t, fs)
	var mu sync.Mutex
	var failures []time.Time
	const enough = 16
	fs.before(func(o op) error {
		if !o.is("read", ".sst") {
			return nil
		}
		mu.Lock()
		defer mu.Unlock()
		failures = append(failures, time.Now())
		return syscall.EIO
	})
	// Tables that overlap call for a compaction. No lookup is made, so only Pebble's own work reads them.
	for range 8 {
		must(t, r.store.index.db.Set([]byte("z"), nil, pebble.NoSync))
		must(t, r.store.index.flushAndForget())
	}
	mu.Lock()
	failures = nil
	mu.Unlock()
	eventually(t, "the compaction has failed again and again", func() bool {
		mu.Lock()
		defer mu.Unlock()
		return len(failures) >= enough
	})
	fs.before(nil)
	mu.Lock()
	defer mu.Unlock()
	if took := failures[enough-1].Sub(failures[0]); took < roomPoll {
		t.Fatalf("%d reads failed within %v", enough, took)
	}
}

func TestACompactionThatCannotReadIsNotRepeatedAtOnceWhileTheStoreCloses(t *testing.T) {
	t.Parallel()
	fs := newFaultFS()
	r := newRig(t, fs)
	const enough = 16
	var failures atomic.Int64
	var took time.Duration
	fs.before(func(o op) error {
		if o.is("create", wholeNote) { // the last step of Close before the index is closed
			began, before := time.Now(), failures.Load()
			eventually(t, "the compaction has failed again and again", func() bool { return failures.Load() >= before+enough })
			took = time.Since(began)
		}
		if !o.is("read", ".sst") {
			return nil
		}
		failures.Add(1)
		return syscall.EIO
	})
	for range 8 {
		must(t, r.store.index.db.Set([]byte("z"), nil, pebble.NoSync))
		must(t, r.store.index.flushAndForget())
	}
	must(t, r.store.Close())
	if took < 2*roomPoll { // One pause may have begun before Close.
		t.Fatalf("%d reads failed within %v", enough, took)
	}
}
