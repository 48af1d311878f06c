package consensus

import (
	"context"

	"github.com/tidewater-imaging/varve/internal/metadata/tables"
)

// Freeze is View for work that lasts long, and may wait some seconds. The caller closes the rows, at the latest when Context ends.
func (h *Host) Freeze(ctx context.Context, group uint64) (*tables.Frozen, error) {
	r, err := h.running(group)
	if err == nil {
		err = r.barredError()
	}
	if err != nil {
		return nil, err
	}
	frozen, err := h.db.Freeze(ctx, group)
	if err != nil {
		return nil, err
	}
	// Rows are only erased or replaced after their replica has stopped, so asking again closes the race.
	if err := r.stopped(); err != nil {
		frozen.Close()
		return nil, err
	}
	return frozen, nil
}

// Context ends when the host stops.
func (h *Host) Context() context.Context { return h.ctx }

// IsShortOfRoom reports whether the disk has no more than its reserve.
func (h *Host) IsShortOfRoom() bool { return h.DiskFull() || h.config.SpareBytes() <= 0 }
