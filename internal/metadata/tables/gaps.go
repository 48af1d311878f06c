package tables

import "bytes"

const (
	// A stretch that costs gapSteps to cross is worth clearing.
	gapSteps = 64
	// A jump costs about jumpSteps, so a stretch with many has their spans joined into one.
	jumpSteps = 4
	// maxGaps bounds what one cursor reports.
	maxGaps = 256
)

// gapFinder notes where a view's cursor stepped over many deleted keys, and met no row below the active memtable.
// Such a gap is then cleared in that memtable, which changes no row: what lies below is deleted or overwritten for good,
// and rows that have been put since lie above. Later cursors jump over it, and Pebble gets a range deletion, which
// compactions heed. No count of work changes, so replicas need not agree on gaps.
type gapFinder struct {
	lower []byte
	open  bool
	// steps counts deleted keys in memory, and jumps. began is the count of all steps at lower.
	steps, began int
	found        []span
}

// steps counts the keys that the cursor has passed, be they rows or deletions.
func (c *Cursor) steps() int { return c.gaps.steps + int(c.iter.Stats().InternalStats.PointCount) }

// beginGap does nothing in a batch, whose deletions may never be committed.
func (c *Cursor) beginGap(key []byte) {
	if f := &c.gaps; c.reader.own == nil {
		f.lower, f.open, f.began = append(f.lower[:0], key...), true, c.steps()
	}
}

// endGap ends a stretch at the next key below the active memtable, where it begins another, if it does.
func (c *Cursor) endGap() bool {
	f := &c.gaps
	if !f.open || c.reader.err != nil {
		return false
	}
	from, upper := c.least(1)
	if from == none {
		upper = c.bounds.upper
	}
	steps := c.steps()
	if steps-f.began >= gapSteps && bytes.Compare(f.lower, upper) < 0 && len(f.found) < maxGaps {
		f.found = append(f.found, span{bytes.Clone(f.lower), bytes.Clone(upper)})
	}
	f.lower, f.began = append(f.lower[:0], upper...), steps
	return true
}

// keepGaps does nothing for a scan that failed, which may have taken unread rows for a gap.
func (c *Cursor) keepGaps() {
	if r := c.reader; len(c.gaps.found) > 0 && r.db != nil && r.Err() == nil {
		r.rows.note(r.active, func() { r.active.hide(c.gaps.found...) })
	}
}
