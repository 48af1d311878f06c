package consensus

import (
	"context"

	"github.com/tidewater-imaging/varve/internal/base/background"
)

// Rotten reads a group's rows as a snapshot would, and reports whether that fails. If the context ends first, it goes by whether
// the tables are known to be damaged anywhere.
func (h *Host) Rotten(ctx context.Context, group uint64) bool {
	verdict := make(chan bool, 1)
	go func() {
		rows := h.db.View(group)
		defer rows.Close()
		cursor := rows.Scan([]byte{0}, []byte{0xff})
		defer cursor.Close()
		for slice := new(background.Slice); cursor.Valid() && ctx.Err() == nil; cursor.Next() {
			slice.GiveWay()
		}
		if ctx.Err() == nil {
			verdict <- rows.Err() != nil
		}
	}()
	select {
	case rotten := <-verdict:
		return rotten
	case <-ctx.Done():
		return h.Soundness().Damage != nil
	}
}
