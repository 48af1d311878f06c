package upload

import (
	"crypto/sha256"
	"slices"

	"github.com/tidewater-imaging/varve/internal/base/block"
	"github.com/tidewater-imaging/varve/proto/blockpb"
)

// Most uploads have no more than usualBlocks. What describes those lies in the upload itself, and so needs no allocation.
const usualBlocks = 4

// fewBlocks is that room.
type fewBlocks struct {
	blocks           [usualBlocks]blockpb.Block
	hashes           [usualBlocks]block.Hash
	files, gathered  [usualBlocks]*blockpb.Block
	described, begun int
}

// describe is block.Describe.
func (f *fewBlocks) describe(data []byte) *blockpb.Block {
	if f.described == usualBlocks {
		return block.Describe(data)
	}
	b, hash := &f.blocks[f.described], &f.hashes[f.described]
	*hash, b.Sha256, b.Size = sha256.Sum256(data), hash[:], uint32(len(data))
	f.described++
	return b
}

// addToFile appends to the blocks of one file.
func (f *fewBlocks) addToFile(blocks []*blockpb.Block, b *blockpb.Block) []*blockpb.Block {
	if blocks == nil && f.begun < usualBlocks {
		blocks = f.files[f.begun:][:0:1]
		f.begun++
	}
	return append(blocks, b)
}

// hashes is a set that needs no map while it is small.
type hashes struct {
	first [usualBlocks]block.Hash
	count int
	rest  map[block.Hash]bool
}

// add reports whether the hash is new.
func (h *hashes) add(hash block.Hash) bool {
	switch {
	case slices.Contains(h.first[:h.count], hash) || h.rest[hash]:
		return false
	case h.count < usualBlocks:
		h.first[h.count] = hash
		h.count++
	case h.rest == nil:
		h.rest = map[block.Hash]bool{hash: true}
	default:
		h.rest[hash] = true
	}
	return true
}
