package backup

import (
	"slices"
	"sync"
	"time"

	"github.com/tidewater-imaging/varve/internal/base/era"
)

// marks has how far each of a node's replicas is known to be backed up, and those who wait for more.
type marks struct {
	mu      sync.Mutex
	byGroup map[uint64]uint64
	waiters map[uint64][]*waiter
}

type waiter struct {
	index  uint64
	expiry *time.Timer
	done   func(backedUp bool)
}

// covers knows that a later era may have gone on from before the entry.
func covers(mark, index uint64) bool { return mark >= index && era.Of(mark) == era.Of(index) }

func (m *marks) of(group uint64) (mark uint64, awaited bool) {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.byGroup[group], len(m.waiters[group]) > 0
}

// raise reports whether that is news.
func (m *marks) raise(group, index uint64) bool {
	m.mu.Lock()
	rises := index > m.byGroup[group]
	if rises {
		m.byGroup[group] = index
	}
	m.mu.Unlock()
	if rises {
		m.release(group, true, func(w *waiter) bool { return covers(index, w.index) })
	}
	return rises
}

// await reports false if there is nothing to wait for, and then leaves done uncalled.
func (m *marks) await(group, index uint64, timeout time.Duration, done func(bool)) bool {
	m.mu.Lock()
	defer m.mu.Unlock()
	if covers(m.byGroup[group], index) {
		return false
	}
	w := &waiter{index: index, done: done}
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
	m.mu.Lock()
	defer m.mu.Unlock()
	delete(m.byGroup, group)
}
