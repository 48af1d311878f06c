package schema

import "github.com/tidewater-imaging/varve/internal/metadata/tables"

// MaxPageWork bounds one query, by tables.Reader.Work.
const MaxPageWork = 150_000

// PageIsSpent says that a page should end, if it has got anywhere. On a slow disk, its work may take longer than anyone waits.
func PageIsSpent(rows *tables.Reader) bool { return rows.Work() > MaxPageWork || rows.Overdue() }

const MaxPieceChanges = 1000
