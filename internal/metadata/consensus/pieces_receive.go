package consensus

import (
	"context"
	"errors"
	"io"
	"sync"
	"time"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/tidewater-imaging/varve/internal/base/errs"
	"github.com/tidewater-imaging/varve/internal/base/transport"
	"github.com/tidewater-imaging/varve/internal/metadata/tables"
	"github.com/tidewater-imaging/varve/proto/consensuspb"
)

// maxArrivingPieces are written at once. Others wait for their turn.
const maxArrivingPieces = 2 * maxPiecesAtOnce

// arrivals knows which of the copies on the disk a leader may still go on with. All else about them is on the disk.
type arrivals struct {
	slots chan struct{}

	mu sync.Mutex
	// heardAt is when a step of each last began or ended, or when it was found on the disk.
	heardAt map[tables.Copy]time.Time
}

func (a *arrivals) hear(c tables.Copy) {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.heardAt[c] = time.Now()
}

// silentFor begins to count at the first call for a copy that is not known.
func (a *arrivals) silentFor(c tables.Copy) time.Duration {
	a.mu.Lock()
	defer a.mu.Unlock()
	if _, known := a.heardAt[c]; !known {
		a.heardAt[c] = time.Now()
	}
	return time.Since(a.heardAt[c])
}

func (a *arrivals) forget(c tables.Copy) {
	a.mu.Lock()
	defer a.mu.Unlock()
	delete(a.heardAt, c)
}

func (a *arrivals) any() bool {
	a.mu.Lock()
	defer a.mu.Unlock()
	return len(a.heardAt) > 0
}

// dropCopies removes the pieces of some. What fails is tried again by tidyCopiesLoop.
func (h *Host) dropCopies(doomed func(tables.Copy) bool) {
	copies, _ := h.db.Copies()
	for _, c := range copies {
		if doomed(c) && h.db.DropCopy(c) == nil {
			h.arrivals.forget(c)
		}
	}
}

// tidyCopiesLoop drops the copies that their leaders have given up, and all of them on a full disk.
func (h *Host) tidyCopiesLoop() {
	isStale := func(c tables.Copy) bool { return h.arrivals.silentFor(c) > 2*breakTicks*h.config.Tick || h.DiskFull() }
	h.dropCopies(isStale)
	for sleep(h.ctx, maxBackoffTicks*h.config.Tick) {
		if h.arrivals.any() {
			h.dropCopies(isStale)
		}
	}
}

func (h *Host) receiveCopyStep(ctx context.Context, from transport.Peer, encoded []byte, body io.Reader, w io.Writer) error {
	step := &consensuspb.CopyStep{}
	if step.UnmarshalVT(encoded) != nil || step.Pieces > maxPieces || step.GetPiece() >= step.Pieces {
		return errs.New(errs.Invalid, "the step of a snapshot is not understood")
	}
	needed, err := h.admitSnapshot(from, step.Header)
	if err != nil {
		return err
	}
	progress, c := &consensuspb.CopyProgress{}, tables.Copy{Group: step.Header.Group, Number: step.Number}
	switch {
	case !needed:
		progress.Needless = true
		h.dropCopies(func(other tables.Copy) bool { return other == c })
	case step.Piece != nil:
		err = h.receivePiece(ctx, c, int(step.GetPiece()), body)
	case step.Install:
		progress.Installed, err = h.installPieces(ctx, c, step)
	default:
		progress.Arrived, err = h.resumeCopy(c)
	}
	if errs.NoRoom(err) {
		h.dropCopies(func(other tables.Copy) bool { return other == c })
		return errs.From(err, errs.Full)
	}
	if err != nil {
		return errs.From(err, errs.Unavailable)
	}
	answer, err := progress.MarshalVT()
	if err == nil {
		_, err = w.Write(answer)
	}
	return err
}

// resumeCopy returns the pieces that have arrived. An earlier copy of the group is of no more use.
func (h *Host) resumeCopy(c tables.Copy) (arrived []uint32, err error) {
	h.dropCopies(func(other tables.Copy) bool { return other.Group == c.Group && other != c })
	pieces, err := h.db.Pieces(c)
	for number := range pieces {
		arrived = append(arrived, uint32(number))
	}
	return arrived, err
}

func (h *Host) receivePiece(ctx context.Context, c tables.Copy, number int, body io.Reader) error {
	select {
	case h.arrivals.slots <- struct{}{}:
		defer func() { <-h.arrivals.slots }()
	case <-ctx.Done():
		return ctx.Err()
	}
	piece := h.db.Piece(c, number)
	defer piece.Close()
	for in := (&importer{body: body}); ; {
		chunk, err := in.readChunk()
		if err != nil {
			return err
		}
		if len(chunk) == 0 {
			break
		}
		began := time.Now()
		if err := putPairs(piece, chunk); err != nil {
			return err
		}
		if err := errors.Join(h.stopped(), h.restFromCopying(ctx, time.Since(began))); err != nil {
			return err
		}
	}
	h.arrivals.hear(c)
	return piece.Keep()
}

func putPairs(piece *tables.Piece, chunk []byte) error {
	for len(chunk) > 0 {
		key, keyBytes := protowire.ConsumeBytes(chunk)
		raw, rawBytes := protowire.ConsumeBytes(chunk[max(keyBytes, 0):])
		if keyBytes < 0 || rawBytes < 0 {
			return errs.New(errs.Damaged, "a chunk of the snapshot is malformed")
		}
		if err := piece.PutRaw(key, raw); err != nil {
			return err
		}
		chunk = chunk[keyBytes+rawBytes:]
	}
	return nil
}

// installPieces returns the sum of the rows, which the new replica has for its tally.
func (h *Host) installPieces(ctx context.Context, c tables.Copy, step *consensuspb.CopyStep) (*consensuspb.RowSum, error) {
	pieces, err := h.db.Pieces(c)
	if err != nil {
		return nil, err
	}
	var whole tables.Sum
	for number := range int(step.Pieces) {
		sum, arrived := pieces[number]
		if !arrived || len(pieces) != int(step.Pieces) {
			return nil, errs.New(errs.Unavailable, "%d of the snapshot's %d pieces have arrived", len(pieces), step.Pieces)
		}
		whole = whole.Plus(sum)
	}
	defer h.dropCopies(func(other tables.Copy) bool { return other == c })
	rows := h.db.Import(c.Group)
	defer rows.Close()
	err = putOwnRows(rows, step.Header)
	if err == nil {
		err = rows.Put([]byte(tallyKey), &consensuspb.Tally{Index: step.Header.Applied.Index, Whole: sumToWire(whole)})
	}
	if err == nil {
		err = rows.Take(c, pieces)
	}
	if err != nil {
		return nil, err
	}
	h.saveStarts()
	h.config.Log.Info("a snapshot has arrived", "group", c.Group, "index", step.Header.Applied.Index, "pieces", len(pieces))
	return sumToWire(whole), h.install(ctx, step.Header, rows)
}
