package store

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"net"
	"time"

	"github.com/tidewater-imaging/varve/internal/base/block"
	"github.com/tidewater-imaging/varve/internal/base/errs"
	"github.com/tidewater-imaging/varve/internal/base/poison"
	"github.com/tidewater-imaging/varve/internal/base/recycle"
	"github.com/tidewater-imaging/varve/internal/base/transport"
	"github.com/tidewater-imaging/varve/proto/storepb"
)

// maxStreamMessageBytes has room for the sums of the largest shard.
const maxStreamMessageBytes = 64 << 10

// edges take the parts of pieces that are read only to be checked.
var edges = poison.Pool{New: func() any { return new([pieceBytes]byte) }}

// Client puts shards into stores and gets them back. It computes the checksums and it checks them, so
// nothing in between has to be trusted. It is safe for concurrent use.
type Client struct {
	net   *transport.Net
	claim claim
	life  Life
}

// NewClient returns a client that reaches stores through net.
func NewClient(net *transport.Net) *Client { return &Client{net: net} }

// MakingRoom returns a client for shards that let larger ones be erased. A store that is full takes those into its reserve.
func (c *Client) MakingRoom() *Client { return &Client{c.net, asMakingRoom, c.life} }

// Repairing returns a client for shards that may use the room which stores keep for repair.
func (c *Client) Repairing() *Client { return &Client{c.net, asRepair, c.life} }

// For returns a client for shards of a life other than Young.
func (c *Client) For(life Life) *Client { return &Client{c.net, c.claim, life} }

// Start sends a shard and never blocks. done is called exactly once and must not block. It gets nil only after
// that incarnation has synced the shard: that is the receipt. A name that was sent before gets errs.Conflict,
// which says nothing of whether the first was kept.
//
// data is not read after done. Cancelling ctx makes done come soon, except that a small shard, whose data is
// copied before Start returns, may wait for its timeout.
func (c *Client) Start(ctx context.Context, to transport.Peer, name block.ShardName, data []byte,
	timeout time.Duration, done func(error),
) {
	c.StartSummed(ctx, to, Put{name, data}, nil, timeout, done)
}

// StartSummed is Start for a caller that may have a large shard's sums already, from ExtendSums.
func (c *Client) StartSummed(ctx context.Context, to transport.Peer, shard Put, sums []byte, timeout time.Duration, done func(error)) {
	switch data := shard.Data; {
	case ctx.Err() != nil:
		done(ctx.Err())
	case len(data) > block.MaxBytes:
		done(errTooLarge(len(data)))
	case len(data) > SmallBytes:
		go func() {
			ctx, cancel := context.WithTimeout(ctx, timeout)
			defer cancel()
			if sums == nil {
				sums = seedOf(shard.Name).sums(data)
			}
			put := &storepb.Put{Format: wireFormat, Name: encodeName(shard.Name), Size: uint32(len(data)), MakesRoom: c.claim == asMakingRoom, Repairs: c.claim == asRepair}
			done(c.putStream(ctx, to, put, sums, data))
		}()
	default:
		c.StartAll(to, []Put{shard}, timeout, done)
	}
}

// Put is a shard that is to be sent.
type Put struct {
	Name block.ShardName
	Data []byte
}

// StartAll is Start for shards of at most SmallBytes, which share one message and one sync. The receipt is for all of
// them, and an error says nothing of any. Their bytes are copied before it returns.
func (c *Client) StartAll(to transport.Peer, shards []Put, timeout time.Duration, done func(error)) {
	put := &putAll{storepb.Put{Format: wireFormat, Name: encodeName(shards[0].Name), MakesRoom: c.claim == asMakingRoom, Repairs: c.claim == asRepair, Life: uint32(c.life)}, shards}
	c.net.Go(to, transport.Calls, kindPut, put, timeout, func(response []byte, err error) {
		if err == nil {
			err = parseAnswer(response, &storepb.Receipt{})
		}
		done(err)
	})
}

func (c *Client) putStream(ctx context.Context, to transport.Peer, put *storepb.Put, sums, data []byte) error {
	stream, err := c.net.Stream(ctx, to, kindPutStream, put, &net.Buffers{sums, data})
	if err != nil {
		return err
	}
	err = readAnswer(stream, &storepb.Receipt{})
	closeStream(stream, err)
	return err
}

// Get fills `into` from an offset of a shard, checked against the checksums that its writer computed. `into` is
// not written after Get returns, and holds nothing of use after an error.
//
// errs.NotFound means that the store has no such shard, and errs.Damaged that it is corrupt or too short. Any
// other error says nothing about the shard.
func (c *Client) Get(ctx context.Context, from transport.Peer, name block.ShardName, offset int64, into []byte) error {
	get, err := newGet(name, offset, len(into))
	if err != nil {
		return err
	}
	if len(into) <= SmallBytes {
		response, err := c.net.Call(ctx, from, transport.Calls, kindGet, get)
		if err != nil {
			return err
		}
		return readPieces(bytes.NewReader(response), name, int(offset), into)
	}
	stream, err := c.net.Stream(ctx, from, kindGetStream, get, nil)
	if err != nil {
		return err
	}
	err = readPieces(stream, name, int(offset), into)
	closeStream(stream, err)
	return err
}

// GetBare is Get for a caller that knows the hash of a long range. It fetches no sums, and so checks nothing.
func (c *Client) GetBare(ctx context.Context, from transport.Peer, name block.ShardName, offset int64, into []byte) error {
	get, err := newGet(name, offset, len(into))
	if err != nil {
		return err
	}
	get.Bare = true
	stream, err := c.net.Stream(ctx, from, kindGetStream, get, nil)
	if err != nil {
		return err
	}
	_, err = io.ReadFull(stream, into)
	closeStream(stream, err)
	return err
}

// StartGet is Get for at most SmallBytes, and never blocks. done is called exactly once and must not block. Only the
// function that it is given writes to `into`, and returns what Get would, once. So a caller that has lost interest need not wait.
func (c *Client) StartGet(from transport.Peer, r Range, timeout time.Duration, done func(take func() error)) {
	get, err := newGet(r.Name, int64(r.Offset), len(r.Into))
	if err != nil {
		done(func() error { return err })
		return
	}
	get.Bare = r.Bare
	c.net.Go(from, transport.Calls, kindGet, get, timeout, func(response []byte, err error) {
		done(func() error {
			if err != nil {
				return err
			}
			defer recycle.Put(response)
			if r.Bare {
				return takeBare(response, r.Into)
			}
			return readPieces(bytes.NewReader(response), r.Name, r.Offset, r.Into)
		})
	})
}

func takeBare(response, into []byte) error {
	if copy(into, response); len(response) != len(into) {
		return fmt.Errorf("a store has sent %d bytes, and not %d", len(response), len(into))
	}
	return nil
}

func newGet(name block.ShardName, offset int64, length int) (*storepb.Get, error) {
	if offset < 0 || offset > block.MaxBytes-int64(length) {
		return nil, errs.New(errs.Invalid, "no shard has %d bytes at offset %d", length, offset)
	}
	return &storepb.Get{Format: wireFormat, Name: encodeName(name), Offset: uint32(offset), Length: uint32(length)}, nil
}

// readPieces reads the answer to a Get: the range straight into its place, and the rest of its first and last pieces beside it.
func readPieces(r io.Reader, name block.ShardName, offset int, into []byte) error {
	var pieces storepb.Pieces
	if err := readAnswer(r, &pieces); err != nil {
		return err
	}
	size := int(pieces.Size)
	if offset+len(into) > size {
		return errShort(name, size, offset+len(into))
	}
	if len(into) == 0 {
		return nil
	}
	start, end := cover(offset, len(into), size)
	before, after := offset-start, end-offset-len(into)
	edge, _ := edges.Get().(*[pieceBytes]byte)
	defer edges.Put(edge)
	c := newChecker(name, size, start, pieces.Sums)
	for _, part := range [...][]byte{edge[:before], into, edge[:after]} {
		for len(part) > 0 {
			chunk := part[:min(chunkBytes, len(part))]
			if _, err := io.ReadFull(r, chunk); err != nil {
				return fmt.Errorf("read shard %v: %w", name, err)
			}
			if !c.check(chunk) {
				return errs.New(errs.Damaged, "shard %v is corrupt before byte %d", name, c.at)
			}
			part = part[len(chunk):]
		}
	}
	return nil
}

func encodeName(name block.ShardName) []byte {
	return name.Append(make([]byte, 0, block.ShardNameBytes))
}

type answer interface {
	UnmarshalVT([]byte) error
	GetFormat() uint32
}

func parseAnswer(b []byte, a answer) error {
	if err := a.UnmarshalVT(b); err != nil || a.GetFormat() != wireFormat {
		return errors.New("a store's answer is malformed, or of an unknown format")
	}
	return nil
}

func readAnswer(r io.Reader, a answer) error {
	var length [lengthBytes]byte
	if _, err := io.ReadFull(r, length[:]); err != nil {
		return fmt.Errorf("read a store's answer: %w", err)
	}
	size := binary.LittleEndian.Uint32(length[:])
	if size > maxStreamMessageBytes {
		return fmt.Errorf("a store's answer has %d bytes, which is too many", size)
	}
	b := make([]byte, size)
	if _, err := io.ReadFull(r, b); err != nil {
		return fmt.Errorf("read a store's answer: %w", err)
	}
	return parseAnswer(b, a)
}

// closeStream reads a good stream's end, so that its connection can be used again. The outcome is known by now.
func closeStream(stream io.ReadCloser, outcome error) {
	if outcome == nil {
		_, _ = stream.Read(make([]byte, 1))
	}
	_ = stream.Close()
}
