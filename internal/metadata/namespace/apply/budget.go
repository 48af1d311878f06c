package apply

// workPerBlock is what it costs to save the row of a block.
const workPerBlock = 4

// Budget is the work that is left for one piece. A row is never split, so a piece may overrun by one.
//
// Work is counted in rows, by tables.Reader.Work, and never in time. So a piece ends at the same row on every replica.
type Budget struct {
	context *Context
	until   int
}

// Budget begins a piece.
func (c *Context) Budget() Budget {
	return Budget{context: c, until: c.WorkDone() + max(1, c.PieceWork>>c.Halvings)}
}

// WorkDone is what has been done so far, with what it will cost to save the blocks' rows.
func (c *Context) WorkDone() int { return c.Rows.Work() + workPerBlock**c.TouchedBlocks }

// Extend allows so many more pieces of the full size.
func (b *Budget) Extend(pieces int) { b.until += pieces * b.context.PieceWork }

// Spent reports whether the piece must end.
func (b Budget) Spent() bool { return b.context.WorkDone() >= b.until }
