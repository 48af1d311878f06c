package tables

import (
	"slices"
	"sort"
)

const (
	// A new page has room for one part in pageShare of its table, so that a small table wastes little.
	leastPageBytes, pageShare, maxPageBytes = 256, 8, alignBytes << offsetBits
	offsetBits, placeBits                   = 13, 36
	// pageEntryBytes is what the lists of pages take for each.
	pageEntryBytes = 48
	// Pages are cleaned once dead records take one part in deadShare of what the living do. Each death then costs about one move.
	deadShare, leastDeadBytes = 3, 1 << 10
	// The emptiest of so many pages is cleaned.
	pagesCompared = 16
)

// place is a page's number and an offset in it.
type place uint64

func (p place) page() uint32 { return uint32(p >> offsetBits) }
func (p place) offset() int  { return int(p&(1<<offsetBits-1)) * alignBytes }

func placeOf(page uint32, offset int) place {
	return place(page)<<offsetBits | place(offset/alignBytes)
}

// position counts the bytes that were appended to a table before a record, and so tells which of two came first.
type position uint64

// page is records end to end, which Go's garbage collector skips.
type page struct {
	records   []byte
	start     position
	liveBytes uint32
	// newest is no earlier than the last change to any of them.
	newest generation
}

func (p *page) end() position  { return p.start + position(len(p.records)) }
func (p *page) deadBytes() int { return len(p.records) - int(p.liveBytes) }

// pages hold a table's records in the order in which they came. A page goes when all of its records are dead.
type pages struct {
	numbered []page
	end      position
	// room is what the page last has left.
	room []byte
	last uint32
	// liveBytes and deadBytes are those of the records, and sizeBytes is all that the pages take.
	liveBytes, deadBytes, sizeBytes int
	// inUse are numbers, the oldest page's first. Cleaning goes round them, and has got to hand.
	inUse, unused []uint32
	hand          int
}

func (p *pages) record(at place) record { return p.numbered[at.page()].records[at.offset():] }

func (p *pages) position(at place) position {
	return p.numbered[at.page()].start + position(at.offset())
}

func (p *pages) add(s stamp, key, value []byte) place {
	room := roomFor(len(key), len(value))
	if room > len(p.room) {
		p.begin(room)
	}
	last := &p.numbered[p.last]
	offset := len(last.records)
	last.records = last.records[:offset+room]
	appendRecord(p.room[:0], s, key, value)
	last.liveBytes, last.newest = last.liveBytes+uint32(room), max(last.newest, s.changed())
	p.room, p.end, p.liveBytes = p.room[room:], p.end+position(room), p.liveBytes+room
	return placeOf(p.last, offset)
}

// begin adds a page that has at least so much room.
func (p *pages) begin(room int) {
	if len(p.inUse) > 0 && p.numbered[p.last].liveBytes == 0 {
		p.release(p.last)
	}
	if len(p.unused) == 0 {
		p.unused, p.numbered = append(p.unused, uint32(len(p.numbered))), append(p.numbered, page{})
	}
	p.last, p.unused = p.unused[len(p.unused)-1], p.unused[:len(p.unused)-1]
	records := slices.Grow([]byte(nil), max(room, min(max(p.liveBytes/pageShare, 2*room, leastPageBytes), maxPageBytes)))
	p.numbered[p.last], p.inUse = page{records: records, start: p.end}, append(p.inUse, p.last)
	p.room, p.sizeBytes = records[:max(room, min(cap(records), maxPageBytes))], p.sizeBytes+pageEntryBytes+cap(records)
}

func (p *pages) kill(at place) {
	r, in := p.record(at), &p.numbered[at.page()]
	room := r.roomBytes()
	r.setState(stateDead)
	p.liveBytes, p.deadBytes = p.liveBytes-room, p.deadBytes+room
	if in.liveBytes -= uint32(room); in.liveBytes == 0 && at.page() != p.last {
		p.release(at.page())
	}
}

// release leaves a page's memory to those who still read it.
func (p *pages) release(number uint32) {
	gone := &p.numbered[number]
	i := min(p.firstFrom(gone.start), len(p.inUse)-1) // Only the last can be empty.
	p.inUse, p.unused = slices.Delete(p.inUse, i, i+1), append(p.unused, number)
	p.deadBytes, p.sizeBytes = p.deadBytes-len(gone.records), p.sizeBytes-pageEntryBytes-cap(gone.records)
	*gone = page{}
}

// firstFrom returns where inUse has the first page that ends after a position.
func (p *pages) firstFrom(from position) int {
	return sort.Search(len(p.inUse), func(i int) bool { return p.numbered[p.inUse[i]].end() > from })
}

func (p *pages) wasteful() bool { return p.deadBytes > p.liveBytes/deadShare+leastDeadBytes }

// emptiest returns one of the next few pages.
func (p *pages) emptiest() (number uint32) {
	most := -1
	for range min(pagesCompared, len(p.inUse)) {
		p.hand = (p.hand + 1) % len(p.inUse)
		each := &p.numbered[p.inUse[p.hand]]
		if share := each.deadBytes() * maxPageBytes / max(len(each.records), 1); share > most {
			number, most = p.inUse[p.hand], share
		}
	}
	return number
}
