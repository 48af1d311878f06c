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

// A download is cut at block boundaries into spans of at least spanBytes, and fetches parallelSpans at once.
const (
	spanBytes     = 32 << 20
	parallelSpans = 4
)

// download is the fetching of one file.
type download struct {
	client *Client
	file   Address
	stat   *Stat
	to     io.WriterAt
	// earlier reads what `to` held at the start. It is nil if that was nothing.
	earlier io.ReaderAt
}

// Download writes a whole file to w, several blocks at once and in little memory, and succeeds only if the
// client itself found each block's SHA-256 right. After a failure w may hold anything, and is good only for Resume.
func (c *Client) Download(ctx context.Context, file Address, w io.WriterAt) (Stat, error) {
	stat, err := c.Stat(ctx, file)
	if err == nil {
		err = c.Resume(ctx, file, stat, w, nil)
	}
	if err != nil {
		return Stat{}, err
	}
	return stat, nil
}

// Resume is Download of the file that a Stat found, and fetches only what w lacks. `earlier` reads what w holds, or is nil if it
// is empty. Nothing in it is trusted: it may be what a killed download left, of this file or another. It is not cut to size.
func (c *Client) Resume(ctx context.Context, file Address, stat Stat, w io.WriterAt, earlier io.ReaderAt) error {
	if err := checkBlocks(file, &stat); err != nil {
		return err
	}
	d := download{client: c, file: file, stat: &stat, to: w, earlier: earlier}
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(parallelSpans)
	var first int
	var start, end int64
	for i, b := range stat.Blocks {
		if end += b.Size; end-start < spanBytes && i < len(stat.Blocks)-1 {
			continue
		}
		blocks, offset := stat.Blocks[first:i+1], start
		group.Go(func() error { return d.span(ctx, blocks, offset) })
		first, start = i+1, end
	}
	if err := group.Wait(); err != nil {
		return errs.From(err, Invalid)
	}
	return nil
}

// span goes on from the first of its blocks that is not there. A span is written in order, so of that block there is at
// most a beginning, and then a hole, which reads as zeros. If that guess proves wrong, the block is fetched whole.
func (d *download) span(ctx context.Context, blocks []Block, offset int64) error {
	for ; d.earlier != nil && len(blocks) > 0; blocks, offset = blocks[1:], offset+blocks[0].Size {
		if ctx.Err() != nil {
			return errs.New(Unavailable, "stopped early: %v", context.Cause(ctx))
		}
		sum, filled := sha256.New(), &filledCounter{}
		if _, err := io.Copy(io.MultiWriter(sum, filled), io.NewSectionReader(d.earlier, offset, blocks[0].Size)); err != nil {
			return err
		}
		if hex.EncodeToString(sum.Sum(nil)) == blocks[0].SHA256 {
			continue
		}
		if filled.bytes == 0 || filled.bytes == blocks[0].Size {
			break
		}
		if err := d.fetch(ctx, blocks[:1], offset, filled.bytes); Code(err) == Damaged {
			break
		} else if err != nil {
			return err
		}
	}
	if len(blocks) == 0 {
		return nil
	}
	return d.fetch(ctx, blocks, offset, 0)
}

// fetch writes and checks blocks that lie in a row from offset, of which the first `kept` bytes are there already.
func (d *download) fetch(ctx context.Context, blocks []Block, offset, kept int64) error {
	part := ReadOptions{Offset: offset + kept, Length: -kept}
	for _, b := range blocks {
		part.Length += b.Size
	}
	r, err := d.client.openSame(ctx, d.file, d.stat, part)
	if err != nil {
		return err
	}
	defer r.Close()
	var content io.Reader = io.TeeReader(r, io.NewOffsetWriter(d.to, part.Offset))
	if kept > 0 {
		content = io.MultiReader(io.NewSectionReader(d.earlier, offset, kept), content)
	}
	sum, buffer := sha256.New(), make([]byte, min(part.Length+kept, chunkBytes))
	for _, b := range blocks {
		sum.Reset()
		if _, err := io.CopyBuffer(sum, io.LimitReader(content, b.Size), buffer); err != nil {
			return err
		}
		if hex.EncodeToString(sum.Sum(nil)) != b.SHA256 {
			return mismatch(d.file.Pin(d.stat.At), d.stat, b)
		}
	}
	return nil
}

// filledCounter counts what is written to it, up to the last byte that is not zero.
type filledCounter struct{ bytes, seen int64 }

func (f *filledCounter) Write(data []byte) (int, error) {
	if filled := len(bytes.TrimRight(data, "\x00")); filled > 0 {
		f.bytes = f.seen + int64(filled)
	}
	f.seen += int64(len(data))
	return len(data), nil
}
