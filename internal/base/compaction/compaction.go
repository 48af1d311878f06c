// Package compaction tells Pebble when it may compact: as many at once as it allows itself, like its own scheduler.
// That one wakes the process ten times a second for each database and at a moment of its own (journal 260).
package compaction

import (
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"github.com/tidewater-imaging/varve/internal/base/pulse"
)

// Pebble does not announce every rise of its limit, so that is looked at now and then.
const lookEvery = 500 * time.Millisecond

// scheduler is also the handle of each compaction that it allows.
type scheduler struct {
	db         pebble.DBForCompaction
	wake, stop chan struct{}
	granting   sync.WaitGroup

	mu      sync.Mutex
	running int
}

// NewScheduler returns one for a single call of pebble.Open.
func NewScheduler() pebble.CompactionScheduler {
	return &scheduler{wake: make(chan struct{}, 1), stop: make(chan struct{})}
}

func (s *scheduler) Register(_ int, db pebble.DBForCompaction) {
	s.db = db
	s.granting.Go(s.grant)
}

func (s *scheduler) Unregister() {
	close(s.stop)
	s.granting.Wait()
}

// TrySchedule is called under Pebble's lock. So one that it refuses is known to wait by the time that grant asks.
func (s *scheduler) TrySchedule() (bool, pebble.CompactionGrantHandle) {
	if !s.take() {
		return false, nil
	}
	return true, s
}

func (s *scheduler) take() bool {
	select {
	case <-s.stop:
		return false
	default:
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.running >= s.db.GetAllowedWithoutPermission() {
		return false
	}
	s.running++
	return true
}

func (s *scheduler) release() {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.running--
}

// grant starts the compactions that were refused.
func (s *scheduler) grant() {
	ticker := pulse.NewTicker(lookEvery)
	defer ticker.Stop()
	for {
		select {
		case <-s.stop:
			return
		case <-s.wake:
		case <-ticker.C:
		}
		for s.mayGrant() && s.take() {
			if !s.db.Schedule(s) {
				s.release()
			}
		}
	}
}

func (s *scheduler) mayGrant() (waiting bool) {
	s.mu.Lock()
	running := s.running
	s.mu.Unlock()
	if running < s.db.GetAllowedWithoutPermission() {
		waiting, _ = s.db.GetWaitingCompaction()
	}
	return waiting
}

func (s *scheduler) Done() {
	s.release()
	select {
	case s.wake <- struct{}{}:
	default:
	}
}

func (*scheduler) UpdateGetAllowedWithoutPermission()                {}
func (*scheduler) Started()                                          {}
func (*scheduler) MeasureCPU(pebble.CompactionGoroutineKind)         {}
func (*scheduler) CumulativeStats(pebble.CompactionGrantHandleStats) {}
