package collect

import (
	"context"
	"slices"
	"time"

	"github.com/tidewater-imaging/varve/internal/base/block"
	"github.com/tidewater-imaging/varve/internal/base/pulse"
	pb "github.com/tidewater-imaging/varve/proto/namespacepb"
)

const (
	trashInterval = time.Second
	// A batch is large, so that each of its namespaces has many shards to a question.
	shardsPerPurge = 1 << 15
	purgesPerRound = 32
)

// tendTrash empties the trash of what has rested long enough. Nothing else in Varve erases a shard.
func (c *collector) tendTrash(ctx context.Context) {
	for pause(ctx, pulse.Next(min(trashInterval, c.TrashFor))) {
		c.emptyTrash(ctx)
	}
}

func (c *collector) emptyTrash(ctx context.Context) {
	decided := true
	for range purgesPerRound {
		rest := c.TrashFor
		if c.Store.Pressed() {
			rest = 0
		}
		bytes, more, err := c.purgeConfirmed(rest)
		c.collectedBytes.Add(uint64(bytes))
		c.succeeded("purge shards", err)
		names, err := c.Store.Rested(rest, shardsPerPurge)
		if !c.succeeded("read the trash", err) || ctx.Err() != nil {
			return
		}
		if len(names) > 0 {
			c.trashDue.begin()
			decided = c.purge(ctx, names) && decided
		}
		if len(names) < shardsPerPurge && !more {
			if decided {
				c.trashDue.clear()
			}
			return
		}
	}
}

// purge gets the second word on shards in the trash, and reports whether it settled them all.
func (c *collector) purge(ctx context.Context, names []block.ShardName) bool {
	var erase, keep, undecided gathered
	asked := c.Maps.Map()
	byNamespace(names, func(batch []block.ShardName) {
		ruling := c.judges.secondWord(ctx, batch)
		erase.add(ruling.erase)
		keep.add(ruling.keep)
		if len(ruling.keep) > 0 {
			c.reportDissent(ctx, ruling.keep)
		}
		undecided.add(ruling.undecided)
	})
	settled := len(undecided.names) == 0
	if len(keep.names) > 0 {
		settled = c.succeeded("restore shards", c.Store.Restore(keep.names)) && settled
		c.fresh.add(keep.names)
	}
	if len(erase.names) > 0 {
		bytes, err := c.purgeJudged(erase.names, asked)
		c.collectedBytes.Add(uint64(bytes))
		settled = c.succeeded("purge shards", err) && settled
	}
	if len(undecided.names) > 0 {
		c.succeeded("postpone shards", c.Store.Postpone(undecided.names))
	}
	return settled
}

// reportDissent tells of shards in the trash that a replica says are in use. They are restored either way. As a
// rule the replica only lags, as after a restart; a fresh read tells that from a first word that was wrong.
func (c *collector) reportDissent(ctx context.Context, names []block.ShardName) {
	ctx, cancel := context.WithTimeout(ctx, verdictTimeout)
	defer cancel()
	judge := &pb.Query{Op: &pb.Query_Judge{Judge: &pb.Judge{Names: encodeNames(names)}}}
	ns := c.Maps.Map().NamespaceByID(names[0].Namespace)
	if ns == nil {
		return // It has since been deleted and archived.
	}
	answer, _, _ := c.Meta.Query(ctx, ns, judge)
	if i := slices.Index(answer.GetVerdicts(), verdictKeep); i >= 0 {
		c.Log.Error("a shard that is in use was in the trash, and is restored; the word that trashed it was wrong", "shard", names[i])
	} else {
		c.Log.Info("a replica that seems to lag says that shards in the trash are in use, so they are restored", "shards", len(names), "first", names[0])
	}
}
