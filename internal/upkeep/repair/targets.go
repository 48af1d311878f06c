package repair

import (
	"slices"

	"github.com/tidewater-imaging/varve/internal/base/block"
	"github.com/tidewater-imaging/varve/internal/base/errs"
	"github.com/tidewater-imaging/varve/internal/metadata/cluster"
	"github.com/tidewater-imaging/varve/proto/blockpb"
	"github.com/tidewater-imaging/varve/proto/clusterpb"
	pb "github.com/tidewater-imaging/varve/proto/namespacepb"
	"github.com/tidewater-imaging/varve/proto/repairpb"
)

// jobFor chooses stores for a need's shards, or for as many of them as the cluster has places for. The job's
// shards have no names yet.
func jobFor(m *cluster.Map, need *pb.Need, usable func(node uint32) bool) (*repairpb.Job, error) {
	places := need.Shards
	stores, err := storesFor(m, need, places, usable)
	if err != nil && len(places) > 1 {
		places, stores = nil, nil
		for _, place := range need.Shards {
			more := append(slices.Clone(places), place)
			if found, err := storesFor(m, need, more, usable); err == nil {
				places, stores = more, found
			}
		}
	}
	if len(stores) == 0 {
		return nil, err
	}
	job := &repairpb.Job{Pack: need.Pack, Places: places, Copies: true}
	for i, store := range stores {
		old := need.Pack.Shards[places[i]]
		job.Copies = job.Copies && canBeCopied(m, old)
		job.Shards = append(job.Shards, &blockpb.Shard{Node: store.Id, Incarnation: store.Incarnation, Send: uint32(i), Hash: old.Hash})
	}
	return job, nil
}

func canBeCopied(m *cluster.Map, shard *blockpb.Shard) bool {
	node := m.Node(shard.Node)
	return shard.Hash != 0 && !shard.Faulty && node.GetIncarnation() == shard.Incarnation && !node.GetDown() && !node.GetStoreDead()
}

func storesFor(m *cluster.Map, need *pb.Need, places []uint32, usable func(node uint32) bool) ([]*clusterpb.Node, error) {
	if need.To == 0 {
		return m.Spares(need.Pack, places, usable)
	}
	to, shardBytes := m.Node(need.To), block.ShardBytes(need.Pack.Scheme, int(need.Pack.Size))
	if !to.GetStore() || to.Down || to.Draining || to.FreeBytes < uint64(shardBytes) || usable != nil && !usable(to.Id) {
		return nil, errs.New(errs.Unavailable, "node %d cannot take its share", need.To)
	}
	return []*clusterpb.Node{to}, nil
}
