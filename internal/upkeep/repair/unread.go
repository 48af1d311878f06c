package repair

import (
	"context"
	"slices"

	"github.com/tidewater-imaging/varve/internal/base/block"
	"github.com/tidewater-imaging/varve/internal/base/errs"
	"github.com/tidewater-imaging/varve/internal/metadata/cluster"
	"github.com/tidewater-imaging/varve/internal/metadata/level"
	"github.com/tidewater-imaging/varve/internal/metadata/namespace/blocks"
	"github.com/tidewater-imaging/varve/proto/blockpb"
	"github.com/tidewater-imaging/varve/proto/repairpb"
)

// No row says whether a new shard was read after its entry, and the leader that put it in may not have lived to ask. So any job that
// gives up a sound shard, and would leave a pack resting on such shards, has them read first (rule 6, model/replace.pml).
// A job that only rebuilds needs none of this, since it reads enough of the shards that stay.

// holdBackUnread takes out the tasks whose packs might not outlast the loss of their new shards. Another pass tries those again.
func (c *batch) holdBackUnread(ctx context.Context) {
	m, byStore := c.Maps.Map(), map[uint32][]*repairpb.Job{}
	var weighing []*task
	for _, t := range c.tasks {
		if t.job == nil || t.weighed || !givesUpSound(m, t.job) {
			continue
		}
		t.weighed, weighing = true, append(weighing, t)
		// Another mover may have the same pack in hand, and count on the very shards that this job gives up.
		if m.ClusterLevel() >= level.Three {
			t.seenShards = blocks.ShardsDigest(t.job.Pack)
		}
		unread := c.unreadIn(m, t.job)
		if canSpare(m, t.job.Pack, t.job.Places, unread) {
			continue
		}
		for _, shard := range unread {
			byStore[shard.Node] = append(byStore[shard.Node], &repairpb.Job{Pack: t.job.Pack, Shards: []*blockpb.Shard{shard}})
		}
	}
	for node, jobs := range byStore {
		asking, stop := c.Maps.WhileUp(ctx, node)
		if !m.Node(node).GetDown() && c.readBack(asking, c.group, jobs) {
			c.noteRead(jobs)
		}
		stop()
	}
	c.tasks = slices.DeleteFunc(c.tasks, func(t *task) bool {
		held := slices.Contains(weighing, t) && !canSpare(m, t.job.Pack, t.job.Places, c.unreadIn(m, t.job))
		if held {
			c.tally.fail(1, errs.New(errs.Unavailable, "a pack cannot give up a shard while others of it are away, or cannot be read"))
		}
		return held
	})
}

func (c *batch) noteRead(jobs []*repairpb.Job) {
	if c.read == nil {
		c.read = map[block.ShardName]bool{}
	}
	for _, job := range jobs {
		c.read[block.NameOf(c.group, job.Pack, job.Shards[0])] = true
	}
}

// unreadIn returns the shards that earlier entries have put in, that a job leaves in place, and that this batch has not had read.
func (c *batch) unreadIn(m *cluster.Map, job *repairpb.Job) (unread []*blockpb.Shard) {
	for place, shard := range job.Pack.Shards {
		stays := !slices.Contains(job.Places, uint32(place)) && !knownLost(m, shard)
		if stays && shard.Replacement != nil && !c.read[block.NameOf(c.group, job.Pack, shard)] {
			unread = append(unread, shard)
		}
	}
	return unread
}

func knownLost(m *cluster.Map, shard *blockpb.Shard) bool {
	node := m.Node(shard.Node)
	return shard.Faulty || node.GetIncarnation() != shard.Incarnation || node.GetDeclaredDead() || node.GetStoreDead()
}

func missing(m *cluster.Map, shard *blockpb.Shard) bool {
	return knownLost(m, shard) || m.Node(shard.Node).GetDown()
}

// givesUpSound counts a copy whose store has gone down since it was planned, since a copy reads none of the other shards.
func givesUpSound(m *cluster.Map, job *repairpb.Job) bool {
	return job.Copies || slices.ContainsFunc(job.Places, func(place uint32) bool { return !missing(m, job.Pack.Shards[place]) })
}

// canSpare reports whether a pack would outlast the loss of new shards in some places, of the unread ones, and of those that are missing.
// A pack that has no margin may still move one shard, or no drain would end. It would not outlast the loss of the old store either.
func canSpare(m *cluster.Map, pack *blockpb.Pack, places []uint32, unread []*blockpb.Shard) bool {
	atStake := 0
	for place, shard := range pack.Shards {
		if slices.Contains(places, uint32(place)) || slices.Contains(unread, shard) || missing(m, shard) {
			atStake++
		}
	}
	return atStake <= int(pack.Scheme.Parity) || len(places) == 1 && len(unread) == 0
}
