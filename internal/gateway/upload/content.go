package upload

import (
	"encoding/hex"
	"io"

	"github.com/tidewater-imaging/varve/internal/base/block"
	"github.com/tidewater-imaging/varve/internal/base/errs"
	"github.com/tidewater-imaging/varve/proto/blockpb"
	"github.com/tidewater-imaging/varve/proto/varvepb"
)

// UnknownSize stands for the size of a publish that its sender does not know.
const UnknownSize = -1

// Content is the bytes of a file, less any blocks that the namespace is thought to have.
type Content interface {
	// Read returns io.EOF at the file's end, and before each block that is left out.
	io.Reader
	// Skipped, after io.EOF, returns that block, or nil at the end.
	Skipped() *blockpb.Block
}

// Borrower is Content that has a slow use of its own for its bytes, as S3's MD5 is. It may go on with that in a large block's
// buffer, while the block is being stored.
type Borrower interface {
	// Borrow says that what Read gives from now on stays as it is, until the channel of the next Return is closed.
	Borrow()
	Return() <-chan struct{}
}

// Whole is the Content of a file with no block left out.
type Whole struct{ io.Reader }

// Skipped is always nil.
func (Whole) Skipped() *blockpb.Block { return nil }

// ParseBlock reads a client's description of a block.
func ParseBlock(b *varvepb.Block) (*blockpb.Block, error) {
	hash, err := hex.DecodeString(b.GetSha256())
	if err != nil || len(hash) != len(block.Hash{}) || b.GetSize() == 0 || b.GetSize() > block.MaxBytes {
		return nil, errs.New(errs.Invalid, "a block has a SHA-256 in hexadecimal, and 1 to %d bytes", block.MaxBytes)
	}
	return &blockpb.Block{Sha256: hash, Size: uint32(b.Size)}, nil
}
