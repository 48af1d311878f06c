package repair

import (
	"context"
	"slices"

	"github.com/tidewater-imaging/varve/internal/base/errs"
	"github.com/tidewater-imaging/varve/internal/metadata/cluster"
	"github.com/tidewater-imaging/varve/proto/blockpb"
	"github.com/tidewater-imaging/varve/proto/repairpb"
)

// No row says whether a new shard was read after its entry, and the leader that put it in may not have lived to ask. So a drain
// that would leave a pack resting on such shards has them read first (rule 6).

// holdBackUnread takes out the tasks whose packs might not outlast the loss of their new shards. Another pass tries those again.
func (c *batch) holdBackUnread(ctx context.Context) {
	m, atStake, byStore := c.Maps.Map(), map[*task][]*blockpb.Shard{}, map[uint32][]*repairpb.Job{}
	for _, t := range c.tasks {
		if t.job != nil && !t.weighed && !t.need.Lost {
			atStake[t], t.weighed = newShardsAtStake(m, t.job), true
		}
		for _, shard := range atStake[t] {
			byStore[shard.Node] = append(byStore[shard.Node], &repairpb.Job{Pack: t.job.Pack, Shards: []*blockpb.Shard{shard}})
		}
	}
	read := map[uint32]bool{}
	for node, jobs := range byStore {
		asking, stop := c.Maps.WhileUp(ctx, node)
		read[node] = !m.Node(node).GetDown() && c.readBack(asking, c.group, jobs)
		stop()
	}
	c.tasks = slices.DeleteFunc(c.tasks, func(t *task) bool {
		unread := slices.DeleteFunc(atStake[t], func(shard *blockpb.Shard) bool { return read[shard.Node] })
		held := len(unread) > 0 && !canSpare(t.job, unread)
		if held {
			c.tally.fail(1, errs.New(errs.Unavailable, "the shards that a drain has moved so far could not be read"))
		}
		return held
	})
}

// newShardsAtStake returns the shards that earlier entries have put in, if a job drains others and cannot spare them.
func newShardsAtStake(m *cluster.Map, job *repairpb.Job) (kept []*blockpb.Shard) {
	drains := false
	for place, shard := range job.Pack.Shards {
		node := m.Node(shard.Node)
		switch {
		case shard.Faulty || node.GetIncarnation() != shard.Incarnation || node.GetDeclaredDead() || node.GetStoreDead():
			// Its loss is known, and its repair comes first.
		case slices.Contains(job.Places, uint32(place)):
			drains = drains || node.GetDraining() && !node.GetDown()
		case shard.Replacement != nil:
			kept = append(kept, shard)
		}
	}
	if !drains || canSpare(job, kept) {
		return nil
	}
	return kept
}

// canSpare reports whether a pack would outlast the loss of a job's new shards, and of some others.
func canSpare(job *repairpb.Job, others []*blockpb.Shard) bool {
	return len(job.Places)+len(others) <= mostInOneEntry(job.Pack)
}
