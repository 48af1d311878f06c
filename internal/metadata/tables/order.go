package tables

import "math"

const (
	// Removed keys wait until they take one part in removedShare of their table's size, or maxRemovedBytes.
	leastRemovedBytes, removedShare, maxRemovedBytes = 256, 16, 4 << 10
	// A scan has at most maxUnlisted rows to sort in, which takes a few milliseconds. Beyond that commits list the oldest, listedAtOnce at a time.
	// They never do in an unordered table. Listing its random keys doubled a commit's work, and each eviction then had to take millions
	// out of the order again while commits waited for the lock (journal 403).
	maxUnlisted, maxUnorderedUnlisted, listedAtOnce = 16 << 10, math.MaxInt, 1024
)

// order has the keys of a table's rows, for scans. Overwriting or moving a row does not concern it. A new row is listed only when a scan
// needs that or many have come after it, so one that dies before then costs the order nothing.
type order struct {
	// So many rows are not listed. None of them lies before the position from.
	unlisted, maxUnlisted int
	from                  position
	// removed are keys that the set still has.
	removed keyList
	keySet
}

func (o *order) ready() bool { return o.unlisted == 0 && o.removed.len() == 0 }

// noteNewRow comes before its record is appended.
func (t *table) noteNewRow() {
	if t.order.unlisted++; t.order.unlisted == 1 {
		t.order.from = t.pages.end
	}
}

// unlist comes before a row is deleted or dropped.
func (t *table) unlist(row record) {
	o := &t.order
	if row.state() == stateNew {
		o.unlisted--
		return
	}
	row.setState(stateNew)
	if len(o.removed.bytes)+len(row.key()) > min(leastRemovedBytes+t.pages.liveBytes/removedShare, maxRemovedBytes) {
		o.dropRemoved()
	}
	o.removed.add(row.key())
}

func (o *order) dropRemoved() {
	var room [fetchKeys][]byte
	for next := 0; next < o.removed.len(); {
		keys := room[:0]
		for ; next < o.removed.len() && len(keys) < fetchKeys; next++ {
			keys = append(keys, o.removed.at(next))
		}
		o.fetch(keys)
		for _, key := range keys {
			o.remove(key)
		}
	}
	o.removed.truncate(0)
}

// sortSome takes the order a short step towards being ready.
func (t *table) sortSome() {
	o := &t.order
	o.dropRemoved() // Such a key may have a new row.
	var room [fetchKeys][]byte
	for turn := 0; turn < listedAtOnce/fetchKeys && o.unlisted > 0; turn++ {
		p, keys := &t.pages.numbered[t.pages.last], room[:0]
		if o.from < p.start {
			p = &t.pages.numbered[t.pages.inUse[t.pages.firstFrom(o.from)]]
		}
		o.from = max(o.from, p.start)
		rest := p.records[o.from-p.start:]
		prefetch(rest[:min(len(rest), aheadBytes)], true)
		for o.from < p.end() && len(keys) < min(fetchKeys, o.unlisted) {
			r := record(p.records[o.from-p.start:])
			prefetchAhead(r, true)
			if o.from += position(r.roomBytes()); r.state() == stateNew && r.isRow() {
				r.setState(stateListed)
				keys = append(keys, r.key())
			}
		}
		o.fetch(keys)
		for _, key := range keys {
			o.add(key)
		}
		o.unlisted -= len(keys)
	}
}
