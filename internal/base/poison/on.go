//go:build poison || race

package poison

import (
	"fmt"
	"reflect"
	"slices"
	"sync"
	"weak"
)

// On says whether this build poisons.
const On = true

// Pool is a sync.Pool of pointers that panics if it is given one which it has.
type Pool struct {
	New func() any

	pool sync.Pool
	// One lock for all would order the pool's users, and so hide their races from the detector.
	shelves [61]shelf
}

// shelf notes what is in the pool. The pointers are weak, since the pool drops things and their addresses are used again.
// It is no map, which would draw random numbers as the addresses fall, and so keep a simulation from replaying.
type shelf struct {
	mu   sync.Mutex
	held []weak.Pointer[byte]
}

// Get is that of sync.Pool.
func (p *Pool) Get() any {
	thing := p.pool.Get()
	if thing != nil {
		p.note(thing, false)
	} else if p.New != nil {
		thing = p.New()
	}
	return thing
}

// Put is that of sync.Pool.
func (p *Pool) Put(thing any) {
	if p.note(thing, true) {
		panic(fmt.Sprintf("a %T was given back twice", thing))
	}
	p.pool.Put(thing)
}

func (p *Pool) note(thing any, held bool) (wasHeld bool) {
	pointer := reflect.ValueOf(thing).UnsafePointer()
	s, own := &p.shelves[uintptr(pointer)%uintptr(len(p.shelves))], weak.Make((*byte)(pointer))
	s.mu.Lock()
	defer s.mu.Unlock()
	wasHeld = slices.Contains(s.held, own)
	s.held = slices.DeleteFunc(s.held, func(other weak.Pointer[byte]) bool { return other == own || other.Value() == nil })
	if held {
		s.held = append(s.held, own)
	}
	return wasHeld
}
