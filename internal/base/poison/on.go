//go:build poison || race

package poison

import (
	"fmt"
	"reflect"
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

// shelf notes what is in the pool, by address. The pointers are weak, since the pool drops things and their addresses are used again.
type shelf struct {
	mu   sync.Mutex
	held map[uintptr]weak.Pointer[byte]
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
	pointer := reflect.ValueOf(thing)
	address := pointer.Pointer()
	s := &p.shelves[address%uintptr(len(p.shelves))]
	s.mu.Lock()
	defer s.mu.Unlock()
	wasHeld = s.held[address].Value() != nil
	if delete(s.held, address); held {
		if s.held == nil {
			s.held = map[uintptr]weak.Pointer[byte]{}
		}
		s.held[address] = weak.Make((*byte)(pointer.UnsafePointer()))
	}
	return wasHeld
}
