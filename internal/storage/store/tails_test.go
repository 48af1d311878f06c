package store

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
)

func (r *rig) putLasting(serial, size int) error {
	lasting := *r
	lasting.client = r.client.For(Lasting)
	return lasting.put(serial, size)
}

func (r *rig) putUnhurried(serial, size int) error {
	unhurried := *r
	unhurried.client = r.client.For(Recoded + Life(serial%2))
	return unhurried.put(serial, size)
}

func (r *rig) segmentOf(serial int) segmentID {
	p, _, err := r.store.lookUp(nameOf(serial))
	must(r.t, err)
	return p.at.segment
}

func TestCopiesThatDieGiveTheirSegmentBackWithoutMovingTheStripesBetweenThem(t *testing.T) {
	t.Parallel()
	r := newRig(t, newFaultFS())
	var copies, stripes []int
	for serial := 0; serial < 40; serial += 2 {
		must(t, errors.Join(r.put(serial, small), r.putLasting(serial+1, small)))
		copies, stripes = append(copies, serial), append(stripes, serial+1)
	}
	r.erase(copies...)
	must(t, r.tidy())
	if u := r.store.Usage(); u.RewrittenBytes != 0 || u.WasteBytes != 0 {
		t.Fatalf("%+v", u)
	}
	r.readAll(stripes, small)
}

func TestACopyLiesInALaterSegmentThanItsOriginal(t *testing.T) {
	t.Parallel()
	r := newRig(t, newFaultFS())
	must(t, errors.Join(r.putLasting(0, small), r.put(1, small)))
	original := r.segmentOf(1)
	if must(t, r.tidy()); r.segmentOf(1) <= original {
		t.Fatalf("it was in segment %x, and is in %x", original, r.segmentOf(1))
	}
}

func TestPowerLossKeepsWhatAllEndsOfTheLogHaveTakenSinceAnyCheckpoint(t *testing.T) {
	t.Parallel()
	for seed := range uint64(4) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			fs, rng := newFaultFS(), rand.New(rand.NewPCG(seed, 0))
			r := newRig(t, fs)
			var live []int
			for serial := range 300 {
				switch n := rng.IntN(20); {
				case n == 0:
					fs = fs.afterPowerLoss(50*rng.IntN(2), rng)
					r = newRig(t, fs)
					r.readAll(live, small)
				case n < 3:
					must(t, r.store.index.flushAndForget())
				case n == 3 && len(live) > 0:
					dead := rng.IntN(len(live))
					r.erase(live[dead])
					live = slices.Delete(live, dead, dead+1)
					must(t, r.tidy())
				default:
					must(t, []func(int, int) error{r.put, r.putLasting, r.putUnhurried}[n%3](serial, small))
					live = append(live, serial)
				}
			}
		})
	}
}

func TestALongQuestionSeesRowsThatHaveLeftMemoryMeanwhile(t *testing.T) {
	t.Parallel()
	r := newRig(t, newFaultFS())
	must(t, r.put(1, small))
	f := r.store.index.finder()
	defer f.close()
	_, _, err := f.find(nameOf(2)) // It asks Pebble, which lacks the first row as yet.
	must(t, errors.Join(err, r.store.index.flushAndForget()))
	if _, found, err := f.find(nameOf(1)); !found {
		t.Fatalf("the shard is not found (%v)", err)
	}
}

func TestABusyStoreUsesANearlyDeadSegmentAgainThoughItMayWasteMore(t *testing.T) {
	t.Parallel()
	r := newRig(t, newFaultFS())
	var first []int
	for serial := 0; serial == 0 || r.segmentOf(serial-1) == r.segmentOf(0); serial++ {
		must(t, r.put(serial, small))
		first = append(first, serial)
	}
	r.erase(first[1 : len(first)-1]...)
	for range 2 {
		_, err := r.store.tidier.step(t.Context(), false)
		must(t, err)
	}
	if count := r.store.appender.tails.recycledCount(); count != 1 {
		t.Errorf("%d segments wait to be used again", count)
	}
	must(t, r.read(0, small))
}

func TestACheckpointDoesNotPassASegmentThatAnotherEndHasJustBegun(t *testing.T) {
	t.Parallel()
	fs := newFaultFS()
	r := newRig(t, fs)
	reached, release := hold(t, fs, "sync", "the log")
	lasting := make(chan error)
	go func() { lasting <- r.putLasting(0, small) }()
	<-reached
	fs.before(nil)
	must(t, errors.Join(r.put(1, small), r.store.index.flushAndForget())) // It waits for no other end.
	release()
	must(t, <-lasting)
	newRig(t, fs.afterPowerLoss(0, nil)).readAll([]int{0, 1}, small)
}

func TestAMessageThatSpansSegmentsHasItsReceiptOnceAllOfItIsSynced(t *testing.T) {
	t.Parallel()
	fs := newFaultFS()
	r, serials, done := newRig(t, fs), serialsTo(3*minSegmentBytes/2/small, nil), make(chan error, 1)
	var shards []Put
	for _, serial := range serials {
		shards = append(shards, Put{nameOf(serial), content(serial, small)})
	}
	r.client.StartAll(r.to, shards, timeout, func(err error) { done <- err })
	if must(t, <-done); r.segmentOf(0) == r.segmentOf(len(serials)-1) {
		t.Fatal("all lie in one segment")
	}
	newRig(t, fs.afterPowerLoss(0, nil)).readAll(serials, small)
	if r.restart().store.Losses() != 0 {
		t.Fatal("a segment does not end cleanly")
	}
}
