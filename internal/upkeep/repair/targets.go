package repair

import (
	"slices"

	"github.com/tidewater-imaging/varve/internal/base/block"
	"github.com/tidewater-imaging/varve/internal/base/errs"
	"github.com/tidewater-imaging/varve/internal/metadata/cluster"
	"github.com/tidewater-imaging/varve/internal/metadata/namespace/blocks"
	"github.com/tidewater-imaging/varve/proto/blockpb"
	"github.com/tidewater-imaging/varve/proto/clusterpb"
	pb "github.com/tidewater-imaging/varve/proto/namespacepb"
	"github.com/tidewater-imaging/varve/proto/repairpb"
)

// jobFor chooses stores for a need's shards, or for as many of them as the cluster has places for and one entry may move (steps.go). The job's
// shards have no names yet.
func jobFor(m *cluster.Map, need *pb.Need, usable func(node uint32) bool) (*repairpb.Job, error) {
	places := need.Shards
	stores, err := storesFor(m, need, places, usable)
	inOneEntry := func(places []uint32) bool { return need.Lost || canSpare(m, need.Pack, places, nil) }
	if err != nil && len(places) > 1 || !inOneEntry(places) {
		whole := stores
		places, stores = nil, nil
		for _, place := range need.Shards {
			more := append(slices.Clone(places), place)
			found, err := storesFor(m, need, more, usable)
			if err == nil && inOneEntry(more) {
				places, stores = more, found
			}
		}
		if len(stores) == 0 && len(whole) > 0 {
			err = errs.New(errs.Unavailable, "no shard of a pack can move before the others")
		}
	}
	if len(stores) == 0 {
		return nil, err
	}
	return newJob(m, need.Pack, places, stores), nil
}

func newJob(m *cluster.Map, pack *blockpb.Pack, places []uint32, stores []*clusterpb.Node) *repairpb.Job {
	job := &repairpb.Job{Pack: pack, Places: places, Copies: true}
	for i, store := range stores {
		old := pack.Shards[places[i]]
		job.Copies = job.Copies && canBeCopied(m, old)
		job.Shards = append(job.Shards, &blockpb.Shard{Node: store.Id, Incarnation: store.Incarnation, Send: uint32(i), Hash: old.Hash})
	}
	return job
}

// mayUseKeptRoom reports whether work of a rank may take the room that is kept for repair. A zone's outage would use it all up,
// for shards that will most likely be back, and leave none for a disk that dies meanwhile.
func mayUseKeptRoom(rank uint32) bool { return !ofOutage(rank) && rank < blocks.RankShare }

func canBeCopied(m *cluster.Map, shard *blockpb.Shard) bool {
	return shard.Hash != 0 && !missing(m, shard)
}

func storesFor(m *cluster.Map, need *pb.Need, places []uint32, usable func(node uint32) bool) ([]*clusterpb.Node, error) {
	shardBytes := uint64(block.ShardBytes(need.Pack.Scheme, int(need.Pack.Size)))
	able := func(node uint32) bool {
		return (mayUseKeptRoom(need.Rank) || m.Node(node).FreeBytes >= shardBytes) && (usable == nil || usable(node))
	}
	switch {
	case need.Rank == blocks.RankBalance:
		return nil, errs.New(errs.Unavailable, "a move that evens the disks out has only one place to go")
	case need.To == 0:
		return m.Spares(need.Pack, places, able)
	}
	to := m.Node(need.To)
	if !to.GetStore() || to.Down || to.Draining || cluster.InMaintenance(to) || !able(to.Id) {
		return nil, errs.New(errs.Unavailable, "node %d cannot take its share", need.To)
	}
	return []*clusterpb.Node{to}, nil
}
