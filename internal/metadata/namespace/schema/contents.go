package schema

import (
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"iter"
	"math"

	"github.com/tidewater-imaging/varve/proto/blockpb"
	pb "github.com/tidewater-imaging/varve/proto/namespacepb"
)

// FieldPackedContents is the number of Contents.packed in rows.proto.
const FieldPackedContents = 235

// ErrPackedContents is for a row that no build has written.
var ErrPackedContents = errors.New("a pack's list of blocks is malformed")

// PackedBlock is one of Contents.packed.
type PackedBlock struct {
	Hash       []byte
	Size       uint32
	Overwrites bool
}

// AppendPacked adds a pack's blocks in the form of Contents.packed, and reports whether that can hold them all.
func AppendPacked(to []byte, blocks []*blockpb.Block) (packed []byte, fit bool) {
	for _, b := range blocks {
		if len(b.Sha256) != sha256.Size || len(b.SliceHashes) > 0 {
			return to, false
		}
		number := uint64(b.Size) << 1
		if b.Overwrites {
			number++
		}
		to = binary.AppendUvarint(append(to, b.Sha256...), number)
	}
	return to, true
}

// PackedBlocks yields blocks whose hashes point into the list. It ends with false at one that is malformed.
func PackedBlocks(packed []byte) iter.Seq2[PackedBlock, bool] {
	return func(yield func(PackedBlock, bool) bool) {
		for rest := packed; len(rest) > 0; {
			number, n := binary.Uvarint(rest[min(len(rest), sha256.Size):])
			if n <= 0 || number>>1 == 0 || number>>1 > math.MaxUint32 {
				yield(PackedBlock{}, false)
				return
			}
			if !yield(PackedBlock{rest[:sha256.Size:sha256.Size], uint32(number >> 1), number&1 != 0}, true) {
				return
			}
			rest = rest[sha256.Size+n:]
		}
	}
}

// Unpack gives a row that has been read its Blocks, in whichever form it has them. They are made by a function of the caller's.
func Unpack(contents *pb.Contents, newBlock func() *blockpb.Block) error {
	packed := contents.Packed
	contents.Packed = nil
	for each, sound := range PackedBlocks(packed) {
		if !sound {
			return ErrPackedContents
		}
		b := newBlock()
		b.Sha256, b.Size, b.Overwrites = each.Hash, each.Size, each.Overwrites
		contents.Blocks = append(contents.Blocks, b)
	}
	return nil
}

// NewBlock is for a caller of Unpack that has no memory of its own for them.
func NewBlock() *blockpb.Block { return &blockpb.Block{} }
