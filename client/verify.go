package client

import (
	"context"
	"crypto/sha256"
	"encoding/hex"
	"io"

	"github.com/tidewater-imaging/varve/internal/base/errs"
	"github.com/tidewater-imaging/varve/proto/varvepb"
)

// maxBlockBytes is the format's limit, and so the most that a VerifiedReader holds.
const maxBlockBytes = 64 << 20

// VerifiedReader streams a file, and hands over no byte before the client itself has checked the SHA-256 of
// its block. It holds one block in memory.
type VerifiedReader struct {
	Stat

	address Address
	reader  *Reader
	// next is the index of the first block that has not been read, and checked is what is left of the one before.
	next            int
	buffer, checked []byte
	err             error
}

// OpenVerified starts to read a whole file.
func (c *Client) OpenVerified(ctx context.Context, file Address) (*VerifiedReader, error) {
	stat, err := c.statBlocks(ctx, file)
	if err != nil {
		return nil, err
	}
	r, err := c.openSame(ctx, file, &stat, ReadOptions{Length: stat.Size})
	if err != nil {
		return nil, err
	}
	return &VerifiedReader{Stat: stat, address: file.Pin(stat.At), reader: r}, nil
}

// openSame reads the very contents that a Stat of the address found. In a transaction they may have been
// replaced since, which must not pass for damage. If their version has expired, the newest may still have them.
func (c *Client) openSame(ctx context.Context, file Address, stat *Stat, options ReadOptions) (*Reader, error) {
	options.IfMatch = stat.ETag
	r, err := c.Open(ctx, file.Pin(stat.At), options)
	if file.Ref == "" && Code(err) == NotFound {
		r, err = c.Open(ctx, file, options)
	}
	if err != nil {
		return nil, overtaken(file, err)
	}
	r.newest = file.Ref == ""
	return r, nil
}

// Read fails with Damaged at a block that does not match its hash.
func (v *VerifiedReader) Read(p []byte) (int, error) {
	for len(v.checked) == 0 {
		if v.err != nil {
			return 0, v.err
		}
		v.err = v.readBlock()
	}
	n := copy(p, v.checked)
	v.checked = v.checked[n:]
	return n, nil
}

func (v *VerifiedReader) readBlock() error {
	if v.next == len(v.Blocks) {
		return io.EOF
	}
	b := v.Blocks[v.next]
	if int64(len(v.buffer)) < b.Size {
		v.buffer = make([]byte, b.Size)
	}
	n, err := fill(v.reader, v.buffer[:b.Size])
	if err != nil {
		return err
	}
	if sum := sha256.Sum256(v.buffer[:n]); hex.EncodeToString(sum[:]) != b.SHA256 {
		return mismatch(v.address, &v.Stat, b)
	}
	v.checked = v.buffer[:n]
	v.next++
	return nil
}

// Close releases the connection.
func (v *VerifiedReader) Close() error { return v.reader.Close() }

// statBlocks is Stat, with a check that the blocks make up the file.
func (c *Client) statBlocks(ctx context.Context, file Address) (Stat, error) {
	stat, err := c.Stat(ctx, file)
	if err != nil {
		return Stat{}, err
	}
	return stat, checkBlocks(file, &stat)
}

func checkBlocks(file Address, stat *Stat) error {
	var total int64
	for _, b := range stat.Blocks {
		if b.Size <= 0 || b.Size > maxBlockBytes {
			return errs.New(Damaged, "%s has an impossible block of %d bytes", file, b.Size)
		}
		total += b.Size
	}
	if total != stat.Size {
		return errs.New(Damaged, "%s has %d bytes, but its blocks hold %d", file, stat.Size, total)
	}
	return nil
}

func mismatch(file Address, stat *Stat, b Block) error {
	e := errs.New(Damaged, "the bytes that arrived for %s do not match the hash of its block %.16s", file, b.SHA256)
	e.Paths = []*varvepb.PathVersion{{Path: file.Path, Version: stat.Version}}
	return e
}
