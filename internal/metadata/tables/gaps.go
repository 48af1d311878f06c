package tables

import "bytes"

const (
	// A stretch that costs gapSteps to cross is worth clearing.
	gapSteps = 64
	// A jump costs about jumpSteps, so a stretch with many has their spans joined into one.
	jumpSteps = 4
	// maxGaps bounds what one cursor reports, and the cleared spans of a group that takes more.
	maxGaps = 256
)

// gapFinder notes where a view's cursor stepped over many of Pebble's keys, and met no row that Pebble has or is
// getting. Such a gap is then cleared, which changes no row: what Pebble has there is deleted or overwritten for good.
// Later cursors jump over it, and Pebble gets a range deletion, which compactions heed. No count of work changes, so
// replicas need not agree on gaps.
type gapFinder struct {
	lower []byte
	open  bool
	// steps counts jumps. began is the count of all steps at lower.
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

// endGap ends a stretch at the cursor's row, and begins another after it.
func (c *Cursor) endGap() {
	if c.cold == nil || !c.gaps.open || c.reader.err != nil {
		return
	}
	f, upper := &c.gaps, c.key
	if c.from == none {
		upper = c.bounds.upper
	}
	steps := c.steps()
	if steps-f.began >= gapSteps && bytes.Compare(f.lower, upper) < 0 && len(f.found) < maxGaps {
		f.found = append(f.found, span{bytes.Clone(f.lower), bytes.Clone(upper)})
	}
	f.lower, f.began = append(append(f.lower[:0], upper...), 0), steps
}

// keepGaps does nothing for a scan that failed, which may have taken unread rows for a gap, nor after a write-back, which
// may have given Pebble rows there.
func (c *Cursor) keepGaps() {
	r, g := c.reader, c.reader.rows
	if len(c.gaps.found) == 0 || r.db == nil || g.frozen || r.Err() != nil {
		return
	}
	g.mu.Lock()
	defer g.mu.Unlock()
	if g.rewrites == r.rewrites && len(g.cleared) < maxGaps {
		g.hide(c.gaps.found...)
	}
}
