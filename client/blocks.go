package client

import (
	"bytes"
	"context"
	"crypto/sha256"
	"encoding/hex"
	"io"

	"golang.org/x/sync/errgroup"

	"github.com/tidewater-imaging/varve/internal/base/errs"
)

// parallelHashes bounds the files that are hashed at once, and the blocks of each.
const parallelHashes = 8

// WithBlocks tells a source the hashes of its blocks, so that PublishOptions.SkipKnown need not read it for them.
// Those of skipped blocks are taken on trust, and what is sent must match the others.
// If they are not cut at the namespace's block size, the whole file is uploaded.
func (s Source) WithBlocks(blocks []Block) Source { s.blocks = orEmpty(blocks); return s }

// Blocks reads a source, and returns the hashes and sizes that a namespace with this block size would
// give its blocks. The source must have a known size, and must not be a Stream.
func (s Source) Blocks(ctx context.Context, blockSize int64) ([]Block, error) {
	if s.once || s.size < 0 || blockSize <= 0 {
		return nil, invalid("only a source of known size that can be read again can be hashed, into blocks of a positive size")
	}
	like := make([]Block, (s.size+blockSize-1)/blockSize)
	for i := range like {
		like[i].Size = min(blockSize, s.size-int64(i)*blockSize)
	}
	return s.BlocksLike(ctx, like)
}

// BlocksLike is Blocks, cut where a file's are. One that came as an S3 multipart upload is also cut at the end of each part.
func (s Source) BlocksLike(ctx context.Context, like []Block) ([]Block, error) {
	r, err := s.reader()
	if err != nil {
		return nil, errs.From(err, Invalid)
	}
	defer r.Close()
	group, groupCtx := errgroup.WithContext(ctx)
	group.SetLimit(1)
	at, parallel := r.(io.ReaderAt)
	if parallel {
		group.SetLimit(parallelHashes)
	}
	blocks, end := make([]Block, len(like)), int64(0)
	for i := range blocks {
		offset := end
		blocks[i].Size, end = like[i].Size, end+like[i].Size
		group.Go(func() error {
			if parallel {
				return hashBlock(groupCtx, io.NewSectionReader(at, offset, blocks[i].Size), &blocks[i])
			}
			return hashBlock(groupCtx, r, &blocks[i])
		})
	}
	err = group.Wait()
	switch {
	case ctx.Err() != nil:
		return nil, errs.New(Unavailable, "stopped early: %v", context.Cause(ctx))
	case err == nil && parallel:
		err = checkEnded(io.NewSectionReader(at, end, 1))
	case err == nil:
		err = checkEnded(r)
	}
	if err != nil {
		return nil, errs.From(err, Invalid)
	}
	return blocks, nil
}

func hashBlock(ctx context.Context, r io.Reader, b *Block) error {
	if err := ctx.Err(); err != nil {
		return err
	}
	hash := sha256.New()
	n, err := io.CopyBuffer(hash, io.LimitReader(r, b.Size), make([]byte, min(b.Size, chunkBytes)))
	if err == nil && n < b.Size {
		err = errSizeChanged()
	}
	b.SHA256 = hex.EncodeToString(hash.Sum(nil))
	return err
}

// checkEnded finds a source that has grown.
func checkEnded(r io.Reader) error {
	n, err := fill(r, make([]byte, 1))
	if n > 0 {
		return errSizeChanged()
	}
	return err
}

// inMemory, unlike io.NopCloser, can still seek.
type inMemory struct{ *bytes.Reader }

func (inMemory) Close() error { return nil }

func (s Source) reader() (io.ReadCloser, error) {
	if s.open == nil {
		return inMemory{bytes.NewReader(s.data)}, nil
	}
	return s.open()
}
