package backup

import (
	"slices"
	"sync"
	"time"

	"github.com/tidewater-imaging/varve/internal/base/era"
)

// Mark is a pair of entries. Snapshots that were made up to the first may be shown, and removals and proofs up to the second.
// They differ where the stores are full, since those must be able to free room.
type Mark struct{ Made, Removed uint64 }

func (m Mark) covers(other Mark) bool {
	return (other.Made == 0 || covers(m.Made, other.Made)) && (other.Removed == 0 || covers(m.Removed, other.Removed))
}

// marks has how far each of a node's replicas is known to be backed up, and those who wait for more.
type marks struct {
	mu      sync.Mutex
	byGroup map[uint64]Mark
	waiters map[uint64][]*waiter
}

type waiter struct {
	mark   Mark
	expiry *time.Timer
	done   func(backedUp bool)
}

// covers knows that a later era may have gone on from before the entry.
func covers(mark, index uint64) bool { return mark >= index && era.Of(mark) == era.Of(index) }

func (m *marks) of(group uint64) (mark Mark, awaited bool) {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.byGroup[group], len(m.waiters[group]) > 0
}

// raise reports whether that is news.
func (m *marks) raise(group uint64, to Mark) bool {
	m.mu.Lock()
	old := m.byGroup[group]
	to = Mark{max(old.Made, to.Made), max(old.Removed, to.Removed)}
	rises := to != old
	if rises {
		m.byGroup[group] = to
	}
	m.mu.Unlock()
	if rises {
		m.release(group, true, func(w *waiter) bool { return to.covers(w.mark) })
	}
	return rises
}

// await reports false if there is nothing to wait for, and then leaves done uncalled.
func (m *marks) await(group uint64, mark Mark, timeout time.Duration, done func(bool)) bool {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.byGroup[group].covers(mark) {
		return false
	}
	w := &waiter{mark: mark, done: done}
	w.expiry = time.AfterFunc(timeout, func() { m.release(group, false, func(other *waiter) bool { return other == w }) })
	m.waiters[group] = append(m.waiters[group], w)
	return true
}

func (m *marks) release(group uint64, backedUp bool, due func(*waiter) bool) {
	m.mu.Lock()
	released := slices.DeleteFunc(slices.Clone(m.waiters[group]), func(w *waiter) bool { return !due(w) })
	if m.waiters[group] = slices.DeleteFunc(m.waiters[group], due); len(m.waiters[group]) == 0 {
		delete(m.waiters, group)
	}
	m.mu.Unlock()
	for _, w := range released {
		w.expiry.Stop()
		w.done(backedUp)
	}
}

func (m *marks) forget(group uint64) {
	m.release(group, false, func(*waiter) bool { return true })
	m.mu.Lock()
	defer m.mu.Unlock()
	delete(m.byGroup, group)
}
