package check

import (
	"cmp"
	"container/heap"
	"fmt"
	"math"
	"slices"
	"time"
)

const never = time.Duration(math.MaxInt64)

// sighting is the claim that, at some moment from start to end, a version was the newest.
type sighting struct {
	call       *Call
	start, end time.Duration
	version    uint64
	// makes says that the version was made at that moment.
	makes bool
	// fits takes the place of version for an answer that names none.
	fits func(version uint64) bool
}

func (c *checker) sight(s sighting) { c.sightings = append(c.sightings, s) }

// checkOrder checks linearizability. The versions fix the order, so it is enough that no sighting starts after
// one of a newer version has ended, and that no version is made after it, or a newer one, was seen. An answer that
// names no version is given the oldest that fits it, which constrains the others least.
func (c *checker) checkOrder() {
	slices.SortFunc(c.sightings, func(a, b sighting) int { return cmp.Compare(a.start, b.start) })
	outages := c.outages()
	c.countRefusals(outages)
	var open byEnd
	var newest sighting
	for _, s := range c.sightings {
		for len(open) > 0 && open[0].end < s.start {
			if ended := heap.Pop(&open).(sighting); ended.version > newest.version {
				newest = ended
			}
		}
		if s.fits != nil {
			for s.version = newest.version; s.version <= c.Head && !s.fits(s.version); {
				s.version++
			}
			if s.version > c.Head {
				c.breach(linearizable, s.call.Code+" is true of no version since one that had been seen", s.call, newest.call)
				continue
			}
		}
		if s.version < newest.version || s.makes && s.version == newest.version {
			c.breach(linearizable, fmt.Sprintf("a call took effect at version %d, after another had needed version %d", s.version, newest.version),
				s.call, newest.call)
		}
		for _, fault := range outages {
			if fault.From < s.start && s.end < fault.Until {
				c.breach(needsMajority, "a write or fresh read was answered without a majority", s.call, fault)
			}
		}
		heap.Push(&open, s)
	}
}

// byEnd is a heap of sightings.
type byEnd []sighting

func (h byEnd) Len() int           { return len(h) }
func (h byEnd) Less(i, j int) bool { return h[i].end < h[j].end }
func (h byEnd) Swap(i, j int)      { h[i], h[j] = h[j], h[i] }
func (h *byEnd) Push(s any)        { *h = append(*h, s.(sighting)) }

func (h *byEnd) Pop() any {
	last := (*h)[len(*h)-1]
	*h = (*h)[:len(*h)-1]
	return last
}
