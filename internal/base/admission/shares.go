package admission

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/tidewater-imaging/varve/internal/base/errs"
)

const (
	// A flow holds at most this many times what is left free. So one alone gets three quarters, many get equal parts,
	// and there is always some room for a newcomer.
	heldPerFree = 3
	maxWaiters  = 1024
	// Bytes count as wanted for this long after a refusal, since whoever was refused will be back.
	wantedFor = 2 * time.Second
)

// Shares divides a number of bytes among flows.
type Shares struct {
	what string

	mu        sync.Mutex
	freeBytes int64
	heldBytes map[Flow]int64
	waiters   []*waiter
	refused   uint64
	refusedAt time.Time
}

type waiter struct {
	flow    Flow
	bytes   int64
	granted chan struct{}
}

// NewShares returns shares of which none is taken. `what` names the bytes in a refusal.
func NewShares(what string, limitBytes int64) *Shares {
	return &Shares{what: what, freeBytes: limitBytes, heldBytes: map[Flow]int64{}}
}

// Take adds to what a flow holds. It waits for up to `timeout`, and a flow that waits holds up no other.
func (s *Shares) Take(ctx context.Context, f Flow, bytes int64, timeout time.Duration) error {
	w, err := s.takeOrQueue(f, bytes, timeout > 0)
	if w == nil {
		return err
	}
	select {
	case <-w.granted:
		return nil
	case <-ctx.Done():
	case <-time.After(timeout):
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	i := slices.Index(s.waiters, w)
	if i < 0 {
		return nil
	}
	s.waiters = slices.Delete(s.waiters, i, i+1)
	return s.refuse()
}

func (s *Shares) takeOrQueue(f Flow, bytes int64, mayWait bool) (*waiter, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.take(f, bytes) {
		return nil, nil
	}
	if !mayWait || len(s.waiters) >= maxWaiters {
		return nil, s.refuse()
	}
	w := &waiter{f, bytes, make(chan struct{})}
	s.waiters = append(s.waiters, w)
	return w, nil
}

func (s *Shares) take(f Flow, bytes int64) bool {
	held, left := s.heldBytes[f], s.freeBytes-bytes
	if left < 0 || held > 0 && held+bytes > heldPerFree*left {
		return false
	}
	s.heldBytes[f], s.freeBytes = held+bytes, left
	return true
}

// Shuts reports whether others hold so much that a flow which has nothing would have to wait. Their bytes then count as wanted.
func (s *Shares) Shuts(f Flow, bytes int64) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	shut := s.heldBytes[f] == 0 && s.freeBytes < bytes
	if shut {
		s.refusedAt = time.Now()
	}
	return shut
}

// Room returns how much more a flow is sure to be given just now.
func (s *Shares) Room(f Flow) int64 {
	s.mu.Lock()
	defer s.mu.Unlock()
	return max(0, heldPerFree*s.freeBytes-s.heldBytes[f]) / (heldPerFree + 1)
}

func (s *Shares) refuse() error {
	s.refused, s.refusedAt = s.refused+1, time.Now()
	return errs.New(errs.Overloaded, "the gateway has no more memory for this key's %s; nothing was applied", s.what)
}

// Give takes back some of what a flow holds.
func (s *Shares) Give(f Flow, bytes int64) {
	if bytes == 0 {
		return
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.freeBytes += bytes
	s.heldBytes[f] -= bytes
	if s.heldBytes[f] == 0 {
		delete(s.heldBytes, f)
	}
	s.waiters = slices.DeleteFunc(s.waiters, func(w *waiter) bool {
		granted := s.take(w.flow, w.bytes)
		if granted {
			close(w.granted)
		}
		return granted
	})
}

// Wanted reports whether someone is going without.
func (s *Shares) Wanted() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return len(s.waiters) > 0 || time.Since(s.refusedAt) < wantedFor
}

// Refused returns how often Take has failed.
func (s *Shares) Refused() uint64 {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.refused
}
