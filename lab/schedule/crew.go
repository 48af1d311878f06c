package schedule

import (
	"context"
	"sync"
)

const (
	// At most so many arrivals for each job are drawn, and wait for one. Later ones take no memory.
	waitingPerJob = 256
	// A job takes the oldest of those that wait within this many places of its own, or the nearest once there is one for each job.
	neighbours = 4
	// A job stands in for others within this many places, or for any once the most arrivals wait.
	reach = 32
	// So many arrivals that are due together are begun one after another, by the same thread unless that takes long.
	chainLength = 8
)

// crew gives arrivals to jobs. No arrival waits while a job within its reach is idle.
//
// Behind a backlog each job still keeps to its place. If it took the oldest arrival of all, it would meet every namespace and
// connect to every gateway, which no real job does, and just when the store has no time for it (journal 148).
type crew struct {
	*Schedule
	// open ends when no more arrivals may be started.
	open    context.Context
	workers sync.WaitGroup
	hired   []*worker
	// chain has the workers that have been given an arrival, and are yet to be woken.
	chain []*worker
	// chains counts those whose last worker is yet to wake.
	chains sync.WaitGroup
	// shrunk is ready once an arrival has stopped waiting.
	shrunk chan struct{}

	mu   sync.Mutex
	busy []bool
	idle int
	// waiting has the arrivals that found no idle job, by their place and oldest first.
	waiting [][]Arrival
	backlog int
	// resting has the workers that have nothing to do. The last one's stack is still in the processor's cache.
	resting []*worker
}

// worker is a goroutine, and what it is to do when it is woken.
type worker struct {
	woken   chan struct{}
	job     int
	arrival Arrival
	// next is woken by this one.
	next *worker
}

func newCrew(open context.Context, s *Schedule) *crew {
	return &crew{Schedule: s, open: open, shrunk: make(chan struct{}, 1), busy: make([]bool, s.Jobs), idle: s.Jobs, waiting: make([][]Arrival, s.Jobs)}
}

// offer takes an arrival that is due. It blocks while too many are waiting. A release must follow the last that is due.
func (c *crew) offer(a Arrival) {
	if c.awaitBacklog(waitingPerJob * c.Jobs); c.open.Err() != nil {
		c.LeftOver(a)
		return
	}
	place := min(int(a.Point*float64(c.Jobs)), c.Jobs-1)
	c.mu.Lock()
	job := c.takeIdle(place)
	if job < 0 {
		c.waiting[place], c.backlog = append(c.waiting[place], a), c.backlog+1
		c.mu.Unlock()
		return
	}
	w := c.takeWorker()
	c.mu.Unlock()
	if w.job, w.arrival, w.next = job, a, nil; len(c.chain) > 0 {
		c.chain[len(c.chain)-1].next = w
	}
	if c.chain = append(c.chain, w); len(c.chain) == chainLength {
		c.release()
	}
}

// release begins the arrivals that have found a job.
func (c *crew) release() {
	if len(c.chain) > 0 {
		c.chains.Add(1)
		c.chain[0].woken <- struct{}{}
		c.chain = c.chain[:0]
	}
}

// reach is short while it can be. Else the few jobs that a stall leaves idle would all connect to other homes, and prolong it (journal 202).
func (c *crew) reach() int {
	if c.backlog >= (waitingPerJob-1)*c.Jobs {
		return c.Jobs
	}
	return reach
}

func (c *crew) awaitBacklog(most int) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for c.backlog > most && c.open.Err() == nil {
		c.mu.Unlock()
		c.release()
		select {
		case <-c.shrunk:
		case <-c.open.Done():
		}
		c.mu.Lock()
	}
}

// takeIdle returns -1 if there is none within reach.
func (c *crew) takeIdle(place int) int {
	for distance := 0; c.idle > 0 && distance <= c.reach(); distance++ {
		for _, job := range [2]int{place - distance, place + distance} {
			if job >= 0 && job < c.Jobs && !c.busy[job] {
				c.busy[job], c.idle = true, c.idle-1
				return job
			}
		}
	}
	return -1
}

func (c *crew) takeWorker() *worker {
	if last := len(c.resting) - 1; last >= 0 {
		w := c.resting[last]
		c.resting = c.resting[:last]
		return w
	}
	w := &worker{woken: make(chan struct{}, 1)}
	c.hired = append(c.hired, w)
	c.workers.Go(func() { c.work(w) })
	return w
}

func (c *crew) work(w *worker) {
	for range w.woken {
		if w.next != nil {
			w.next.woken <- struct{}{}
		} else {
			c.chains.Done()
		}
		for job, a, more := w.job, w.arrival, true; more; a, more = c.next(job, w) {
			c.Perform(job, a)
		}
	}
}

// next returns a waiting arrival for a job that has ended one, or else lets it and its worker rest.
func (c *crew) next(job int, w *worker) (a Arrival, found bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	oldest, open := -1, c.backlog > 0 && c.open.Err() == nil
	near := neighbours
	if c.backlog > c.Jobs {
		near = 0
	}
	for distance := 0; open && (distance <= near || oldest < 0 && distance <= c.reach()); distance++ {
		for _, place := range [2]int{job - distance, job + distance} {
			if place >= 0 && place < c.Jobs && len(c.waiting[place]) > 0 && (oldest < 0 || c.waiting[place][0].Due.Before(a.Due)) {
				oldest, a = place, c.waiting[place][0]
			}
		}
	}
	if oldest < 0 {
		c.busy[job], c.idle, c.resting = false, c.idle+1, append(c.resting, w)
		return a, false
	}
	c.waiting[oldest], c.backlog = c.waiting[oldest][1:], c.backlog-1
	select {
	case c.shrunk <- struct{}{}:
	default:
	}
	return a, true
}

// finish follows the last offer, and returns once every operation that was started has ended.
func (c *crew) finish() {
	c.release()
	c.awaitBacklog(0)
	c.mu.Lock()
	waiting := c.waiting
	c.waiting, c.backlog = nil, 0
	c.mu.Unlock()
	for _, arrivals := range waiting {
		for _, a := range arrivals {
			c.LeftOver(a)
		}
	}
	c.chains.Wait()
	for _, w := range c.hired {
		close(w.woken)
	}
	c.workers.Wait()
}
