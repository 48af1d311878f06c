package collect

import (
	"context"
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/tidewater-imaging/varve/internal/base/block"
	"github.com/tidewater-imaging/varve/internal/base/pulse"
	"github.com/tidewater-imaging/varve/internal/storage/store"
	pb "github.com/tidewater-imaging/varve/proto/namespacepb"
)

const (
	// After a long pass, the sweep rests this many times as long as the pass took.
	restFactor = 3
	// Short leases hurry only so many shards of a pass. Every shard costs a replica a lookup, and a full store has 675,000.
	hurriedShards = 1 << 14
	usualLife     = time.Minute
)

// pace is how fast a pass goes. A step ends at either bound.
type pace struct{ stepsPerLife, shards, namespaces int }

// With a life of a minute, brisk is 683 shards or 21 namespaces a second, and slow an eighth of those shards.
func brisk() pace { return pace{stepsPerLife: 80, shards: 512, namespaces: 16} }
func slow() pace  { return pace{stepsPerLife: 10, shards: 512, namespaces: 4} }

// pass is a walk through some of the store's shards.
type pass struct {
	*collector
	pace
	// settles says that no other pass is to follow soon, so that a stale answer will not do.
	settles bool
	swept   int
}

// sweep goes through all the store's shards, for ever. The first pass is brisk, since a store that was away may have
// missed orders. The others only stand behind them.
func (c *collector) sweep(ctx context.Context) {
	for speed := brisk(); ctx.Err() == nil; speed = slow() {
		// Namespace IDs are random. So a store that restarts often still gets to all of them, and stores do not all ask about the same.
		p, began, start := pass{collector: c, pace: speed}, time.Now(), rand.Uint64()
		unanswered := append(p.over(ctx, start, math.MaxUint64), p.over(ctx, 0, start)...)
		if speed == brisk() {
			c.doubts.add(unanswered...)
			began = time.Now()
		}
		pause(ctx, p.restAfter(time.Since(began)))
	}
}

// over judges the shards of the namespaces from one ID to another. It passes over those that give no answer, and returns them.
func (p *pass) over(ctx context.Context, first, last uint64) (unanswered []uint64) {
	for from, more := (block.ShardName{Namespace: first}), true; more && ctx.Err() == nil; {
		shards, err := p.Store.List(from, p.shards)
		if !p.succeeded("list shards", err) {
			return append(unanswered, from.Namespace)
		}
		taken := firstNamespaces(slices.DeleteFunc(shards, func(s store.Shard) bool { return s.Name.Namespace > last }), p.namespaces)
		if len(taken) == 0 || !p.rest(ctx, len(taken)) {
			break
		}
		var names []block.ShardName
		for _, shard := range taken {
			if from = after(shard.Name); !shard.Trashed {
				names = append(names, shard.Name)
			}
		}
		var silent gathered
		byNamespace(names, func(batch []block.ShardName) {
			if !p.follow(batch, p.ask(ctx, batch)) {
				silent.add(batch[:1])
			}
		})
		for _, name := range silent.names {
			if unanswered = append(unanswered, name.Namespace); name.Namespace == from.Namespace {
				from, more = block.ShardName{Namespace: name.Namespace + 1}, name.Namespace < last
			}
		}
	}
	return unanswered
}

func (p *pass) ask(ctx context.Context, names []block.ShardName) []pb.Verdict {
	if p.settles {
		return p.judges.freshWord(ctx, names)
	}
	return p.judges.firstWord(ctx, names)
}

// restAfter spares the replicas a large store's next pass. A small one's costs little, and garbage that was missed waits for it.
func (p *pass) restAfter(took time.Duration) time.Duration {
	if p.swept <= hurriedShards {
		return p.LeaseLife
	}
	return max(p.LeaseLife, restFactor*took)
}

// rest comes before each step.
func (p *pass) rest(ctx context.Context, shards int) bool {
	life := p.LeaseLife
	if p.swept += shards; p.swept > hurriedShards {
		life = max(life, usualLife)
	}
	return pause(ctx, pulse.Next(life/time.Duration(p.stepsPerLife)))
}

func firstNamespaces(shards []store.Shard, count int) []store.Shard {
	for i := 1; i < len(shards); i++ {
		if shards[i].Name.Namespace != shards[i-1].Name.Namespace {
			if count--; count == 0 {
				return shards[:i]
			}
		}
	}
	return shards
}

// followTombstones trashes a namespace's shards as soon as the map shows it deleted. If that fails, the sweep does it.
func (c *collector) followTombstones(ctx context.Context) {
	for followed := uint64(0); ; {
		changed := c.Maps.Changed()
		delta := c.Maps.Map().Since(followed)
		for _, ns := range delta.Namespaces {
			if ns.Tombstone != nil && ctx.Err() == nil {
				c.deletionsDue.begin()
				c.judgeAll(ctx, []block.ShardName{{Namespace: ns.Id}}, namespaceOf)
			}
		}
		c.deletionsDue.clear()
		followed = delta.Epoch
		select {
		case <-ctx.Done():
			return
		case <-changed:
		}
	}
}
