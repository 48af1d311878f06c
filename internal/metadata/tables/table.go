package tables

import "bytes"

// table is what memory has of one table of one group: records in pages, an index that finds each by its key's hash, and the order
// of the keys. It does no locking of its own.
type table struct {
	index index
	// whole says that the table has no other rows, so Pebble need not be asked.
	whole bool
	// newest is no earlier than the last change to any record.
	newest generation
	// planted is when the table was made. The moments before noted that are still read have their pasts, the oldest first.
	planted, noted epoch
	pasts          []past
	pages          pages
	order          order
}

// tableBytes is the size of a table that has nothing.
const tableBytes = 384

func (t *table) sizeBytes() int {
	return tableBytes + t.index.sizeBytes + t.pages.sizeBytes + t.order.sizeBytes + t.order.removed.sizeBytes()
}

// entry is a key's slot and record, if it has one. Any change to the table ends its use.
type entry struct {
	record record // or nil
	tag    tag
	shard  *shard
	at     int
}

func (e *entry) place() place { return e.shard.slots[e.at].place() }

func (t *table) find(key []byte, of tag) entry {
	s := t.index.shardOf(of)
	for i := s.seek(s.home(of), of); s.slots[i] != 0; i = s.seek(s.after(i), of) {
		if r := t.pages.record(s.slots[i].place()); bytes.Equal(r.key(), key) {
			return entry{r, of, s, i}
		}
	}
	return entry{tag: of}
}

// findBefore returns a key's record if it lies before a position, or else nil.
func (t *table) findBefore(end position, key []byte, of tag) record {
	if found := t.find(key, of); found.record != nil && t.pages.position(found.place()) < end {
		return found.record
	}
	return nil
}

// put gives a key another record.
func (t *table) put(old *entry, made stamp, key, value []byte) {
	t.newest = max(t.newest, made.changed())
	isNewRow := !old.record.isRow() && len(value) > 0
	if isNewRow {
		t.noteNewRow()
	} else if old.record.isRow() && len(value) == 0 {
		t.unlist(old.record)
	}
	if old.record == nil {
		t.index.add(old.tag.at(t.pages.add(made, key, value)))
		return
	}
	if isNewRow || !t.mayOverwrite(old.place(), made) || !old.record.overwrite(made, value) {
		t.move(old, made, value)
	}
}

// mayOverwrite reports whether no reader has a record, and the next flush will read its page anyway.
func (t *table) mayOverwrite(at place, made stamp) bool {
	n := len(t.pasts)
	return t.pages.numbered[at.page()].newest == made.changed() && (n == 0 || t.pages.position(at) >= t.pasts[n-1].end)
}

// move appends a record in the place of another.
func (t *table) move(old *entry, made stamp, value []byte) {
	state := old.record.state()
	t.kill(old)
	at := t.pages.add(made, old.record.key(), value)
	t.pages.record(at).setState(state)
	old.shard.slots[old.at] = old.tag.at(at)
}

// remove drops a record that was found.
func (t *table) remove(old *entry) {
	if old.record.isRow() {
		t.unlist(old.record)
	}
	t.kill(old)
	t.index.remove(old.shard, old.at)
}

// kill leaves a record to the readers whose moments have it.
func (t *table) kill(old *entry) {
	for i := len(t.pasts) - 1; i >= 0; i-- {
		p, at := &t.pasts[i], t.pages.position(old.place())
		if at >= p.end {
			break
		}
		p.gone = append(p.gone, goneRecord{old.record, at})
	}
	t.pages.kill(old.place())
}

// visit shows change those living records of a page that are wanted. It may move or remove each, but add to that page nothing.
func (t *table) visit(number uint32, wanted func(record) bool, change func(entry)) {
	var slots [fetchKeys]slot
	records := t.pages.numbered[number].records
	for offset := 0; offset < len(records); {
		count := 0
		for ; offset < len(records) && count < fetchKeys; offset += record(records[offset:]).roomBytes() {
			prefetchAhead(records[offset:], true)
			if r := record(records[offset:]); !r.dead() && wanted(r) {
				slots[count] = tagOf(hashOf(r.key())).at(placeOf(number, offset))
				t.prefetchSlot(slots[count].tag(), true)
				count++
			}
		}
		for _, each := range slots[:count] {
			s := t.index.shardOf(each.tag())
			change(entry{records[each.place().offset():], each.tag(), s, s.seekSlot(each.tag(), each)})
		}
	}
}

// tidy follows changes. It moves the living records out of the emptiest pages, until dead ones take little memory.
func (t *table) tidy() {
	for t.order.unlisted > t.order.maxUnlisted {
		t.sortSome()
	}
	for t.pages.wasteful() {
		t.cleanPage(t.pages.emptiest())
	}
}

// cleanPage does nothing to one that is nearly full.
func (t *table) cleanPage(number uint32) {
	if p := &t.pages.numbered[number]; 2*deadShare*p.deadBytes() <= int(p.liveBytes) {
		return
	}
	if number == t.pages.last {
		t.pages.begin(0)
	}
	t.visit(number, func(record) bool { return true }, func(e entry) { t.move(&e, e.record.stamp(), e.record.value()) })
}

// shrink gives up what a table without records still takes.
func (t *table) shrink() {
	if t.pages.liveBytes == 0 {
		t.index, t.pages = newIndex(), pages{end: t.pages.end}
		t.order = order{maxUnlisted: t.order.maxUnlisted}
	}
}
