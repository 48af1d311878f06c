package tables

// The processor can wait for about fetchKeys misses of its cache at once.
const fetchKeys, cacheLineBytes = 32, 64

// lookups are keys that are about to be looked up. That is mostly two waits for the processor's cache, one for the slot and one for
// the record, so those are read for all the keys together, and the waits overlap.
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

// fetch needs the lock, which may be shared. It empties the list, but leaves the hashes.
func (x *lookups) fetch(f *forest, absent *filter) {
	var sum uint64
	for i, id := range x.tables[:x.count] {
		if t := f.tables[id]; t != nil {
			if sum += uint64(t.touchSlot(tagOf(x.hashes[i]))) + uint64(t.pages.end); !t.whole {
				absent.prefetch(x.hashes[i])
			}
		}
	}
	for i, id := range x.tables[:x.count] {
		if t := f.tables[id]; t != nil {
			sum += uint64(t.touchRecord(tagOf(x.hashes[i])))
		}
	}
	x.count = 0
	keepLoads(sum)
}

// fetchListed fetches the keys that a scan has listed.
func (x *lookups) fetchListed(f *forest) {
	x.count = 0
	for i := range x.keys.len() {
		x.add(x.keys.at(i))
	}
	x.fetch(f, nil)
}

// keepLoads has the compiler keep those whose only use is to fill the cache.
//
//go:noinline
func keepLoads(uint64) {}

func (t *table) touchSlot(of tag) slot {
	s := t.index.shardOf(of)
	home := s.home(of)
	return s.slots[home] + s.slots[min(home+3, len(s.slots)-1)]
}

func (t *table) touchRecord(of tag) byte {
	s := t.index.shardOf(of)
	found := s.slots[s.seek(s.home(of), of)]
	if found == 0 {
		return 0
	}
	r := t.pages.record(found.place())
	return r[0] + r[min(cacheLineBytes, len(r)-1)]
}

// touchEnds reads what adding a key will write to.
func (t *table) touchEnds() (sum byte) {
	if len(t.pages.inUse) > 0 {
		records := t.pages.numbered[t.pages.last].records
		room := records[:cap(records)]
		sum += room[min(len(records), len(room)-1)] + room[min(len(records)+cacheLineBytes, len(room)-1)]
	}
	return sum + byte(t.order.unlisted)
}

// touchAll spares a search or a walk its waits, of which none could begin before the last had ended.
func touchAll(bytes []byte) (sum int) {
	for i := 0; i < len(bytes); i += cacheLineBytes {
		sum += int(bytes[i])
	}
	return sum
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
	r.expected.fetch(r.forest, r.filter)
	r.rows.mu.RUnlock()
}
