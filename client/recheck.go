package client

import (
	"context"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"hash"
	"io"
	"slices"

	"golang.org/x/sync/errgroup"
)

// Rechecked marks an Opener of known size whose bytes another program may change, as a local file's. All of it is hashed,
// and then all of it is read again, be it sent or skipped. If the readings agree, the source held just those bytes
// between them. If not, the publish is Invalid.
func (s Source) Rechecked() Source { s.rechecked = true; return s }

func errChanged() error { return errors.New("it changed while it was being read") }

func (s *Source) awaitsFirstReading() bool { return s.rechecked && s.blocks == nil && s.size > 0 }

// hashUnread gives its blocks to each rechecked source that nothing has hashed so far.
func (c *Client) hashUnread(ctx context.Context, to Address, changes []Change) error {
	if !slices.ContainsFunc(changes, func(change Change) bool { return change.source.awaitsFirstReading() }) {
		return nil
	}
	defer c.Transaction(to.Namespace, to.Ref).KeepAlive(ctx)()
	hashed, err := hashSources(ctx, changes, maxBlockBytes, (*Source).awaitsFirstReading)
	noteBlocks(changes, hashed)
	return err
}

// noteBlocks keeps the hashes of a first reading, which whatever is sent must then have.
func noteBlocks(changes []Change, hashed [][]Block) {
	for i, blocks := range hashed {
		if blocks != nil {
			changes[i].source.blocks = slices.Clone(blocks)
		}
	}
}

// recheckSkipped is the second reading of what the upload will pass over.
func recheckSkipped(ctx context.Context, changes []Change, known skips) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(parallelHashes)
	for i := range known {
		if source := changes[i].source; source.rechecked {
			group.Go(func() error {
				again, err := source.BlocksLike(ctx, source.blocks)
				if err == nil && !slices.EqualFunc(again, source.blocks, func(a, b Block) bool { return a.SHA256 == b.SHA256 }) {
					err = errChanged()
				}
				if err != nil {
					return sourceError(changes[i].path, err)
				}
				return nil
			})
		}
	}
	return group.Wait()
}

// heldReader fails at the end of the first block that lacks its hash. Beyond the last block it checks nothing.
type heldReader struct {
	from   io.Reader
	blocks []Block
	// sum has taken `read` bytes of the first block.
	sum  hash.Hash
	read int64
}

func heldTo(blocks []Block, r io.Reader) io.Reader {
	if len(blocks) == 0 {
		return r
	}
	return &heldReader{from: r, blocks: blocks, sum: sha256.New()}
}

func (h *heldReader) Read(p []byte) (int, error) {
	if len(h.blocks) == 0 {
		return h.from.Read(p)
	}
	block := h.blocks[0]
	n, err := h.from.Read(p[:max(0, min(int64(len(p)), block.Size-h.read))])
	h.sum.Write(p[:n])
	if h.read += int64(n); h.read < block.Size {
		return n, err
	}
	if hex.EncodeToString(h.sum.Sum(nil)) != block.SHA256 {
		return 0, errChanged()
	}
	h.sum.Reset()
	h.blocks, h.read = h.blocks[1:], 0
	return n, err
}
