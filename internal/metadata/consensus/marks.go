package consensus

import (
	"cmp"
	"context"
	"slices"
	"sync"

	"github.com/tidewater-imaging/varve/internal/base/errs"
	"github.com/tidewater-imaging/varve/internal/metadata/tables"
	"github.com/tidewater-imaging/varve/proto/consensuspb"
)

// Replicas apply the same entries in batches of their own, so two are seldom in the same state. To compare what they say,
// each is asked to stop at the same entry for a moment. No row depends on where a batch ends.

// maxMarks is as many requests as a leader has in flight for a group.
const maxMarks = maxRequestsInFlight / 2

// Mark waits for a replica to apply an entry. End it with Wait or Rows, once.
type Mark struct {
	replica   *replica
	index     uint64
	wantsRows bool
	reached   chan struct{}
	rows      *tables.Reader
	err       error
}

// marks are those of a replica that wait, in the order of their entries. They are for any goroutine.
type marks struct {
	mu      sync.Mutex
	waiting []*Mark
}

// Mark never blocks. With wantsRows, a batch ends at the entry unless it is past that already.
func (h *Host) Mark(group, index uint64, wantsRows bool) *Mark {
	r, err := h.running(group)
	m := &Mark{replica: r, index: index, wantsRows: wantsRows, reached: make(chan struct{})}
	if err != nil {
		m.end(err)
		return m
	}
	r.marks.mu.Lock()
	defer r.marks.mu.Unlock()
	switch {
	case r.stopped() != nil:
		m.end(r.stopped())
	case r.applied.Load() >= index:
		m.end(nil)
	case len(r.marks.waiting) >= maxMarks:
		m.end(errs.New(errs.Overloaded, "too many requests wait for this replica to apply its log"))
	default:
		r.marks.waiting = slices.Insert(r.marks.waiting, r.marks.from(index), m)
	}
	return m
}

func (m *Mark) end(err error) {
	if m.err = err; err == nil && m.wantsRows {
		if m.err = m.replica.barredError(); m.err == nil {
			m.rows, m.err = m.replica.host.view(m.replica)
		}
	}
	close(m.reached)
}

// Wait returns nil once the entry is applied.
func (m *Mark) Wait(ctx context.Context) error {
	select {
	case <-m.reached:
		return m.err
	case <-ctx.Done():
	}
	if m.replica != nil && m.replica.marks.remove(m) {
		return errs.New(errs.Unavailable, "this replica has yet to apply entry %d", m.index)
	}
	<-m.reached
	return m.err
}

// Rows is Wait for a mark that wants them. The caller closes them.
func (m *Mark) Rows(ctx context.Context) (*tables.Reader, error) {
	err := m.Wait(ctx)
	return m.rows, err
}

// IsPassedBy reports whether rows are of a later entry than the mark's. It may read the disk.
func (m *Mark) IsPassedBy(rows *tables.Reader) (passed bool) {
	rows.Uncounted(func() {
		applied := &consensuspb.Applied{}
		passed = !rows.Get([]byte(appliedKey), applied) || applied.Index != m.index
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
	return slices.ContainsFunc(ms.waiting[ms.from(index):ms.from(index+1)], func(m *Mark) bool { return m.wantsRows })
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
	defer ms.mu.Unlock()
	for _, m := range ms.waiting {
		m.end(err)
	}
	ms.waiting = nil
}
