package schedule

import (
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tidewater-imaging/varve/lab/workload"
)

// event is one arrival, with its times counted from the start.
type event struct {
	job                 int
	point               float64
	due, started, ended time.Duration
}

// play runs a schedule in simulated time, against a store that answers each request at the time that `answer` gives.
func play(t *testing.T, s Schedule, length time.Duration, answer func(now time.Duration) time.Duration) (performed, leftOver []event) {
	synctest.Test(t, func(t *testing.T) {
		var mu sync.Mutex
		s.Start, s.End, s.Grace = time.Now(), time.Now().Add(length), 50*time.Millisecond
		s.Perform = func(job int, a Arrival) {
			now := time.Since(s.Start)
			time.Sleep(answer(now) - now)
			mu.Lock()
			defer mu.Unlock()
			performed = append(performed, event{job, a.Point, a.Due.Sub(s.Start), now, time.Since(s.Start)})
		}
		s.LeftOver = func(a Arrival) { leftOver = append(leftOver, event{due: a.Due.Sub(s.Start)}) }
		s.Run(t.Context())
	})
	return performed, leftOver
}

func after(d time.Duration) func(time.Duration) time.Duration {
	return func(now time.Duration) time.Duration { return now + d }
}

func count(events []event, matches func(event) bool) (n float64) {
	for _, e := range events {
		if matches(e) {
			n++
		}
	}
	return n
}

func near(t *testing.T, what string, got, want, tolerance float64) {
	t.Helper()
	if math.Abs(got-want) > tolerance*want {
		t.Errorf("%s: got %v, want about %v", what, got, want)
	}
}

func TestArrivalsArePoissonAtTheRate(t *testing.T) {
	events, _ := play(t, Schedule{Jobs: 20, Rate: 1000}, 10*time.Second, after(time.Millisecond))
	near(t, "arrivals", float64(len(events)), 10_000, 0.03)
	long := 0.0
	for i := 1; i < len(events); i++ {
		if events[i].due-events[i-1].due > 2*time.Millisecond {
			long++
		}
	}
	near(t, "gaps of over twice the mean", long, 10_000*math.Exp(-2), 0.1)
}

func TestAStallIsChargedToEverythingThatFellDueInIt(t *testing.T) {
	s := Schedule{Jobs: 4, Rate: 500}
	smooth, _ := play(t, s, 10*time.Second, after(time.Millisecond))
	stalled, _ := play(t, s, 10*time.Second, func(now time.Duration) time.Duration {
		if now > 3*time.Second && now < 5*time.Second {
			return 5 * time.Second
		}
		return now + time.Millisecond
	})
	if len(stalled) != len(smooth) {
		t.Fatalf("the stall changed the arrivals from %d to %d", len(smooth), len(stalled))
	}
	// A generator that timed from sending would see only four slow operations, one for each job.
	near(t, "operations that took over a second", count(stalled, func(e event) bool { return e.ended-e.due > time.Second }), 570, 0.15)
}

func TestWhatNoJobTookInTimeIsLeftOver(t *testing.T) {
	s := Schedule{Jobs: 2, Rate: 1000}
	all, _ := play(t, s, time.Second, after(0))
	performed, leftOver := play(t, s, time.Second, after(100*time.Millisecond))
	if len(performed) != 22 || len(performed)+len(leftOver) != len(all) {
		t.Fatalf("of %d arrivals, %d were performed and %d left over", len(all), len(performed), len(leftOver))
	}
}

func TestABurstMultipliesTheRateAtTheStartOfEachPeriod(t *testing.T) {
	for _, factor := range []float64{0, 5} {
		s := Schedule{Jobs: 20, Rate: 500, Burst: &workload.Burst{EveryS: 2, ForS: 0.5, Factor: factor}}
		events, _ := play(t, s, 10*time.Second, after(0))
		within := count(events, func(e event) bool { return e.due%(2*time.Second) < 500*time.Millisecond })
		near(t, "arrivals in bursts", within, 2.5*500*factor, 0.05)
		near(t, "arrivals between them", float64(len(events))-within, 7.5*500, 0.05)
	}
}

func TestJobsKeepToTheirPlaceYetNothingWaitsWhileOneIsIdle(t *testing.T) {
	events, _ := play(t, Schedule{Jobs: 100, Rate: 1000}, 5*time.Second, after(25*time.Millisecond))
	if waited := count(events, func(e event) bool { return e.started > e.due }); waited > 0 {
		t.Errorf("%v arrivals waited, though three jobs in four were idle", waited)
	}
	far := count(events, func(e event) bool { return math.Abs(float64(e.job)-math.Floor(e.point*100)) > 4 })
	if far > 0.01*float64(len(events)) {
		t.Errorf("%v of %d arrivals went to a far job", far, len(events))
	}
}

func TestAClosedLoopKeepsEveryJobBusy(t *testing.T) {
	events, _ := play(t, Schedule{Jobs: 3}, time.Second, after(10*time.Millisecond))
	if len(events) != 300 || slices.ContainsFunc(events, func(e event) bool { return e.started != e.due || int(e.point*3) != e.job }) {
		t.Fatalf("got %d operations, want 300 that each start when due, at their job's own place", len(events))
	}
}

func TestBehindABacklogJobsStillKeepToTheirPlaceAndEveryPlaceIsServedAlike(t *testing.T) {
	answer := func(now time.Duration) time.Duration { return now + 20*time.Millisecond + rand.N(160*time.Millisecond) }
	events, _ := play(t, Schedule{Jobs: 200, Rate: 6000}, 10*time.Second, answer)
	near(t, "operations, with no job ever idle", float64(len(events)), 20_200, 0.02)
	near(t, "operations in the first tenth", count(events, func(e event) bool { return e.point < 0.1 }), 2020, 0.1)
	if far := count(events, func(e event) bool { return math.Abs(float64(e.job)-e.point*200) > 20 }); far > 0.02*float64(len(events)) {
		t.Errorf("%v of %d arrivals went to a far job", far, len(events))
	}
}

func TestABriefStallSendsNoJobFarFromItsPlace(t *testing.T) {
	s := Schedule{Jobs: 1000, Rate: 12_000}
	smooth, _ := play(t, s, time.Second, after(20*time.Millisecond))
	events, _ := play(t, s, time.Second, func(now time.Duration) time.Duration {
		if now > 400*time.Millisecond {
			now = max(now, 500*time.Millisecond)
		}
		return now + rand.N(40*time.Millisecond)
	})
	far := count(events, func(e event) bool { return math.Abs(float64(e.job)-math.Floor(e.point*1000)) > reach })
	waited := count(events, func(e event) bool { return e.started > e.due && e.due > 700*time.Millisecond })
	if len(events) != len(smooth) || far > 0 || waited > 0 {
		t.Errorf("%d of %d were performed, %v by a far job, and %v waited long after the stall", len(events), len(smooth), far, waited)
	}
}

func TestArrivalsThatAreDueTogetherAtTheEndAreAllPerformed(t *testing.T) {
	var performed atomic.Int64
	s := Schedule{Jobs: 4000, Rate: 1000, Start: time.Now().Add(-time.Second), End: time.Now(), Grace: time.Hour}
	s.Perform = func(int, Arrival) { performed.Add(1) }
	s.Run(t.Context())
	if all, _ := play(t, s, s.End.Sub(s.Start), after(0)); performed.Load() != int64(len(all)) {
		t.Errorf("%d of %d were performed", performed.Load(), len(all))
	}
}
