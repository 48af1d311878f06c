package host

import (
	"slices"
	"sync"
	"time"

	"github.com/tidewater-imaging/varve/internal/base/errs"
	pb "github.com/tidewater-imaging/varve/proto/namespacepb"
)

// workerShares keeps the long jobs of some groups, such as listings, from taking all the workers or heading their queue.
// A group gets one more worker only while it has fewer than are left, so one alone has half. Its other jobs wait here,
// and the room for waiting is shared by the same rule.
type workerShares struct {
	workers *workers
	// costly has a time for each group whose brief jobs have not been so. Until then they count as long ones.
	costly sync.Map

	mu              sync.Mutex
	groups          map[uint64]*workerShare
	passed, waiting int
}

// workerShare lasts while its group has a job with the workers.
type workerShare struct {
	passed  int
	waiting []*sharedJob
}

type sharedJob struct {
	job
	shares   *workerShares
	group    uint64
	deadline time.Time
	overdue  *time.Timer
}

// shareOf lets each access key in a group count as a group of its own here.
func shareOf(group uint64, query *pb.Query) uint64 { return group + query.Asker }

func newWorkerShares(w *workers) *workerShares {
	return &workerShares{workers: w, groups: map[uint64]*workerShare{}}
}

// add never blocks.
func (s *workerShares) add(group uint64, j job, brief bool, allowed time.Duration) {
	if brief && !s.isCostly(group) {
		s.workers.add(j, true, allowed)
		return
	}
	shared := &sharedJob{job: j, shares: s, group: group, deadline: time.Now().Add(allowed)}
	if passes, err := s.enter(shared); err != nil {
		j.refuse(err)
	} else if passes {
		s.workers.add(shared, false, allowed)
	}
}

const costlyFor = 5 * time.Second

func (s *workerShares) noteCostly(group uint64) { s.costly.Store(group, time.Now().Add(costlyFor)) }

func (s *workerShares) isCostly(group uint64) bool {
	until, found := s.costly.Load(group)
	if found && time.Now().After(until.(time.Time)) {
		return !s.costly.CompareAndDelete(group, until)
	}
	return found
}

func (s *workerShares) enter(j *sharedJob) (passes bool, err error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	share := s.groups[j.group]
	if share == nil {
		share = &workerShare{}
		s.groups[j.group] = share
	}
	switch {
	case len(share.waiting) == 0 && s.hasRoom(share):
		share.passed, s.passed = share.passed+1, s.passed+1
		return true, nil
	case len(share.waiting) >= maxWaitingQueries-s.waiting:
		return false, errs.New(errs.Overloaded, "too many reads are waiting")
	}
	share.waiting, s.waiting = append(share.waiting, j), s.waiting+1
	j.overdue = time.AfterFunc(time.Until(j.deadline), func() { s.expire(share, j) })
	return false, nil
}

func (s *workerShares) hasRoom(share *workerShare) bool {
	return share.passed == 0 || share.passed < queryWorkers-s.passed
}

func (s *workerShares) expire(share *workerShare, j *sharedJob) {
	s.mu.Lock()
	i := slices.Index(share.waiting, j)
	if i >= 0 {
		share.waiting, s.waiting = slices.Delete(share.waiting, i, i+1), s.waiting-1
	}
	s.mu.Unlock()
	if i >= 0 {
		j.job.refuse(errBusy())
	}
}

// leave returns the jobs of the group that take the place of one which has ended.
func (s *workerShares) leave(group uint64) (next []*sharedJob) {
	s.mu.Lock()
	defer s.mu.Unlock()
	share := s.groups[group]
	share.passed, s.passed = share.passed-1, s.passed-1
	for len(next) < len(share.waiting) && s.hasRoom(share) {
		next = append(next, share.waiting[len(next)])
		share.passed, s.passed = share.passed+1, s.passed+1
	}
	share.waiting, s.waiting = slices.Delete(share.waiting, 0, len(next)), s.waiting-len(next)
	if share.passed == 0 {
		delete(s.groups, group)
	}
	return next
}

func (j *sharedJob) run() {
	defer j.end()
	j.job.run()
}

func (j *sharedJob) refuse(err error) {
	defer j.end()
	j.job.refuse(err)
}

func (j *sharedJob) end() {
	for _, next := range j.shares.leave(j.group) {
		next.overdue.Stop()
		j.shares.workers.add(next, false, time.Until(next.deadline))
	}
}
