package store

import (
	"context"
	"errors"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tidewater-imaging/varve/internal/base/knownbug"
)

func TestAnInventoryCheckCountsNoSpoiledShardAsHeld(t *testing.T) {
	r := newRig(t, vfs.NewMem())
	must(t, errors.Join(r.put(1, small), r.put(2, large), r.put(3, large), r.put(4, large)))
	for serial := 1; serial <= 2; serial++ {
		path, _, data := r.locate(serial)
		r.flip(path, data)
	}
	cut, _, _ := r.locate(3)
	r.edit(cut, func(b []byte) []byte { return b[:large/2] })
	gone, _, _ := r.locate(4)
	must(t, r.config.FS.Remove(gone))
	isHeld := func(sampleLeft bool, serial int) bool {
		t.Helper()
		r.store.sample.mu.Lock()
		if r.store.sample.paidUntil = time.Now(); !sampleLeft {
			r.store.sample.paidUntil = time.Now().Add(time.Hour)
		}
		r.store.sample.mu.Unlock()
		held, err := questions()["an inventory check"](r, serial)
		must(t, err)
		return held
	}
	knownbug.Expect(t, "inventory-samples", isHeld(false, 1) && isHeld(false, 2), "spoiled shards outside the sample count as held")
	for serial := 3; serial <= 5; serial++ {
		if isHeld(false, serial) {
			t.Fatalf("shard %d, which is cut short or absent, is held", serial)
		}
	}
	knownbug.Expect(t, "inventory-samples", isHeld(false, 2), "a spoiled shard counts as held even after others were found missing")
	if isHeld(true, 1) {
		t.Fatal("a spoiled shard in the sample is held")
	}
	if isHeld(false, 2) {
		t.Fatal("a spoiled shard is held, though the sample has shown that the disk belies the index")
	}
}

func TestTheSampleKeepsToItsRate(t *testing.T) {
	var s sample
	opened, began := 0, time.Now()
	for at := time.Duration(0); at < time.Minute; at += 100 * time.Microsecond {
		if s.takes(began.Add(at)) {
			opened++
		}
	}
	if want := sampleBurst + int(time.Minute/sampleGap); opened != want {
		t.Fatalf("%d of 600,000 shards were opened, want %d", opened, want)
	}
}

func TestAScrubIsOverdueOnlyOnceItHasFallenAPeriodBehindAndStaysSoAcrossARestart(t *testing.T) {
	const every = 100 * time.Second
	r := newRig(t, vfs.NewMem())
	must(t, r.store.Close())
	synctest.Test(t, func(t *testing.T) {
		s, err := Open(r.config)
		must(t, err)
		stuck := &scrubber{Store: s, every: every}
		stuck.load()
		time.Sleep(2*every + scrubSlack + time.Second)
		stuck.save()
		must(t, s.Close())

		s, err = Open(r.config)
		must(t, err)
		ctx, stop := context.WithCancel(t.Context())
		var scrubbing sync.WaitGroup
		scrubbing.Go(func() { s.Scrub(ctx, every) })
		for step := range 8 {
			if time.Sleep(every * 3 / 5); s.ScrubOverdue() != (step == 0) {
				t.Errorf("overdue at step %d: %v", step, s.ScrubOverdue())
			}
		}
		stop()
		scrubbing.Wait()
		must(t, s.Close())
	})
}
