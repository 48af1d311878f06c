package repair

import (
	"context"
	"slices"
	"time"

	"github.com/tidewater-imaging/varve/internal/base/block"
	"github.com/tidewater-imaging/varve/internal/metadata/cluster"
	"github.com/tidewater-imaging/varve/proto/blockpb"
	pb "github.com/tidewater-imaging/varve/proto/namespacepb"
)

// salvageTimeout bounds the reading of lost packs, block by block, from stores that may be silent.
const salvageTimeout = time.Minute

// salvage saves the blocks that can still be read of packs that cannot.
func (c Config) salvage(ctx context.Context, group uint64, lost []*pb.Need) error {
	ns := c.namespace(group)
	if ns == nil {
		return nil
	}
	var places []*blockpb.Place
	for _, need := range lost {
		places = append(places, withinReach(c.Maps.Map(), need)...)
	}
	if len(places) == 0 {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, salvageTimeout)
	defer cancel()
	return c.Salvage(ctx, ns, places)
}

// withinReach returns the living blocks of a lost pack that may be read without the shards on nodes that are down.
func withinReach(m *cluster.Map, need *pb.Need) (places []*blockpb.Place) {
	pack := need.Pack
	enough, down := enoughUp(m, pack), onDownNode(m)
	shardBytes, offset := uint32(block.ShardBytes(pack.Scheme, int(pack.Size))), uint32(0)
	layout := &blockpb.Pack{Id: pack.Id, Scheme: pack.Scheme, Size: pack.Size, Shards: pack.Shards}
	for i, b := range pack.Blocks {
		own := pack.Shards[offset/shardBytes : (offset+b.Size-1)/shardBytes+1]
		if need.Live[i] && (enough || !slices.ContainsFunc(own, down)) {
			places = append(places, &blockpb.Place{Block: b, Pack: layout, Offset: offset})
		}
		offset += b.Size
	}
	return places
}

// enoughUp reports whether a pack has so many shards on nodes that are up that it may read as a whole.
func enoughUp(m *cluster.Map, pack *blockpb.Pack) bool {
	return len(slices.DeleteFunc(slices.Clone(pack.Shards), onDownNode(m))) >= int(pack.Scheme.Data)
}

func onDownNode(m *cluster.Map) func(*blockpb.Shard) bool {
	return func(shard *blockpb.Shard) bool { return m.Node(shard.Node).GetDown() }
}
