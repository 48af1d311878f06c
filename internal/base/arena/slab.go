package arena

// A slab's room doubles between these bounds. What an unusual use needs beyond that is ordinary garbage.
const leastRoom, mostRoom = 8, 1024

// Slab hands out zero values that live until Reset.
type Slab[T any] struct{ room []T }

// New returns one.
func (s *Slab[T]) New() *T { return &s.Take(1)[0] }

// Take returns several, side by side.
func (s *Slab[T]) Take(n int) []T {
	if cap(s.room)-len(s.room) < n {
		s.room = make([]T, 0, max(n, leastRoom, min(2*cap(s.room), mostRoom)))
	}
	used := len(s.room)
	s.room = s.room[:used+n]
	return s.room[used : used+n : used+n]
}

// Append is the built-in one.
func (s *Slab[T]) Append(list []T, value T) []T {
	if len(list) == cap(list) {
		list = append(s.Take(max(3, 3*len(list)))[:0], list...)
	}
	return append(list, value)
}

// Reset takes them all back.
func (s *Slab[T]) Reset() {
	if cap(s.room) > mostRoom {
		s.room = nil
	}
	clear(s.room)
	s.room = s.room[:0]
}

// Lists is a Slab that also holds lists of its values.
type Lists[T any] struct {
	Slab[T]
	lists Slab[*T]
}

// Append is the built-in one.
func (l *Lists[T]) Append(list []*T, value *T) []*T { return l.lists.Append(list, value) }

// Add appends a new value, and returns it.
func (l *Lists[T]) Add(list *[]*T) *T {
	value := l.New()
	*list = l.Append(*list, value)
	return value
}

// Reset takes back the values and the lists.
func (l *Lists[T]) Reset() {
	l.Slab.Reset()
	l.lists.Reset()
}

// smallMaps hands out empty maps that live until reset.
type smallMaps struct {
	all  []map[string]string
	used int
}

func (s *smallMaps) take() map[string]string {
	if s.used == mostRoom {
		return map[string]string{}
	}
	if s.used == len(s.all) {
		s.all = append(s.all, map[string]string{})
	}
	s.used++
	return s.all[s.used-1]
}

func (s *smallMaps) reset() {
	const mostEntries = 8 // Clearing a map costs by its greatest size.
	for i, m := range s.all[:s.used] {
		if len(m) > mostEntries {
			s.all[i] = map[string]string{}
		}
		clear(m)
	}
	s.used = 0
}

// ensure returns a field's value, which is new unless the field has come before.
func ensure[T any](s *Slab[T], field **T) *T {
	if *field == nil {
		*field = s.New()
	}
	return *field
}
