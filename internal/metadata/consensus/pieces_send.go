package consensus

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"io"
	"math/rand/v2"
	"runtime"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/encoding/protowire"

	"github.com/tidewater-imaging/varve/internal/base/errs"
	"github.com/tidewater-imaging/varve/internal/base/transport"
	"github.com/tidewater-imaging/varve/internal/metadata/tables"
	"github.com/tidewater-imaging/varve/proto/consensuspb"
)

// A large snapshot goes in pieces, which are ranges of the rows, several at once. The receiver makes a table's file of each and keeps
// it, even through a restart. The leader keeps the rows frozen at one entry, and its log from there on. After a break it asks which
// pieces have arrived, and sends the rest.
const (
	kindCopy = transport.KindConsensus + 10
	// Rows that take over one part in piecedShare of the log's limit go in pieces, which take about half of that each.
	piecedShare = 4
	maxPieces   = 1 << 20
	// maxPiecesAtOnce go to one follower. The receiver takes about a core for each 50 MB a second.
	maxPiecesAtOnce = 12
	// A break loses the pieces that are under way, so beyond two those are at most one in lostShare of all.
	lostShare = 6
	// A piece is a series of chunks: length 4 | CRC 4 | keys and values, each after its length. An empty chunk is the last.
	pieceChunkBytes = 256 << 10
	// A copy is given up once no piece has arrived for breakTicks, which is three minutes.
	breakTicks = 360 * electionTicks
)

// outgoingCopy is a snapshot that is being sent in pieces.
type outgoingCopy struct {
	host *Host
	to   transport.Peer
	rows *tables.Frozen
	// step has no piece, and bounds has one key more than there are pieces.
	step   *consensuspb.CopyStep
	bounds [][]byte
	// arrived counts the pieces that this node has got through.
	arrived atomic.Int64
}

func (r *replica) isSentInPieces() bool {
	c := &r.host.config
	return c.AtLevelThree() && r.host.db.Bytes(r.group) >= c.MaxLogBytes/piecedShare
}

// sendPieces returns the index that the follower has reached.
func (r *replica) sendPieces(ctx context.Context, to ReplicaID, origin uint64) (uint64, error) {
	h := r.host
	if err := r.mayBeSource(); err != nil {
		return 0, err
	}
	rows, err := h.db.Freeze(ctx, r.group)
	if err != nil {
		return 0, err
	}
	defer rows.Close()
	view := rows.View()
	header, err := r.snapshotHeader(view, to, origin)
	tallied := loadTally(view, header.GetApplied().GetIndex())
	view.Close()
	if err != nil {
		return 0, err
	}
	lower, upper := machineKeys()
	cuts, err := h.db.Cuts(r.group, lower, h.config.MaxLogBytes/piecedShare/2, maxPieces-1)
	if err != nil {
		return 0, err
	}
	if h.db.Bytes(r.group) > h.config.MaxLogBytes {
		h.inbox.post(func() { r.snapshotIsLarge(to) })
	}
	c := &outgoingCopy{host: h, to: to.Peer(), rows: rows, bounds: slices.Concat([][]byte{lower}, cuts, [][]byte{upper})}
	c.step = &consensuspb.CopyStep{Header: header, Number: rand.Uint64(), Pieces: uint32(len(cuts) + 1)}
	installed, err := c.sendAcrossBreaks(ctx)
	if installed != nil && tallied != nil && tallied.known && sumFromWire(installed) != tallied.whole {
		// What was read is not what was written, so this replica may be as wrong as its copy. The next checkpoint must hash its rows.
		r.applying.Lock()
		r.loseTally()
		r.applying.Unlock()
	}
	return header.Applied.Index, err
}

func (c *outgoingCopy) sendAcrossBreaks(ctx context.Context) (installed *consensuspb.RowSum, err error) {
	tick, movedAt := c.host.config.Tick, time.Now()
	for pause := tick; ; pause = min(2*pause, maxBackoffTicks*tick) {
		arrived := c.arrived.Load()
		installed, err = c.sendRest(ctx)
		if c.arrived.Load() > arrived {
			movedAt, pause = time.Now(), tick
		}
		// Until a piece has arrived there is nothing to keep, and the slot may serve another follower.
		if err == nil || c.arrived.Load() == 0 || !mayPass(err) || time.Since(movedAt) > breakTicks*tick || !sleep(ctx, pause) {
			return installed, err
		}
		c.host.config.Log.Info("a snapshot was interrupted, and goes on", "group", c.step.Header.Group, "to", c.to, "error", err)
	}
}

// mayPass reports whether the same rows may yet get through.
func mayPass(err error) bool {
	return !errs.Is(err, errs.Invalid) && !errs.Is(err, errs.Full) && !errors.Is(err, tables.ErrDamaged)
}

func (c *outgoingCopy) sendRest(ctx context.Context) (installed *consensuspb.RowSum, err error) {
	progress, err := c.call(ctx, c.step, nil)
	if err != nil || progress.Needless {
		return nil, err
	}
	slices.Sort(progress.Arrived)
	senders, sending := errgroup.WithContext(ctx)
	senders.SetLimit(min(runtime.GOMAXPROCS(0), maxPiecesAtOnce, max(2, int(c.step.Pieces)/lostShare)))
	for piece := uint32(0); piece < c.step.Pieces && sending.Err() == nil; piece++ {
		if _, has := slices.BinarySearch(progress.Arrived, piece); !has {
			senders.Go(func() error { return c.sendPiece(sending, piece) })
		}
	}
	if err := senders.Wait(); err != nil {
		return nil, err
	}
	last := c.step.CloneVT()
	last.Install, last.Header.Starts = true, c.host.startsOf(last.Header.Applied)
	progress, err = c.call(ctx, last, nil)
	return progress.GetInstalled(), err
}

func (c *outgoingCopy) call(ctx context.Context, step *consensuspb.CopyStep, body io.Reader) (*consensuspb.CopyProgress, error) {
	response, err := c.host.config.Net.Stream(ctx, c.to, kindCopy, step, body)
	if err != nil {
		return nil, err
	}
	encoded, err := io.ReadAll(io.LimitReader(response, transport.MaxMessageBytes))
	if err = errors.Join(err, response.Close()); err != nil {
		return nil, err
	}
	progress := &consensuspb.CopyProgress{}
	return progress, progress.UnmarshalVT(encoded)
}

func (c *outgoingCopy) sendPiece(ctx context.Context, piece uint32) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	body, chunks := io.Pipe()
	read := make(chan error, 1)
	go func() {
		stall := time.AfterFunc(stallWait, cancel)
		defer stall.Stop()
		err := c.readPiece(ctx, piece, func(chunk []byte) error {
			stall.Reset(stallWait)
			_, err := chunks.Write(chunk)
			return err
		})
		chunks.CloseWithError(err)
		read <- err
	}()
	step := &consensuspb.CopyStep{Header: c.step.Header, Number: c.step.Number, Pieces: c.step.Pieces, Piece: &piece}
	_, err := c.call(ctx, step, body)
	cancel()
	_ = body.Close() // It cannot fail.
	if readErr := <-read; errors.Is(readErr, tables.ErrDamaged) {
		return readErr
	}
	if err == nil {
		c.arrived.Add(1)
	}
	return err
}

// readPiece gives each chunk to send, which may not keep it.
func (c *outgoingCopy) readPiece(ctx context.Context, piece uint32, send func(chunk []byte) error) error {
	chunk, began := make([]byte, chunkHeaderBytes, 2*pieceChunkBytes), time.Now()
	var sendErr error
	flush := func() error {
		binary.LittleEndian.PutUint32(chunk, uint32(len(chunk)-chunkHeaderBytes))
		binary.LittleEndian.PutUint32(chunk[4:], checksum(chunk[chunkHeaderBytes:]))
		sendErr = c.host.restFromCopying(ctx, time.Since(began))
		if sendErr == nil {
			sendErr = send(chunk)
		}
		chunk, began = chunk[:chunkHeaderBytes], time.Now()
		return sendErr
	}
	lower, upper := c.bounds[piece], c.bounds[piece+1]
	if bytes.Compare(lower, upper) < 0 {
		err := c.rows.Each(lower, upper, func(key, raw []byte) error {
			chunk = protowire.AppendBytes(protowire.AppendBytes(chunk, key), raw)
			if len(chunk) < pieceChunkBytes {
				return nil
			}
			return flush()
		})
		if err != nil && sendErr == nil {
			return tables.Blame(err)
		}
	}
	if sendErr == nil && len(chunk) > chunkHeaderBytes {
		_ = flush() // It sets sendErr.
	}
	if sendErr != nil {
		return sendErr
	}
	return flush()
}

// restFromCopying follows each chunk, at either end. While cores are short and the node has commits to serve, its copies together take
// one part in sendShare of them. With cores to spare they do not rest.
func (h *Host) restFromCopying(ctx context.Context, worked time.Duration) error {
	if !h.hasLatelyApplied() {
		return ctx.Err()
	}
	share := h.config.Net.Strain() * sendShare / float64(runtime.GOMAXPROCS(0))
	if share == 0 {
		return ctx.Err()
	}
	return h.sendPacer.book(ctx, time.Duration(float64(min(worked, longestFill))*share))
}

// lately notes when the host was last seen to have applied entries. It is for any goroutine.
type lately struct {
	entries atomic.Uint64
	at      atomic.Pointer[time.Time]
}

func (h *Host) hasLatelyApplied() bool {
	l, entries := &h.lately, h.applied.entries.Load()
	if l.entries.Swap(entries) != entries {
		l.at.Store(new(time.Now()))
	}
	at := l.at.Load()
	return at != nil && time.Since(*at) < heartbeatTicks*h.config.Tick
}
