package mount

import (
	"container/list"
	"sync"
)

// recent remembers what work has given, up to a weight, and lets those who want the same share one run of it. It forgets failures.
type recent[Key comparable, Value any] struct {
	mu      sync.Mutex
	room    int64
	results map[Key]*result[Value]
	// byUse has the keys of those that have succeeded, the last used first.
	byUse list.List
}

// result may be read once done is closed.
type result[Value any] struct {
	done   chan struct{}
	value  Value
	err    error
	weight int64
	place  *list.Element
}

func newRecent[Key comparable, Value any](room int64) *recent[Key, Value] {
	return &recent[Key, Value]{room: room, results: map[Key]*result[Value]{}}
}

// claim returns a key's result. If that is new, the caller must see that it is settled.
func (r *recent[Key, Value]) claim(key Key) (_ *result[Value], isNew bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if known := r.results[key]; known != nil {
		if known.place != nil {
			r.byUse.MoveToFront(known.place)
		}
		return known, false
	}
	claimed := &result[Value]{done: make(chan struct{})}
	r.results[key] = claimed
	return claimed, true
}

// settle always keeps the newest, however heavy that is.
func (r *recent[Key, Value]) settle(key Key, value Value, weight int64, err error) {
	r.mu.Lock()
	defer r.mu.Unlock()
	settled := r.results[key]
	settled.value, settled.weight, settled.err = value, weight, err
	close(settled.done)
	if err != nil {
		delete(r.results, key)
		return
	}
	settled.place = r.byUse.PushFront(key)
	for r.room -= weight; r.room < 0 && r.byUse.Len() > 1; {
		oldest := r.byUse.Remove(r.byUse.Back()).(Key)
		r.room += r.results[oldest].weight
		delete(r.results, oldest)
	}
}

func (r *recent[Key, Value]) get(key Key, work func() (_ Value, weight int64, _ error)) (Value, error) {
	found, isNew := r.claim(key)
	if isNew {
		value, weight, err := work()
		r.settle(key, value, weight, err)
	}
	<-found.done
	return found.value, found.err
}

// peek neither works nor waits.
func (r *recent[Key, Value]) peek(key Key) (value Value, found bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	known := r.results[key]
	if known == nil || known.place == nil {
		return value, false
	}
	r.byUse.MoveToFront(known.place)
	return known.value, true
}
