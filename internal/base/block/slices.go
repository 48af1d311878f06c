package block

import (
	"github.com/zeebo/xxh3"

	"github.com/tidewater-imaging/varve/proto/blockpb"
)

// A large block is read in slices, each of which has a hash of its own in the block's row. So a reader need not hold
// the whole block, nor wait for its SHA-256, to know that the bytes are those which that SHA-256 was made from.
// The size and the hash, XXH3 with 128 bits, are part of the stored format: a test pins them.
const (
	SliceBytes     = 2 << 20
	sliceHashBytes = 16
)

// SliceHash vouches for a slice.
type SliceHash = [sliceHashBytes]byte

// HashSlice hashes one slice.
func HashSlice(data []byte) SliceHash { return xxh3.Hash128(data).Bytes() }

// Sliced reports whether a block can be read in slices.
func Sliced(place *blockpb.Place) bool {
	slices := (int(place.GetBlock().GetSize()) + SliceBytes - 1) / SliceBytes
	return slices > 1 && len(place.SliceHashes) == slices*sliceHashBytes &&
		ValidScheme(place.Pack.GetScheme()) && place.Pack.Size >= place.Block.Size
}

// HashOfRange returns the hash that a range of a block must have, if it is exactly one slice.
func HashOfRange(place *blockpb.Place, offset, length int) (hash SliceHash, ok bool) {
	if !Sliced(place) || offset%SliceBytes != 0 || length == 0 || length != min(SliceBytes, int(place.Block.Size)-offset) {
		return hash, false
	}
	return SliceHash(place.SliceHashes[offset/SliceBytes*sliceHashBytes:]), true
}
