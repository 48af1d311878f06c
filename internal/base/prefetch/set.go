package prefetch

import "reflect"

// Set is the scattered objects that one piece of work touches. It does not keep them alive.
type Set struct {
	spans [16]struct{ from, bytes uintptr }
	count int
}

// Fetch asks for them all.
func (s *Set) Fetch() {
	for _, span := range s.spans[:s.count] {
		lines(span.from, span.bytes)
	}
}

// Add takes in what root points to, and each object on the way through the fields of these names. They may be another
// package's own, since it only notes addresses. It reports whether the way was there.
func (s *Set) Add(root any, fields ...string) bool {
	for v := reflect.ValueOf(root); ; {
		switch kind := v.Kind(); {
		case kind == reflect.Interface:
			v = v.Elem()
		case kind == reflect.Pointer && !v.IsNil():
			s.add(v.Pointer(), v.Type().Elem().Size())
			v = v.Elem()
		case kind == reflect.Struct && len(fields) > 0:
			v, fields = v.FieldByName(fields[0]), fields[1:]
		case kind == reflect.Uintptr:
			s.add(uintptr(v.Uint()), lineBytes)
			return len(fields) == 0
		default:
			return v.IsValid() && len(fields) == 0
		}
	}
}

func (s *Set) add(from, bytes uintptr) {
	for _, span := range s.spans[:s.count] {
		if span.from == from {
			return
		}
	}
	if s.count < len(s.spans) {
		s.spans[s.count].from, s.spans[s.count].bytes = from, bytes
		s.count++
	}
}
