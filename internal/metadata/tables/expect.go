package tables

// lookups are keys that are about to be looked up. That is mostly waiting for the processor's cache, for the slot and then for
// the record, so those are fetched for all the keys together, and the waits overlap.
type lookups struct {
	count  int
	tables [fetchKeys]uint8
	hashes [fetchKeys]uint64
	// keys and swept are room for scans.
	keys  keyList
	swept []record
}

func (x *lookups) add(key []byte) {
	x.tables[x.count], x.hashes[x.count] = uint8(tableOf(key)), hashOf(key)
	x.count++
}

// fetch needs the lock, which may be shared. It empties the list, but leaves the hashes. It does not wait for the records.
func (x *lookups) fetch(f *forest, absent *filter, toWrite bool) {
	for i, id := range x.tables[:x.count] {
		if t := f.tables[id]; t != nil {
			if t.prefetchSlot(tagOf(x.hashes[i]), toWrite); !t.whole {
				absent.prefetch(x.hashes[i])
			}
		}
	}
	var pages [fetchKeys]*page
	var offsets [fetchKeys]int
	found := 0
	for i, id := range x.tables[:x.count] {
		if t := f.tables[id]; t != nil {
			if s := t.likelySlot(tagOf(x.hashes[i])); s != 0 {
				pages[found], offsets[found] = &t.pages.numbered[s.place().page()], s.place().offset()
				prefetchOne(pages[found], toWrite)
				found++
			}
		}
	}
	for i, p := range pages[:found] {
		prefetchRow(p.records[offsets[i]:], toWrite)
	}
	x.count = 0
}

// fetchListed fetches the keys that a scan has listed.
func (x *lookups) fetchListed(f *forest) {
	x.count = 0
	for i := range x.keys.len() {
		x.add(x.keys.at(i))
	}
	x.fetch(f, nil, false)
}

// prefetchSlot fetches the next line too if a search may well run into it.
func (t *table) prefetchSlot(of tag, toWrite bool) {
	const usualSlots = 4
	s := t.index.shardOf(of)
	prefetchOne((*[usualSlots]slot)(s.slots[min(s.home(of), len(s.slots)-usualSlots):]), toWrite)
}

// likelySlot returns the first that has a tag, or 0.
func (t *table) likelySlot(of tag) slot {
	s := t.index.shardOf(of)
	return s.slots[s.seek(s.home(of), of)]
}

// lookups returns the reader's, which it borrows until it is closed.
func (r *Reader) lookups() *lookups {
	if r.expected == nil {
		r.expected = r.db.lookups.Get().(*lookups)
	}
	return r.expected
}

// Expect says that a key is about to be read, and changes nothing but how long that takes. The reader then waits for the
// processor's cache, and a batch for the disk, once for all the expected keys.
func (r *Reader) Expect(key []byte) {
	if r.db == nil {
		return
	}
	if r.own != nil && r.partial && r.db.ahead.worthwhile() {
		r.readAhead(key)
	}
	x := r.lookups()
	if x.add(key); x.count == fetchKeys {
		r.fetch()
	}
}

func (r *Reader) fetch() {
	r.rows.mu.RLock()
	r.expected.fetch(r.forest, r.filter, r.own != nil) // A batch nearly always goes on to change what it reads.
	r.rows.mu.RUnlock()
}
