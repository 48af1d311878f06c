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
func (l *Lists[T]) Append(list []*T, value *T) []*T {
	if len(list) == cap(list) {
		list = append(l.lists.Take(max(3, 3*len(list)))[:0], list...)
	}
	return append(list, value)
}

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

// ensure returns a field's value, which is new unless the field has come before.
func ensure[T any](s *Slab[T], field **T) *T {
	if *field == nil {
		*field = s.New()
	}
	return *field
}
