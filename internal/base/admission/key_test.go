package admission

import (
	"sync/atomic"
	"testing"
	"time"
)

// overloadWidely offers 15,000 a second through 50 namespaces of one key.
func (w *world) overloadWidely(until time.Duration) *tally {
	y := &tally{from: 3 * time.Second, until: until}
	for ns := range uint64(50) {
		w.offer(Flow{Namespace: ns}, 20, 300, y)
	}
	return y
}

func TestAKeyThatOverloadsManyNamespacesGetsMostAnswersSoonAndItsReadsGiveWayToo(t *testing.T) {
	simulate(t, func(t *testing.T) {
		w := newWorld(5000, 10*ms)
		y, reads := w.overloadWidely(10*time.Second), w.limiter.Beside("reads", target*3/2)
		var read atomic.Int64
		for ns := range uint64(200) {
			w.jobs.Go(func() {
				for time.Since(w.began) < y.until {
					// A read goes past the log's queue, and takes as much of the server.
					work := reads.Begin(Flow{Namespace: ns % 50})
					w.occupy(w.cost)
					time.Sleep(10 * ms)
					if work.End(true); time.Since(w.began) >= y.from {
						read.Add(1)
					}
					time.Sleep(50 * ms)
				}
			})
		}
		w.jobs.Wait()
		// In turn, each would take 200 ms or more. Left alone, the reads would take two thirds of the server.
		if y.perSecond() < 3800 || y.percentile(50) > 70*ms || read.Load() < 150*7 || y.starved.Load() {
			t.Errorf("%d commits a second, p50 %v, and %d reads", y.perSecond(), y.percentile(50), read.Load())
		}
	})
}

func TestANamespaceThatIsStuckDoesNotUseUpItsKeysWindow(t *testing.T) {
	simulate(t, func(t *testing.T) {
		w := newWorld(5000, 10*ms)
		y := w.overloadWidely(6 * time.Second)
		time.Sleep(2 * time.Second)
		for range 2000 {
			w.limiter.BeginAtOnce(Flow{Namespace: 99})
		}
		if w.jobs.Wait(); y.perSecond() < 4500 {
			t.Errorf("%d a second", y.perSecond())
		}
	})
}

func TestAKeysWindowIsLiftedAfterTheSurge(t *testing.T) {
	simulate(t, func(t *testing.T) {
		w := newWorld(5000, 10*ms)
		w.overloadWidely(4 * time.Second)
		time.Sleep(4 * time.Second)
		after := &tally{from: 7 * time.Second, until: 9 * time.Second}
		for ns := range uint64(10) {
			w.offer(Flow{Namespace: ns}, 30, 400, after)
		}
		if w.jobs.Wait(); after.percentile(99) > 50*ms || w.limiter.keys[""].limits() {
			t.Errorf("p99 %v, window %v", after.percentile(99), w.limiter.keys[""].size)
		}
	})
}

func TestTwoHotNamespacesDoNotHoldUpTheirKeysOthers(t *testing.T) {
	simulate(t, func(t *testing.T) {
		w := newWorld(5000, 10*ms)
		quiet := &tally{from: 2 * time.Second, until: 8 * time.Second}
		for ns := range uint64(2) {
			w.offer(Flow{Namespace: ns}, 600, 7500, &tally{until: quiet.until})
		}
		for ns := range uint64(20) {
			w.offer(Flow{Namespace: 2 + ns}, 5, 20, quiet)
		}
		if w.jobs.Wait(); quiet.percentile(99) > 50*ms {
			t.Errorf("p99 %v", quiet.percentile(99))
		}
	})
}
