package audit

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tidewater-imaging/varve/internal/base/background"
	"github.com/tidewater-imaging/varve/proto/varvepb"
)

// The audit of a long history takes hours, and an operator must be able to stop it without losing them. Its counts hold only for
// one moment's rows. So a large namespace's rows are frozen on the disk, and when the asker goes, the audit just stands still.
// One who asks to resume it gets the verdict on that moment. It is lost if its node restarts or no longer leads.
const (
	// The audit of less than frozenBytes is over in a second or two.
	frozenBytes = 8 << 20
	// A stopped audit keeps files that compactions have replaced, so it is kept only for so long, and only so many on a node.
	keptFor    = 6 * time.Hour
	maxStopped = 8
	// A node may take so long to notice that an asker has gone.
	noticeTimeout = 2 * time.Second
	lookEvery     = 50 * time.Millisecond
)

// job is one audit, which may outlive its asker.
type job struct {
	quick  bool
	cancel context.CancelFunc
	// mayStop says that its rows are frozen. stoppedAt is set while nobody waits for it.
	mayStop   atomic.Bool
	stoppedAt atomic.Pointer[time.Time]

	// The outcome is set before done is closed.
	done     chan struct{}
	response *varvepb.AuditResponse
	err      error
}

// jobs knows, by group, how many audits are asked for just now, and the last that was stopped.
type jobs struct {
	mu      sync.Mutex
	asked   map[uint64]int
	stopped map[uint64]*job
}

// await runs an audit, or goes on with one, until it has ended or the asker has gone.
func (s *server) await(ctx context.Context, group uint64, options *varvepb.AuditRequest) (*varvepb.AuditResponse, error) {
	j := s.takeStopped(ctx, group, options)
	defer s.jobs.leave(group)
	resumed := j != nil
	if !resumed {
		j = s.begin(group, options.Quick)
	}
	select {
	case <-j.done:
	case <-ctx.Done():
		s.jobs.stop(group, j)
		return nil, ctx.Err()
	}
	if j.err == nil && resumed {
		report{AuditResponse: j.response}.note("this went on from an audit that was stopped, and is of version %d", j.response.Head)
	} else if j.err == nil && options.Resume {
		report{AuditResponse: j.response}.note("there was no stopped audit to go on with, so this began anew")
	}
	return j.response, j.err
}

// takeStopped counts the asker in, and returns the audit that it goes on with, or nil. Any other that was stopped is given up.
func (s *server) takeStopped(ctx context.Context, group uint64, options *varvepb.AuditRequest) *job {
	for began := time.Now(); options.Resume && s.jobs.isAskedFor(group) && time.Since(began) < noticeTimeout && ctx.Err() == nil; {
		background.Sleep(ctx, lookEvery)
	}
	s.jobs.mu.Lock()
	defer s.jobs.mu.Unlock()
	s.jobs.asked[group]++
	j := s.jobs.stopped[group]
	delete(s.jobs.stopped, group)
	if j != nil && options.Resume && j.quick == options.Quick && !j.hasFailed() {
		j.stoppedAt.Store(nil)
		return j
	}
	if j != nil {
		j.cancel()
	}
	return nil
}

func (j *job) hasFailed() bool {
	select {
	case <-j.done:
		return j.err != nil
	default:
		return false
	}
}

func (all *jobs) isAskedFor(group uint64) bool {
	all.mu.Lock()
	defer all.mu.Unlock()
	return all.asked[group] > 0
}

func (all *jobs) leave(group uint64) {
	all.mu.Lock()
	defer all.mu.Unlock()
	all.asked[group]--
	if all.asked[group] == 0 {
		delete(all.asked, group)
	}
}

// stop keeps an audit whose asker has gone, in the place of the group's last or else of the oldest, or gives it up.
func (all *jobs) stop(group uint64, j *job) {
	if !j.mayStop.Load() {
		j.cancel()
		return
	}
	all.mu.Lock()
	defer all.mu.Unlock()
	replaced := group
	if all.stopped[group] == nil && len(all.stopped) >= maxStopped {
		for other, each := range all.stopped {
			if replaced == group || each.stoppedAt.Load().Before(*all.stopped[replaced].stoppedAt.Load()) {
				replaced = other
			}
		}
	}
	if old := all.stopped[replaced]; old != nil {
		old.cancel()
		delete(all.stopped, replaced)
	}
	j.stoppedAt.Store(new(time.Now()))
	all.stopped[group] = j
}

func (s *server) begin(group uint64, quick bool) *job {
	ctx, cancel := context.WithCancel(s.host.Context())
	j := &job{quick: quick, cancel: cancel, done: make(chan struct{})}
	go func() {
		defer cancel()
		defer close(j.done)
		j.response, j.err = s.audit(ctx, group, j)
	}()
	return j
}

// standStill returns at once unless the audit is stopped. It gives that up once it is too old, or the disk needs its files' room.
func (s *server) standStill(ctx context.Context, j *job) {
	for at := j.stoppedAt.Load(); at != nil && ctx.Err() == nil; at = j.stoppedAt.Load() {
		if time.Since(*at) > keptFor || s.host.IsShortOfRoom() {
			j.cancel()
		}
		background.Sleep(ctx, 4*lookEvery)
	}
}
