package packs

import (
	"context"

	"github.com/zeebo/xxh3"

	"github.com/tidewater-imaging/varve/internal/base/block"
	"github.com/tidewater-imaging/varve/proto/blockpb"
)

// Copy returns some of a pack's shards as they lie on their stores, or nil unless each matches the hash in its row (rule 6).
// That reads a sixth of what Rebuild does, which is the way on from any failure.
func (p *Packs) Copy(ctx context.Context, namespace uint64, pack *blockpb.Pack, places []uint32) (shards [][]byte) {
	if checkLayout(pack) != nil {
		return nil
	}
	r, shardBytes := p.newReader(namespace, pack), block.ShardBytes(pack.Scheme, int(pack.Size))
	ctx, cancel := context.WithTimeout(ctx, timeoutFor(shardBytes*len(places)))
	defer cancel()
	for _, place := range places {
		if r.prospect(int(place)) != sound {
			return nil
		}
		old, data := pack.Shards[place], make([]byte, shardBytes)
		if p.stores.Get(ctx, holder(old), block.NameOf(namespace, pack, old), 0, data) != nil || xxh3.Hash(data) != old.Hash {
			return nil
		}
		shards = append(shards, data)
	}
	return shards
}
