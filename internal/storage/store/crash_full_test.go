package store

import (
	"math/rand/v2"
	"sync/atomic"
	"testing"
)

// The copies of this rewrite take many batches. They fill what is left of a segment that puts had begun, and then the
// whole of one of their own. Such a disk is dear to clone, so the power is lost only where a segment begins or goes.
func TestPowerLossWhileARewriteFillsSegmentsLosesNothing(t *testing.T) {
	t.Parallel()
	const size, deadOneIn = 100_000, 8
	const count = (maxSegmentBytes + 4*minSegmentBytes) / size * deadOneIn / (deadOneIn - 1)
	fs := newFaultFS()
	r := newRig(t, fs)
	r.putAll(serialsTo(count, nil), size)
	r = r.restart()
	must(t, r.put(count, size))
	live := serialsTo(count+1, func(serial int) bool { return serial%deadOneIn != 1 || serial == count })
	r.erase(serialsTo(count, func(serial int) bool { return serial%deadOneIn == 1 })...)

	// The rewrite waits while each disk is looked at, so that only one clone is in memory.
	disks, looked := make(chan *faultFS), make(chan struct{})
	rng := rand.New(rand.NewPCG(0, 0))
	losePower := func(unsyncedPercent int) {
		if dir, err := fs.MemFS.OpenDir("/node/store/" + segmentsDir); err == nil {
			_, _ = dir.Sync(), dir.Close() // a real disk may keep a removal that was never synced
		}
		disks <- fs.afterPowerLoss(unsyncedPercent, rng)
		<-looked
	}
	var begun atomic.Int64
	var failure error
	go func() {
		defer close(disks)
		fs.before(func(o op) error {
			if o.is("create", "temp") {
				begun.Add(1)
				losePower(50)
			} else if o.is("remove", segmentSuffix) {
				losePower(0)
			}
			return nil
		})
		failure = r.tidy()
		fs.before(nil)
		losePower(0)
	}()
	for disk := range disks {
		t.Run("", func(t *testing.T) { newRig(t, disk).readAll(live, size) })
		looked <- struct{}{}
	}
	must(t, failure)
	if u := r.store.Usage(); begun.Load() < 2 || u.RewrittenBytes <= maxSegmentBytes {
		t.Fatalf("the rewrite began only %d segments: %+v", begun.Load(), u)
	}
}
