package schedule

import (
	"context"
	"sync"
)

const (
	// At most so many arrivals for each job are drawn, and wait for one. Later ones take no memory.
	waitingPerJob = 4
	// A job takes the oldest of those that wait within this many places of its own.
	neighbours = 4
)

// crew gives arrivals to jobs. No arrival waits while a job is idle.
//
// Behind a backlog each job still keeps to its place. If it took the oldest arrival of all, it would meet every namespace and
// connect to every gateway, which no real job does, and just when the store has no time for it (journal 148).
type crew struct {
	*Schedule
	// open ends when no more arrivals may be started.
	open    context.Context
	workers sync.WaitGroup
	inboxes []chan task
	// shrunk is ready once an arrival has stopped waiting.
	shrunk chan struct{}

	mu   sync.Mutex
	busy []bool
	idle int
	// waiting has the arrivals that found no idle job, by their place and oldest first.
	waiting [][]Arrival
	backlog int
	// resting has the inboxes of the goroutines that have nothing to do. The last one's stack is still in the processor's cache.
	resting []chan task
}

type task struct {
	job     int
	arrival Arrival
}

func newCrew(open context.Context, s *Schedule) *crew {
	return &crew{Schedule: s, open: open, shrunk: make(chan struct{}, 1), busy: make([]bool, s.Jobs), idle: s.Jobs, waiting: make([][]Arrival, s.Jobs)}
}

// offer takes an arrival that is due. It blocks while too many are waiting.
func (c *crew) offer(a Arrival) {
	if c.awaitBacklog(waitingPerJob * c.Jobs); c.open.Err() != nil {
		c.LeftOver(a)
		return
	}
	place := min(int(a.Point*float64(c.Jobs)), c.Jobs-1)
	c.mu.Lock()
	if c.idle == 0 {
		c.waiting[place], c.backlog = append(c.waiting[place], a), c.backlog+1
		c.mu.Unlock()
		return
	}
	job, inbox := c.takeIdle(place), c.takeWorker()
	c.mu.Unlock()
	inbox <- task{job, a}
}

func (c *crew) awaitBacklog(most int) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for c.backlog > most && c.open.Err() == nil {
		c.mu.Unlock()
		select {
		case <-c.shrunk:
		case <-c.open.Done():
		}
		c.mu.Lock()
	}
}

func (c *crew) takeIdle(place int) int {
	for distance := 0; ; distance++ {
		for _, job := range [2]int{place - distance, place + distance} {
			if job >= 0 && job < c.Jobs && !c.busy[job] {
				c.busy[job], c.idle = true, c.idle-1
				return job
			}
		}
	}
}

func (c *crew) takeWorker() chan task {
	if last := len(c.resting) - 1; last >= 0 {
		inbox := c.resting[last]
		c.resting = c.resting[:last]
		return inbox
	}
	inbox := make(chan task, 1)
	c.inboxes = append(c.inboxes, inbox)
	c.workers.Go(func() {
		for t := range inbox {
			for more := true; more; t.arrival, more = c.next(t.job, inbox) {
				c.Perform(t.job, t.arrival)
			}
		}
	})
	return inbox
}

// next returns a waiting arrival for a job that has ended one, or else lets it and its goroutine rest.
func (c *crew) next(job int, inbox chan task) (a Arrival, found bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.backlog == 0 || c.open.Err() != nil {
		c.busy[job], c.idle, c.resting = false, c.idle+1, append(c.resting, inbox)
		return a, false
	}
	oldest := -1
	for distance := 0; distance <= neighbours || oldest < 0; distance++ {
		for _, place := range [2]int{job - distance, job + distance} {
			if place >= 0 && place < c.Jobs && len(c.waiting[place]) > 0 && (oldest < 0 || c.waiting[place][0].Due.Before(a.Due)) {
				oldest, a = place, c.waiting[place][0]
			}
		}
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
	for _, inbox := range c.inboxes {
		close(inbox)
	}
	c.workers.Wait()
}
