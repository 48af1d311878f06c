package host

import (
	"slices"
	"sync"
	"time"

	"github.com/tidewater-imaging/varve/internal/base/errs"
)

const (
	queryWorkers      = 16
	maxWaitingQueries = 8192
	// briefTime is how long jobs wait behind brief ones before one more worker is woken. A row may have to come from the disk.
	briefTime = 2 * time.Millisecond
	// overdueGrain is how late a job is refused while no worker is free.
	overdueGrain = 50 * time.Millisecond
)

// job is work that may read the disk, and so must stay off the goroutines of links and of Raft. One of its methods is called, once.
type job interface {
	run()
	refuse(error)
}

type queuedJob struct {
	job
	// brief says that it looks up a few rows, which takes less time than to wake a worker.
	brief bool
	// After the deadline its caller may have gone. It is then refused, so that a backlog does not outlive its cause.
	deadline time.Time
}

// workers is the queue of a pool of goroutines. The brief jobs of a beat are run by one of them.
type workers struct {
	mu    sync.Mutex
	ready sync.Cond
	queue []queuedJob
	taken int // of the queue
	// A worker that is near is waking, or in a brief job, and so will soon look at the queue.
	asleep, near int
	// watch runs while jobs wait.
	watch    *time.Timer
	watching bool
	closed   bool
}

func errBusy() error { return errs.New(errs.Unavailable, "a replica is busy with other reads") }

func newWorkers() *workers {
	w := &workers{}
	w.ready.L = &w.mu
	w.watch = time.AfterFunc(time.Hour, w.lookOver)
	w.watch.Stop()
	return w
}

// add never blocks.
func (w *workers) add(j job, brief bool, allowed time.Duration) {
	if err := w.enter(queuedJob{j, brief, time.Now().Add(allowed)}); err != nil {
		j.refuse(err)
	}
}

func (w *workers) enter(j queuedJob) error {
	w.mu.Lock()
	defer w.mu.Unlock()
	switch {
	case w.closed:
		return errBusy()
	case len(w.queue)-w.taken >= maxWaitingQueries:
		return errs.New(errs.Overloaded, "too many reads are waiting")
	case w.taken > len(w.queue)/2:
		w.queue, w.taken = slices.Delete(w.queue, 0, w.taken), 0
	}
	w.queue = append(w.queue, j)
	w.attend()
	return nil
}

// attend sees to it that somebody comes to the jobs that wait. It needs the lock.
func (w *workers) attend() {
	if w.taken == len(w.queue) {
		if w.watching {
			w.watching = !w.watch.Stop()
		}
		return
	}
	woken := w.near == 0 && w.wakeOne()
	if !woken && !w.watching {
		if w.watching = true; w.asleep > 0 {
			w.watch.Reset(briefTime)
		} else {
			w.watch.Reset(overdueGrain)
		}
	}
}

func (w *workers) wakeOne() (woken bool) {
	if w.asleep == 0 {
		return false
	}
	w.asleep, w.near = w.asleep-1, w.near+1
	w.ready.Signal()
	return true
}

// lookOver refuses jobs in time even if every worker is in a read that hangs. The node is up, so their callers would take silence for work.
func (w *workers) lookOver() {
	var overdue []job
	w.mu.Lock()
	now := time.Now()
	kept := slices.DeleteFunc(w.queue[w.taken:], func(j queuedJob) bool {
		refused := w.closed || now.After(j.deadline)
		if refused {
			overdue = append(overdue, j.job)
		}
		return refused
	})
	if w.queue, w.watching = w.queue[:w.taken+len(kept)], false; len(kept) > 0 {
		w.wakeOne()
	}
	w.attend()
	w.mu.Unlock()
	for _, j := range overdue {
		j.refuse(errBusy())
	}
}

// work is one worker. It returns after close.
func (w *workers) work() {
	for j := w.next(false); j.job != nil; j = w.next(j.brief) {
		if time.Now().After(j.deadline) {
			j.refuse(errBusy())
		} else {
			j.run()
		}
	}
}

func (w *workers) next(near bool) (j queuedJob) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if near {
		w.near--
	}
	for w.taken == len(w.queue) {
		if w.closed {
			return j
		}
		w.asleep++
		w.ready.Wait()
		w.near--
	}
	j, w.queue[w.taken] = w.queue[w.taken], queuedJob{}
	if w.taken++; j.brief {
		w.near++
	}
	w.attend()
	return j
}

// close refuses the jobs that wait, since they may hold rows.
func (w *workers) close() {
	w.mu.Lock()
	w.closed = true
	w.ready.Broadcast()
	w.mu.Unlock()
	w.lookOver()
}
