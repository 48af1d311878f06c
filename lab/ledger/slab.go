package ledger

// slab holds many short lists of items without pointers. As slices of their own they would be millions of objects, and
// Go's collector would hold up the jobs for 100 ms whenever it went through them (journal 79).
type slab[Item any] struct{ chunks [][]Item }

// list is where some items lie in a slab. The zero list is empty.
type list struct{ chunk, offset, length, room uint32 }

func (s *slab[Item]) items(l list) []Item {
	if l.length == 0 {
		return nil
	}
	return s.chunks[l.chunk][l.offset:][:l.length:l.length]
}

// insert moves a list that is full to twice the room. What it leaves is not used again.
func (s *slab[Item]) insert(m *memory, l *list, at int, item Item) {
	if l.length == l.room {
		room := max(2*l.room, 2)
		if last := len(s.chunks) - 1; last < 0 || cap(s.chunks[last])-len(s.chunks[last]) < int(room) {
			s.chunks = append(s.chunks, allot[Item](m, int(max(room, chunkItems)))[:0])
		}
		last := len(s.chunks) - 1
		offset := len(s.chunks[last])
		s.chunks[last] = s.chunks[last][:offset+int(room)]
		copy(s.chunks[last][offset:], s.items(*l))
		*l = list{uint32(last), uint32(offset), l.length, room}
	}
	l.length++
	items := s.items(*l)
	copy(items[at+1:], items[at:])
	items[at] = item
}
