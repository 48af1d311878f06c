package host

import (
	"cmp"
	"slices"
	"sync"
	"time"

	"github.com/tidewater-imaging/varve/internal/base/errs"
	pb "github.com/tidewater-imaging/varve/proto/namespacepb"
)

// workerShares keeps the long jobs of some groups or access keys, such as listings, from taking all the workers or heading their queue.
// In each group a key gets one more worker only while it has fewer than are left, so one alone has half. All of a group's keys together
// count as groupWeight of them. Their other jobs wait here, and the room for waiting is shared by the same rule.
// All keys' jobs in all groups together leave spareWorkers. A key that has none may take one of those, and the last is left to lookups.
type workerShares struct {
	workers *workers
	// costly has a time for each sharer whose brief jobs have not been so. Until then they count as long ones.
	costly sync.Map

	mu              sync.Mutex
	groups          map[uint64]*workerShare
	passed, waiting int
	turns           uint64
	// byKey counts those that have passed. Queries that name no key are not one asker's, and are left out.
	byKey map[uint64]int
	keyed int // their sum
}

const groupWeight, spareWorkers = 2, 2

// workerShare lasts while its group has a job that waits, or is with the workers.
type workerShare struct {
	passed int
	// turn says when it was made, or last had a job pass.
	turn    uint64
	waiting []*sharedJob
	askers  map[uint64]*askerShare
}

type askerShare struct{ passed, waiting int }

// sharer is an access key in a group.
type sharer struct{ group, asker uint64 }

type sharedJob struct {
	job
	sharer
	shares   *workerShares
	own      *askerShare
	deadline time.Time
	overdue  *time.Timer
}

func shareOf(group uint64, query *pb.Query) sharer { return sharer{group, query.Asker} }

func newWorkerShares(w *workers) *workerShares {
	return &workerShares{workers: w, groups: map[uint64]*workerShare{}, byKey: map[uint64]int{}}
}

// add never blocks.
func (s *workerShares) add(by sharer, j job, brief bool, allowed time.Duration) {
	if brief && !s.isCostly(by) {
		s.workers.add(j, true, allowed)
		return
	}
	shared := &sharedJob{job: j, shares: s, sharer: by, deadline: time.Now().Add(allowed)}
	if passes, err := s.enter(shared); err != nil {
		j.refuse(err)
	} else if passes {
		s.workers.add(shared, false, allowed)
	}
}

const costlyFor = 5 * time.Second

func (s *workerShares) noteCostly(by sharer) { s.costly.Store(by, time.Now().Add(costlyFor)) }

func (s *workerShares) isCostly(by sharer) bool {
	until, found := s.costly.Load(by)
	if found && time.Now().After(until.(time.Time)) {
		return !s.costly.CompareAndDelete(by, until)
	}
	return found
}

func (s *workerShares) enter(j *sharedJob) (passes bool, err error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	share := s.groups[j.group]
	if share == nil {
		share = &workerShare{turn: s.turns, askers: map[uint64]*askerShare{}}
		s.groups[j.group] = share
	}
	if j.own = share.askers[j.asker]; j.own == nil {
		j.own = &askerShare{}
		share.askers[j.asker] = j.own
	}
	if j.own.waiting == 0 && s.pass(share, j) {
		return true, nil
	}
	if left := maxWaitingQueries - s.waiting; j.own.waiting >= left || len(share.waiting) >= groupWeight*left {
		s.forgetIfIdle(share, j)
		return false, errs.New(errs.Overloaded, "too many reads are waiting")
	}
	share.waiting, j.own.waiting, s.waiting = append(share.waiting, j), j.own.waiting+1, s.waiting+1
	j.overdue = time.AfterFunc(time.Until(j.deadline), func() { s.expire(share, j) })
	return false, nil
}

// pass counts a job as with the workers, if its key and its group have room.
func (s *workerShares) pass(share *workerShare, j *sharedJob) bool {
	if left := queryWorkers - s.passed; j.own.passed >= max(left, 1) || share.passed >= max(groupWeight*left, 1) || s.hasMost(j.asker) {
		return false
	}
	if j.asker != 0 {
		s.byKey[j.asker]++
		s.keyed++
	}
	j.own.passed, share.passed, s.passed = j.own.passed+1, share.passed+1, s.passed+1
	s.turns++
	share.turn = s.turns
	return true
}

func (s *workerShares) hasMost(asker uint64) bool {
	return asker != 0 && (s.keysHaveMost() && s.byKey[asker] > 0 || s.keyed >= queryWorkers-1)
}

func (s *workerShares) keysHaveMost() bool { return s.keyed >= queryWorkers-spareWorkers }

func (s *workerShares) forgetIfIdle(share *workerShare, j *sharedJob) {
	if *j.own == (askerShare{}) {
		delete(share.askers, j.asker)
	}
	if len(share.askers) == 0 {
		delete(s.groups, j.group)
	}
}

func (s *workerShares) expire(share *workerShare, j *sharedJob) {
	s.mu.Lock()
	i := slices.Index(share.waiting, j)
	if i >= 0 {
		share.waiting, j.own.waiting, s.waiting = slices.Delete(share.waiting, i, i+1), j.own.waiting-1, s.waiting-1
		s.forgetIfIdle(share, j)
	}
	s.mu.Unlock()
	if i >= 0 {
		j.job.refuse(errBusy())
	}
}

// leave returns the jobs that take the place of one which has ended.
func (s *workerShares) leave(ended *sharedJob) (next []*sharedJob) {
	s.mu.Lock()
	defer s.mu.Unlock()
	share := s.groups[ended.group]
	ended.own.passed, share.passed, s.passed = ended.own.passed-1, share.passed-1, s.passed-1
	if ended.asker != 0 {
		hadMost := s.keysHaveMost()
		s.keyed--
		s.byKey[ended.asker]--
		if s.byKey[ended.asker] == 0 {
			delete(s.byKey, ended.asker)
		}
		if hadMost {
			next = s.passNeediest()
		}
	}
	next = append(next, s.passWaiting(share, func(*sharedJob) bool { return true })...)
	s.forgetIfIdle(share, ended)
	return next
}

func (s *workerShares) passWaiting(share *workerShare, such func(*sharedJob) bool) (next []*sharedJob) {
	for _, j := range share.waiting {
		if such(j) && s.pass(share, j) {
			next, j.own.waiting, s.waiting = append(next, j), j.own.waiting-1, s.waiting-1
		}
	}
	share.waiting = slices.DeleteFunc(share.waiting, func(j *sharedJob) bool { return slices.Contains(next, j) })
	return next
}

// passNeediest offers a free place first to the key that has the fewest jobs with the workers. Among its groups, that is the one with the fewest,
// and of those the one that has been served longest ago. One that has none would not be looked at otherwise.
func (s *workerShares) passNeediest() (next []*sharedJob) {
	var waiting []sharer
	for group, share := range s.groups {
		for asker, own := range share.askers {
			if asker != 0 && own.waiting > 0 {
				waiting = append(waiting, sharer{group, asker})
			}
		}
	}
	slices.SortFunc(waiting, func(a, b sharer) int {
		x, y := s.groups[a.group], s.groups[b.group]
		return cmp.Or(cmp.Compare(s.byKey[a.asker], s.byKey[b.asker]), cmp.Compare(x.passed, y.passed), cmp.Compare(x.turn, y.turn),
			cmp.Compare(a.group, b.group), cmp.Compare(a.asker, b.asker))
	})
	for _, by := range waiting {
		if !s.hasMost(by.asker) {
			next = append(next, s.passWaiting(s.groups[by.group], func(j *sharedJob) bool { return j.sharer == by })...)
		}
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
	for _, next := range j.shares.leave(j) {
		next.overdue.Stop()
		j.shares.workers.add(next, false, time.Until(next.deadline))
	}
}
