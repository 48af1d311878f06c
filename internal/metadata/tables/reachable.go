package tables

// appendReachable appends those living records at the start of a page that the index and the order both lead to.
// It takes a few at a time, so that the waits for the processor's cache overlap.
func (t *table) appendReachable(to []record, page uint32, records []byte) []record {
	var slotRoom [fetchKeys]slot
	var keyRoom [fetchKeys][]byte
	for offset := 0; offset < len(records); {
		slots, listed := slotRoom[:0], keyRoom[:0]
		for ; offset < len(records) && len(slots) < fetchKeys; offset += record(records[offset:]).roomBytes() {
			r := record(records[offset:])
			if prefetchAhead(r, false); r.dead() {
				continue
			}
			of := tagOf(hashOf(r.key()))
			t.prefetchSlot(of, false)
			if slots = append(slots, of.at(placeOf(page, offset))); r.state() == stateListed {
				listed = append(listed, r.key())
			}
		}
		t.order.fetch(listed)
		for _, each := range slots {
			r := record(records[each.place().offset():])
			if t.index.has(each) && (r.state() != stateListed || t.order.has(r.key())) {
				to = append(to, r)
			}
		}
	}
	return to
}

// has follows no place, since a wrong one may lie anywhere.
func (x *index) has(wanted slot) bool {
	s := x.shardOf(wanted.tag())
	i := s.home(wanted.tag())
	for s.slots[i] != 0 && s.slots[i] != wanted {
		i = s.after(i)
	}
	return s.slots[i] == wanted
}

func (s *keySet) has(key []byte) bool {
	n := &s.root
	for n.branch != nil {
		n = &n.branch.children[n.branch.bounds.countUpTo(key)]
	}
	return n.run.search(key).found
}
