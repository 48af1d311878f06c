package client

// maxNamespaces bounds those that a client remembers. To forget one costs one request.
const maxNamespaces = 4096

// byNamespace is a map whose last entry is kept at hand, since most jobs stay with one namespace.
type byNamespace[V any] struct {
	// name is empty if there is no last entry. Any entry of that name among the others is out of date.
	name   string
	last   V
	others map[string]V
}

// get returns nil, or an entry that lasts until the next call.
func (b *byNamespace[V]) get(name string) *V {
	if name == "" || name != b.name {
		value, found := b.others[name]
		if !found {
			return nil
		}
		b.set(name, value)
	}
	return &b.last
}

func (b *byNamespace[V]) set(name string, value V) {
	if b.name != "" && b.name != name {
		if b.others == nil || len(b.others) >= maxNamespaces {
			b.others = map[string]V{}
		}
		b.others[b.name] = b.last
	}
	b.name, b.last = name, value
}

func (b *byNamespace[V]) remove(name string) {
	if delete(b.others, name); name == b.name {
		b.name = ""
	}
}

// exceptions goes by gateway. It is nil while it is empty, as it mostly is, so that a look then touches no memory.
type exceptions[V any] map[int]V

func (e *exceptions[V]) set(gateway int, value V) {
	if *e == nil {
		*e = exceptions[V]{}
	}
	(*e)[gateway] = value
}

func (e *exceptions[V]) remove(gateway int) {
	if delete(*e, gateway); len(*e) == 0 {
		*e = nil
	}
}
