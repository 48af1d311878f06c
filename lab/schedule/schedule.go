// Package schedule decides when each operation of a group is due and which job performs it.
//
// Arrivals never depend on how the store answers, and each one is either performed or reported as left over.
// A long backlog takes bounded memory: the rest is the part of a random sequence not yet drawn.
package schedule

import (
	"context"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/tidewater-imaging/varve/lab/workload"
)

// Arrival is one operation.
type Arrival struct {
	Due time.Time
	// Point is uniform in [0, 1). Jobs stand evenly along that line and the nearest idle one takes the arrival,
	// so a caller that derives the namespace from Point keeps each job with a few namespaces, yet no
	// arrival waits while a job near it is idle.
	Point float64
}

// Schedule is one group's timed part.
type Schedule struct {
	Jobs int
	// Rate is in arrivals a second. With 0, each job starts an operation as soon as its last has ended.
	Rate       float64
	Burst      *workload.Burst
	Seed       uint64
	Start, End time.Time
	// Grace is how long after End an arrival that was due before it may still be started.
	Grace time.Duration
	// Perform is called for one arrival of each job at a time.
	Perform func(job int, a Arrival)
	// LeftOver is called for each arrival that no job took in time.
	LeftOver func(a Arrival)
}

// Run returns once every operation that was started has ended.
func (s *Schedule) Run(ctx context.Context) {
	if s.Rate > 0 {
		s.dispatch(ctx)
		return
	}
	var jobs sync.WaitGroup
	for job := range s.Jobs {
		jobs.Go(func() { s.loop(ctx, job) })
	}
	jobs.Wait()
}

func (s *Schedule) loop(ctx context.Context, job int) {
	random := rand.New(rand.NewPCG(s.Seed, uint64(job)))
	for due := s.Start; due.Before(s.End) && ctx.Err() == nil; due = time.Now() {
		s.Perform(job, Arrival{Due: due, Point: (float64(job) + random.Float64()) / float64(s.Jobs)})
	}
}

func (s *Schedule) dispatch(ctx context.Context) {
	open, cancel := context.WithDeadline(ctx, s.End.Add(s.Grace))
	defer cancel()
	jobs := newCrew(open, s)
	defer jobs.finish()
	random := rand.New(rand.NewPCG(s.Seed, 0))
	process := poisson{rate: s.Rate, burst: s.Burst}
	endS := s.End.Sub(s.Start).Seconds()
	timer := time.NewTimer(0)
	defer timer.Stop()
	for process.advance(random.ExpFloat64(), endS) && ctx.Err() == nil {
		a := Arrival{Due: s.Start.Add(time.Duration(process.nowS() * float64(time.Second))), Point: random.Float64()}
		if wait := time.Until(a.Due); wait > 0 {
			jobs.release()
			timer.Reset(wait)
			select {
			case <-timer.C:
			case <-ctx.Done():
				return
			}
		}
		jobs.offer(a)
	}
}

// poisson is a Poisson process whose rate is constant between the edges of bursts.
type poisson struct {
	rate  float64
	burst *workload.Burst
	// The time is kept as a period and an offset into it, so that rounding cannot leave it stuck at an edge.
	periodS, offsetS float64
}

func (p *poisson) nowS() float64 { return p.periodS + p.offsetS }

// advance moves on by as long as `arrivals` take on average, and reports whether that is before endS.
func (p *poisson) advance(arrivals, endS float64) bool {
	if p.burst == nil {
		p.offsetS += arrivals / p.rate
		return p.nowS() < endS
	}
	for p.nowS() < endS {
		rate, edgeS := p.rate, p.burst.EveryS
		if p.offsetS < p.burst.ForS {
			rate, edgeS = rate*p.burst.Factor, p.burst.ForS
		}
		room := rate * (edgeS - p.offsetS)
		if arrivals < room {
			p.offsetS += arrivals / rate
			return p.nowS() < endS
		}
		arrivals -= room
		if p.offsetS = edgeS; edgeS == p.burst.EveryS {
			p.periodS, p.offsetS = p.periodS+edgeS, 0
		}
	}
	return false
}
