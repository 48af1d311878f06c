package store

import (
	"context"
	"errors"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

func TestAnInventoryCheckCountsNoSpoiledShardAsHeld(t *testing.T) {
	r := newRig(t, vfs.NewMem())
	must(t, errors.Join(r.put(1, small), r.put(2, large), r.put(3, large), r.put(4, large), r.put(6, small)))
	for serial := 1; serial <= 2; serial++ {
		path, _, data := r.locate(serial)
		r.flip(path, data)
	}
	cut, _, _ := r.locate(3)
	r.edit(cut, func(b []byte) []byte { return b[:large/2] })
	gone, _, _ := r.locate(4)
	must(t, r.config.FS.Remove(gone))
	// A store once opened 1,024, and took its index's word for the rest.
	for _, serial := range append(slices.Repeat([]int{6}, 3000), 1, 2, 3, 4, 5) {
		if held, err := questions()["an inventory check"](r, serial); held != (serial == 6) || err != nil {
			t.Fatalf("shard %d is held: %t, with %v", serial, held, err)
		}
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
