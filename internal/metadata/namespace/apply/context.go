// Package apply has what the parts of a namespace's state machine share while they apply one entry of its log: the header, the batch,
// the entry's index and time, and the budget that cuts large work into pieces.
//
// All of it comes from the entry and the rows. So a part that goes only by a Context does the same on every replica.
package apply

import (
	"github.com/tidewater-imaging/varve/internal/base/arena"
	"github.com/tidewater-imaging/varve/internal/metadata/tables"
	pb "github.com/tidewater-imaging/varve/proto/namespacepb"
)

// Context is what holds throughout one entry.
type Context struct {
	Header *pb.Header
	// Rows reads what Batch has written. A query that runs a commit's check has no Batch.
	Rows  *tables.Reader
	Batch *tables.Batch
	// Arena has the entry's messages. The next entry uses it again, so a message that is to outlast this one must be cloned.
	Arena *arena.Arena
	// Index is the entry's place in the log, and unixMs its leader's wall clock.
	Index    uint64
	UnixMs   int64
	LoggedBy DataFormat

	// PieceWork is how much one piece of large work may do. Each of the halvings makes that half as much.
	PieceWork, Halvings int
	// TouchedBlocks counts the blocks whose rows the entry will have to save at its end.
	TouchedBlocks *int
}

// LoggedBefore reports whether the entry must do without a rule that came with a format.
func (c *Context) LoggedBefore(format DataFormat) bool { return c.LoggedBy < format }
