package rig

import (
	"math/rand/v2"
	"sync"
	"time"
)

// setting is a value whose next change can be waited for, and the dice that go with it. Its lock is never held over a wait.
type setting[T any] struct {
	mu      sync.Mutex
	value   T
	changed chan struct{}
	dice    *rand.Rand
}

func (s *setting[T]) init(seed uint64) {
	s.changed, s.dice = make(chan struct{}), rand.New(rand.NewPCG(seed, 0))
}

func (s *setting[T]) set(value T) {
	s.mu.Lock()
	defer s.mu.Unlock()
	close(s.changed)
	s.value, s.changed = value, make(chan struct{})
}

func (s *setting[T]) get() (value T, changed <-chan struct{}) {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.value, s.changed
}

func (s *setting[T]) draw() float64 {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.dice.Float64()
}

func (s *setting[T]) happens(chance float64) bool { return chance > 0 && s.draw() < chance }

func (s *setting[T]) upTo(most time.Duration) time.Duration {
	if most <= 0 {
		return 0
	}
	return time.Duration(s.draw() * float64(most))
}
