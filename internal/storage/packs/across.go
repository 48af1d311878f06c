package packs

import (
	"context"

	"github.com/tidewater-imaging/varve/internal/base/block"
	"github.com/tidewater-imaging/varve/proto/blockpb"
)

// A slice lies on one data shard or two. If one of those is away, the slice takes as much again from each of the others, which
// a download then fetches once more for their own slices. With two of nine stores down that doubles the bytes. To read the whole
// block across its stripe fetches each byte once, but needs the memory for all of it (journal 421).

// BestReadAcross reports whether a block has a data shard that would be rebuilt, and enough others to do that promptly.
func (p *Packs) BestReadAcross(place *blockpb.Place) bool {
	if !block.Sliced(place) || place.Pack.Scheme.Data == 1 || checkPlace(place, 0, 0) != nil {
		return false
	}
	r, away := p.newReader(0, place.Pack), shardSet(0)
	for shard := range r.width {
		if r.prospect(shard) != sound {
			away |= only(shard)
		}
	}
	dataShards := only(r.data) - 1
	return away&dataShards != 0 && r.width-away.count() >= r.data
}

// ReadAcross fills into with all of such a block, and reports whether every slice has its hash. If not, the caller reads the
// slices with Read, which finds out why.
func (p *Packs) ReadAcross(ctx context.Context, namespace uint64, place *blockpb.Place, into []byte) bool {
	r := p.newReader(namespace, place.Pack)
	r.bare = true
	if len(into) != int(place.Block.Size) || r.read(ctx, int(place.Offset), into) != nil {
		return false
	}
	for offset := 0; offset < len(into); offset += block.SliceBytes {
		slice := into[offset:min(offset+block.SliceBytes, len(into))]
		hash, hashed := block.HashOfRange(place, offset, len(slice))
		if !hashed || block.HashSlice(slice) != hash {
			return false
		}
	}
	return true
}
