package admission

import (
	"fmt"
	"testing"
	"time"
)

// The server has four times the room. Its answers take longer than any aim with no queue, and the spell may come before the gateway has learned that.
func TestWindowsThatCannotShortenTheDelayWidenAgain(t *testing.T) {
	for _, c := range []struct {
		distance, spellAt time.Duration
		namespaces        int
	}{{60 * ms, 0, 1}, {110 * ms, 6 * time.Second, 1}, {200 * ms, 0, 1}, {110 * ms, 0, 20}} {
		t.Run(fmt.Sprint(c), func(t *testing.T) {
			simulate(t, func(t *testing.T) {
				w, y := newWorld(10_000, c.distance), &tally{from: 45 * time.Second, until: 65 * time.Second}
				for ns := range c.namespaces {
					w.offer(Flow{Namespace: uint64(ns)}, 2000/c.namespaces, 2500/c.namespaces, y)
				}
				time.Sleep(c.spellAt)
				for range 10 {
					time.Sleep(w.occupy(400*ms) + 10*ms)
				}
				if w.jobs.Wait(); y.refusals > 0 || y.perSecond() < 2375 || y.perSecond() > 2625 {
					t.Errorf("%d refusals, %d a second", y.refusals, y.perSecond())
				}
			})
		})
	}
}

// Their floors alone make a queue of 96 ms, which each could take for distance.
func TestGatewaysThatOverloadOneServerDoNotOutbidEachOther(t *testing.T) {
	simulate(t, func(t *testing.T) {
		w, y := newWorld(2000, 2*ms), &tally{from: 20 * time.Second, until: 100 * time.Second}
		for gateway := range 4 {
			w.offer(Flow{Key: fmt.Sprint(gateway)}, 200, 3000, &tally{until: y.until})
		}
		w.offer(Flow{Key: "polite"}, 20, 20, y)
		if w.jobs.Wait(); y.percentile(50) > 150*ms || y.percentile(99) > 300*ms {
			t.Errorf("a neighbour's p50 is %v, and its p99 %v", y.percentile(50), y.percentile(99))
		}
	})
}
