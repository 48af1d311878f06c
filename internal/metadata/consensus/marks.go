package consensus

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"time"

	"github.com/tidewater-imaging/varve/internal/base/errs"
	"github.com/tidewater-imaging/varve/internal/metadata/tables"
	"github.com/tidewater-imaging/varve/proto/consensuspb"
)

// Replicas apply the same entries in batches of their own, so two are seldom in the same state. To compare what they say,
// each is asked to stop at the same entry for a moment. No row depends on where a batch ends.

// maxMarks is as many requests as a leader has in flight for a group.
const maxMarks = maxRequestsInFlight / 2

// expiryGrain is how late a time-out may come.
const expiryGrain = 10 * time.Millisecond

// Mark waits for a replica to apply an entry. End it with Wait, once.
type Mark struct {
	replica *replica
	index   uint64
	// These two are for ViewAt.
	viewed   func(*tables.Reader, error)
	deadline time.Time

	reached chan struct{}
	err     error
}

// marks are those of a replica that wait, in the order of their entries. They are for any goroutine.
type marks struct {
	mu      sync.Mutex
	waiting []*Mark
	// expiresAt is when the marks are next looked over, or zero. One timer serves them all, and is left to run out.
	expiresAt time.Time
	expiry    *time.Timer
}

// Mark never blocks.
func (h *Host) Mark(group, index uint64) *Mark {
	m := &Mark{index: index, reached: make(chan struct{})}
	if waits, err := h.set(m, group, 0); !waits {
		m.end(err)
	}
	return m
}

// ViewAt calls `viewed` once, with the rows just after an entry, or as they are if that is past already. It fails if the entry is not
// applied in time. `viewed` must not block, and the rows are its to close.
func (h *Host) ViewAt(group, index uint64, timeout time.Duration, viewed func(*tables.Reader, error)) {
	m := &Mark{index: index, viewed: viewed}
	if waits, err := h.set(m, group, timeout); !waits {
		m.end(err)
	}
}

func (h *Host) set(m *Mark, group uint64, timeout time.Duration) (waits bool, err error) {
	r, err := h.running(group)
	if m.replica = r; err != nil {
		return false, err
	}
	r.marks.mu.Lock()
	defer r.marks.mu.Unlock()
	switch {
	case r.stopped() != nil || r.applied.Load() >= m.index:
		return false, r.stopped()
	case len(r.marks.waiting) >= maxMarks:
		return false, errs.New(errs.Overloaded, "too many requests wait for this replica to apply its log")
	case timeout > 0:
		m.deadline = time.Now().Add(timeout)
		r.marks.expireBy(m.deadline)
	}
	r.marks.waiting = slices.Insert(r.marks.waiting, r.marks.from(m.index), m)
	return true, nil
}

// expireBy needs the lock.
func (ms *marks) expireBy(deadline time.Time) {
	if ms.expiresAt.IsZero() || deadline.Before(ms.expiresAt) {
		if ms.expiresAt = deadline; ms.expiry != nil {
			ms.expiry.Stop()
		}
		ms.expiry = time.AfterFunc(max(time.Until(deadline), expiryGrain), ms.expire)
	}
}

func (ms *marks) expire() {
	var overdue []*Mark
	ms.mu.Lock()
	ms.expiresAt = time.Time{}
	for _, m := range ms.waiting {
		if time.Now().Before(m.deadline) {
			ms.expireBy(m.deadline)
		} else if !m.deadline.IsZero() {
			overdue = append(overdue, m)
		}
	}
	ms.mu.Unlock()
	for _, m := range overdue {
		m.expire()
	}
}

func (m *Mark) expire() {
	if m.replica.marks.remove(m) {
		m.end(errs.New(errs.Unavailable, "this replica has yet to apply entry %d", m.index))
	}
}

func (m *Mark) end(err error) {
	if m.viewed == nil {
		m.err = err
		close(m.reached)
		return
	}
	if err == nil {
		err = m.replica.barredError()
	}
	if err != nil {
		m.viewed(nil, err)
		return
	}
	m.viewed(m.replica.host.view(m.replica))
}

// Wait returns nil once the entry is applied.
func (m *Mark) Wait(ctx context.Context) error {
	select {
	case <-m.reached:
		return m.err
	case <-ctx.Done():
	}
	if m.replica != nil {
		m.expire()
	}
	<-m.reached
	return m.err
}

// IsPast reports whether the rows that ViewAt has given are of a later entry than it was asked for. It may read the disk.
func IsPast(rows *tables.Reader, index uint64) (passed bool) {
	rows.Uncounted(func() {
		applied := &consensuspb.Applied{}
		passed = !rows.Get([]byte(appliedKey), applied) || applied.Index != index
	})
	return passed
}

// from returns the place of the first mark at or after an entry. It needs the lock.
func (ms *marks) from(index uint64) int {
	at, _ := slices.BinarySearchFunc(ms.waiting, index, func(m *Mark, index uint64) int { return cmp.Compare(m.index, index) })
	return at
}

func (ms *marks) remove(m *Mark) bool {
	ms.mu.Lock()
	defer ms.mu.Unlock()
	at := slices.Index(ms.waiting, m)
	if at >= 0 {
		ms.waiting = slices.Delete(ms.waiting, at, at+1)
	}
	return at >= 0
}

func (ms *marks) wantRowsAt(index uint64) bool {
	ms.mu.Lock()
	defer ms.mu.Unlock()
	return slices.ContainsFunc(ms.waiting[ms.from(index):ms.from(index+1)], func(m *Mark) bool { return m.viewed != nil })
}

// take gives out the marks up to an entry.
func (ms *marks) take(index uint64) []*Mark {
	ms.mu.Lock()
	defer ms.mu.Unlock()
	n := ms.from(index + 1)
	taken := slices.Clone(ms.waiting[:n])
	ms.waiting = slices.Delete(ms.waiting, 0, n)
	return taken
}

// reachMarks is called by the applier between two batches.
func (r *replica) reachMarks(applied uint64) {
	for _, m := range r.marks.take(applied) {
		m.end(nil)
	}
}

func (ms *marks) failAll(err error) {
	ms.mu.Lock()
	failed := ms.waiting
	ms.waiting = nil
	ms.mu.Unlock()
	for _, m := range failed {
		m.end(err)
	}
}
