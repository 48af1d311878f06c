package admission

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tidewater-imaging/varve/internal/base/errs"
)

const (
	ms     = time.Millisecond
	target = 30 * ms
	// clientTimeout is how long the client library tries.
	clientTimeout = 15 * time.Second
)

// world is one gateway, in simulated time, before a server that does one thing at a time and lies some way off.
type world struct {
	limiter *Limiter
	began   time.Time
	// Serving costs `cost`, and refusing costs half of that, of the same server.
	cost, distance time.Duration
	jobs           sync.WaitGroup

	mu     sync.Mutex
	freeAt time.Time
}

func newWorld(perSecond int, distance time.Duration) *world {
	return &world{limiter: NewLimiter("commits", target), began: time.Now(), cost: time.Second / time.Duration(perSecond), distance: distance}
}

// occupy queues for the server, and returns how long it will be until that is done.
func (w *world) occupy(d time.Duration) time.Duration {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.freeAt = time.Now().Add(max(time.Until(w.freeAt), 0) + d)
	return time.Until(w.freeAt)
}

// tally is what happened to some jobs within the time that is measured.
type tally struct {
	from, until time.Duration
	mu          sync.Mutex
	delays      []time.Duration
	refusals    int
	starved     atomic.Bool
}

func (y *tally) perSecond() int { return len(y.delays) * int(time.Second) / int(y.until-y.from) }

func (y *tally) percentile(p int) time.Duration {
	slices.Sort(y.delays)
	return y.delays[len(y.delays)*p/100]
}

// offer has arrivals wait for a job, as the load generator does. They end with the measured time.
func (w *world) offer(f Flow, jobs, perSecond int, y *tally) *tally {
	ctx, stop := context.WithDeadline(context.Background(), w.began.Add(y.until))
	arrivals := make(chan struct{})
	w.jobs.Go(func() {
		defer stop()
		defer close(arrivals)
		random := rand.New(rand.NewPCG(f.Namespace, uint64(jobs)))
		for due := time.Now(); ctx.Err() == nil; arrivals <- struct{}{} {
			due = due.Add(time.Duration(random.ExpFloat64() * float64(time.Second) / float64(perSecond)))
			time.Sleep(time.Until(due))
		}
	})
	for range jobs {
		w.jobs.Go(func() {
			for range arrivals {
				for began := time.Now(); ctx.Err() == nil && !w.attempt(f, y); {
					if time.Since(began) > clientTimeout {
						y.starved.Store(true)
					}
				}
			}
		})
	}
	return y
}

func (w *world) attempt(f Flow, y *tally) (served bool) {
	began, err := time.Now(), w.limiter.Check(f)
	if err == nil {
		work := w.limiter.Begin(f)
		time.Sleep(w.occupy(w.cost) + w.distance/2 + rand.N(w.distance))
		work.End(true)
	}
	y.mu.Lock()
	if at := time.Since(w.began); at >= y.from && at < y.until && err == nil {
		y.delays = append(y.delays, time.Since(began))
	} else if at >= y.from && at < y.until {
		y.refusals++
	}
	y.mu.Unlock()
	if err != nil {
		w.occupy(w.cost / 2)
		retry := time.Duration(errs.From(err, "").RetryAfterMs) * ms
		time.Sleep(retry + rand.N(retry/2))
	}
	return err == nil
}

func simulate(t *testing.T, test func(*testing.T)) {
	t.Parallel()
	synctest.Test(t, test)
}

func TestAHealthyFlowIsNeverRefusedThroughAColdStartAndHiccups(t *testing.T) {
	simulate(t, func(t *testing.T) {
		w := newWorld(1800, 22*ms)
		w.occupy(300 * ms)
		y := w.offer(Flow{}, 100, 1310, &tally{until: 20 * time.Second})
		for range 9 {
			time.Sleep(2 * time.Second)
			w.occupy(100 * ms)
		}
		if w.jobs.Wait(); y.refusals > 0 {
			t.Errorf("%d refusals", y.refusals)
		}
	})
}

func TestTheBacklogOfAnElectionIsWorkedOffAndTheLimitLifted(t *testing.T) {
	simulate(t, func(t *testing.T) {
		w := newWorld(1600, 15*ms)
		y := w.offer(Flow{}, 200, 1310, &tally{from: 10 * time.Second, until: 15 * time.Second})
		time.Sleep(time.Second)
		w.occupy(time.Second)
		if w.jobs.Wait(); y.refusals > 0 || y.percentile(99) > 50*ms || w.limiter.windows[Flow{}].size != 0 {
			t.Errorf("%d refusals, p99 %v, window %v", y.refusals, y.percentile(99), w.limiter.windows[Flow{}].size)
		}
	})
}

func TestDistanceIsNoQueue(t *testing.T) {
	simulate(t, func(t *testing.T) {
		w := newWorld(5000, 2*ms)
		limiter, refusals := w.limiter, 0
		for range 10_000 {
			time.Sleep(ms)
			if limiter.Check(Flow{}) != nil {
				refusals++
			}
			work := limiter.BeginAtOnce(Flow{})
			w.jobs.Go(func() { time.Sleep(100*ms + rand.N(40*ms)); work.End(true) })
		}
		if w.jobs.Wait(); refusals > 0 {
			t.Errorf("%d refusals", refusals)
		}
	})
}

func TestUnderThreeTimesTheLoadTheQueueIsShortAndTheServerBusy(t *testing.T) {
	simulate(t, func(t *testing.T) {
		w := newWorld(1500, 10*ms)
		hot := w.offer(Flow{Namespace: 1}, 300, 4500, &tally{from: time.Second, until: 40 * time.Second})
		quiet := w.offer(Flow{Namespace: 2}, 20, 50, &tally{until: 40 * time.Second})
		polite := w.offer(Flow{Namespace: 1, Key: "polite"}, 20, 50, &tally{from: time.Second, until: 40 * time.Second})
		time.Sleep(40 * time.Second)
		after := w.offer(Flow{Namespace: 1}, 100, 1200, &tally{from: 42 * time.Second, until: 45 * time.Second})
		w.jobs.Wait()
		served := hot.perSecond() + quiet.perSecond() + polite.perSecond()
		t.Logf("%d served a second, %d refusals, p50 %v, p99 %v", served, hot.refusals, hot.percentile(50), polite.percentile(99))
		if served < 1500*9/10 || polite.percentile(99) > 50*ms {
			t.Error("too little was served, or too slowly")
		}
		if hot.starved.Load() {
			t.Error("a job was refused until it gave up")
		}
		if quiet.refusals+polite.refusals+after.refusals > 0 {
			t.Errorf("refusals: %d of a quiet namespace, %d of a polite key, %d after the surge", quiet.refusals, polite.refusals, after.refusals)
		}
	})
}

func TestTwoGreedyFlowsGetEqualSharesWhateverTheirJobs(t *testing.T) {
	simulate(t, func(t *testing.T) {
		w := newWorld(3000, 10*ms)
		many := w.offer(Flow{Key: "many"}, 1000, 9000, &tally{from: 10 * time.Second, until: 20 * time.Second})
		few := w.offer(Flow{Key: "few"}, 150, 9000, &tally{from: 10 * time.Second, until: 20 * time.Second})
		if w.jobs.Wait(); few.perSecond() < many.perSecond()*2/3 {
			t.Errorf("%d and %d a second", many.perSecond(), few.perSecond())
		}
	})
}

func TestAKeyGainsNothingByUsingManyNamespaces(t *testing.T) {
	simulate(t, func(t *testing.T) {
		w := newWorld(5000, 10*ms)
		for ns := range uint64(50) {
			w.offer(Flow{Namespace: ns, Key: "greedy"}, 15, 300, &tally{until: 10 * time.Second})
		}
		polite := w.offer(Flow{Key: "polite"}, 20, 100, &tally{from: 2 * time.Second, until: 10 * time.Second})
		// The 750 jobs would make it 150 ms.
		if w.jobs.Wait(); polite.refusals > 0 || polite.percentile(50) > 50*ms {
			t.Errorf("%d refusals, p50 %v", polite.refusals, polite.percentile(50))
		}
	})
}

// Its answers take longer than the target even with no queue, and vary too much for that to be plain. A window that
// chased the target would carry less than is offered, and the backlog would then keep it shut for ever.
func TestASlowFlowThatFallsBehindCatchesUp(t *testing.T) {
	simulate(t, func(t *testing.T) {
		w := newWorld(1300, 40*ms)
		y := w.offer(Flow{}, 240, 1000, &tally{from: 15 * time.Second, until: 20 * time.Second})
		time.Sleep(time.Second)
		w.occupy(time.Second)
		if w.jobs.Wait(); y.refusals > 0 || y.perSecond() < 950 || y.perSecond() > 1050 {
			t.Errorf("%d refusals, %d a second", y.refusals, y.perSecond())
		}
	})
}

// A large gateway has far more of one flow in flight than freePerFlow, so a window that stayed there would never catch up.
func TestABusySlowFlowCatchesUpAfterABadSpell(t *testing.T) {
	simulate(t, func(t *testing.T) {
		w := newWorld(10_000, 45*ms)
		y := w.offer(Flow{}, 200, 2500, &tally{from: 15 * time.Second, until: 18 * time.Second})
		time.Sleep(epoch + time.Second)
		for range 10 {
			time.Sleep(w.occupy(200*ms) + 10*ms)
		}
		w.jobs.Wait()
		if flow := w.limiter.windows[Flow{}]; flow.lastHeld.IsZero() || flow.size != 0 || y.refusals > 0 || y.perSecond() < 2375 {
			t.Errorf("%d refusals, %d a second, window %v, last held at %v", y.refusals, y.perSecond(), flow.size, flow.lastHeld)
		}
	})
}

// On a machine that is short of CPU the line is not served in order.
func TestAQueueIsSeenThoughSomeWorkSlipsThrough(t *testing.T) {
	var w window
	now := time.Now()
	for i := range 2000 {
		delay := 200 * ms
		if i%20 == 0 {
			delay = 15 * ms
		}
		now = now.Add(ms / 2)
		w.observe(now, delay, target, 0)
	}
	if w.size == 0 {
		t.Error("there is no window after a second")
	}
}
