package client

import (
	"cmp"
	"context"
	"errors"
	"io"
	"math"
	"slices"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"github.com/tidewater-imaging/varve/internal/base/errs"
	"github.com/tidewater-imaging/varve/proto/varvepb"
)

const (
	// minHashedBytes is the smallest file that is read a second time in the hope of not sending it.
	minHashedBytes = 64 << 10
	maxFindBlocks  = 500
	parallelFinds  = 4
	// The stores read the blocks that they are asked about, and those that they have no time for count as missing.
	maxFindBytes = 256 << 20
)

// skips holds, by the index of its change, the blocks of each file that need not be sent whole.
// A block that must be sent has no hash.
type skips map[int][]Block

func (s skips) bytes() (total int64) {
	for _, blocks := range s {
		for _, b := range blocks {
			if isKnown(b) {
				total += b.Size
			}
		}
	}
	return total
}

func isKnown(b Block) bool { return b.SHA256 != "" }

func (s *Source) worthSkipping() bool {
	return s.size >= minHashedBytes || s.size > 0 && s.blocks != nil
}

// findKnown asks which of the files' blocks the namespace has. That is a hint, which the commit checks (rule 4).
// Each change that it hashes gets its blocks.
func (c *Client) findKnown(ctx context.Context, to Address, changes []Change, protection string) (skips, error) {
	if !slices.ContainsFunc(changes, func(change Change) bool { return change.source.worthSkipping() }) {
		return nil, nil
	}
	ns, err := c.GetNamespace(ctx, to.Namespace)
	if err != nil || ns.Limited {
		return nil, err
	}
	if to.InTransaction() {
		// Hashing may take longer than the transaction may idle, and the gateway cannot see that it is in use.
		defer c.Transaction(to.Namespace, to.Ref).KeepAlive(ctx)()
	}
	hashed, err := hashSources(ctx, changes, int64(ns.Settings.BlockSize), (*Source).worthSkipping)
	if err != nil {
		return nil, err
	}
	noteBlocks(changes, hashed)
	var all []*Block
	for _, blocks := range hashed {
		for i := range blocks {
			all = append(all, &blocks[i])
		}
	}
	if err := c.keepAllFound(ctx, to.Namespace, protection, all); err != nil {
		return nil, err
	}
	known := skips{}
	for i, blocks := range hashed {
		if slices.ContainsFunc(blocks, isKnown) {
			known[i] = blocks
		}
	}
	return known, recheckSkipped(ctx, changes, known)
}

// askKey follows a publish that found no room for its bytes, which a first run may have taken. It names all the blocks and sends none,
// on a condition that cannot hold. The log looks at the key before that.
func (c *Client) askKey(ctx context.Context, to Address, changes []Change, options PublishOptions) Outcome {
	fileBytes, _, once := measure(changes)
	if once || fileBytes < 0 {
		return Outcome{}
	}
	ns, err := c.GetNamespace(ctx, to.Namespace)
	if err != nil {
		return Outcome{}
	}
	hashed, err := hashSources(ctx, changes, int64(ns.Settings.BlockSize), func(s *Source) bool { return s.size > 0 })
	if err != nil {
		return Outcome{}
	}
	known := skips{}
	for i, blocks := range hashed {
		if len(blocks) > 0 {
			known[i] = blocks
		}
	}
	options.IfHead, options.Progress = new(uint64(math.MaxUint64)), nil
	u := &upload{client: c, to: to, changes: changes, options: options, fileBytes: fileBytes, known: known, keyAhead: true}
	outcome, _ := u.run(ctx) // Then the first refusal stands.
	return outcome
}

// hashSources returns each change's blocks, or none where skipping is not worth it.
func hashSources(ctx context.Context, changes []Change, blockSize int64, worth func(*Source) bool) ([][]Block, error) {
	hashed := make([][]Block, len(changes))
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(parallelHashes)
	for i := range changes {
		switch source := &changes[i].source; {
		case !worth(source):
		case source.blocks == nil:
			group.Go(func() (err error) {
				if hashed[i], err = source.Blocks(ctx, blockSize); err != nil {
					return sourceError(changes[i].path, err)
				}
				return nil
			})
		case isCut(source.blocks, source.size, blockSize):
			hashed[i] = slices.Clone(source.blocks)
		}
	}
	return hashed, group.Wait()
}

// isCut reports whether the blocks are those of a file of that size, in a namespace with that block size.
func isCut(blocks []Block, size, blockSize int64) bool {
	for _, b := range blocks {
		if size == 0 || b.Size != min(size, blockSize) {
			return false
		}
		size -= b.Size
	}
	return size == 0
}

// keepAllFound asks several questions at once, as long as the stores have no more to read for them than for one.
func (c *Client) keepAllFound(ctx context.Context, namespace, protection string, blocks []*Block) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(parallelFinds)
	reading := semaphore.NewWeighted(maxFindBytes)
	for len(blocks) > 0 {
		n, bytes := 1, blocks[0].Size
		for ; n < min(len(blocks), maxFindBlocks) && bytes+blocks[n].Size <= maxFindBytes; n++ {
			bytes += blocks[n].Size
		}
		asked, weight := blocks[:n], min(bytes, maxFindBytes)
		if blocks = blocks[n:]; reading.Acquire(ctx, weight) != nil {
			return cmp.Or(group.Wait(), error(errs.New(Unavailable, "stopped early: %v", context.Cause(ctx))))
		}
		group.Go(func() error {
			defer reading.Release(weight)
			return c.keepFound(ctx, namespace, protection, asked)
		})
	}
	return group.Wait()
}

// keepFound takes the hash from each block that the namespace lacks.
func (c *Client) keepFound(ctx context.Context, namespace, protection string, blocks []*Block) error {
	in := &varvepb.FindBlocksRequest{Namespace: namespace, Protection: protection}
	for _, b := range blocks {
		in.Blocks = append(in.Blocks, &varvepb.Block{Sha256: b.SHA256, Size: uint64(b.Size)})
	}
	var out varvepb.FindBlocksResponse
	if err := c.query(ctx, c.near(namespace), "FindBlocks", in, &out); err != nil {
		return err
	}
	for i, b := range blocks {
		if i >= len(out.Found) || !out.Found[i] {
			b.SHA256 = ""
		}
	}
	return nil
}

// writeSparse writes a file of which some blocks are known. If all are, its source is not even opened.
func (b *uploadBody) writeSparse(change *Change, blocks []Block) error {
	var r io.ReadCloser
	if slices.ContainsFunc(blocks, func(block Block) bool { return !isKnown(block) }) {
		defer b.away(func() {
			if r != nil {
				_ = r.Close()
			}
		})
		err := b.useSource(change, func() error {
			opened, err := change.source.reader()
			if err == nil {
				r = opened
			}
			return err
		})
		if err != nil {
			return err
		}
	}
	var crc uint32
	for i, block := range blocks {
		var err error
		if isKnown(block) {
			err = b.skipBlock(change, r, block)
		} else {
			err = b.sendBlock(change, heldTo(change.source.blocks[i:i+1], r), block.Size, &crc)
		}
		if err != nil {
			return err
		}
	}
	if r != nil {
		if err := b.useSource(change, func() error { return checkEnded(r) }); err != nil {
			return err
		}
	}
	return b.write(appendEndPart(b.out.AvailableBuffer(), crc))
}

// useSource runs something that waits for a change's source.
func (b *uploadBody) useSource(change *Change, use func() error) error {
	var err error
	if !b.away(func() { err = use() }) {
		return io.ErrClosedPipe
	}
	if err != nil {
		return b.failSource(change, err)
	}
	return nil
}

func (b *uploadBody) skipBlock(change *Change, r io.Reader, block Block) error {
	if err := b.write(appendKnownPart(b.out.AvailableBuffer(), block)); err != nil || r == nil {
		return err
	}
	if seeker, ok := r.(io.Seeker); ok {
		return b.useSource(change, func() error { _, err := seeker.Seek(block.Size, io.SeekCurrent); return err })
	}
	// Reading past many blocks takes time, in which the gateway must hear something.
	if err := b.out.Flush(); err != nil {
		return err
	}
	return b.useSource(change, func() error {
		_, err := io.CopyN(io.Discard, r, block.Size)
		if errors.Is(err, io.EOF) {
			return errSizeChanged()
		}
		return err
	})
}

func (b *uploadBody) sendBlock(change *Change, r io.Reader, size int64, crc *uint32) error {
	err := b.write(appendDataPart(b.out.AvailableBuffer(), size))
	for ; size > 0 && err == nil; size -= chunkBytes {
		chunk := b.chunk[:min(size, chunkBytes)]
		err = b.useSource(change, func() error {
			n, err := fill(r, chunk)
			if err == nil && n < len(chunk) {
				return errSizeChanged()
			}
			return err
		})
		if err == nil {
			err = b.writeData(chunk, crc)
		}
	}
	return err
}
