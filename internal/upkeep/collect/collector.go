package collect

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"github.com/tidewater-imaging/varve/internal/base/block"
	pb "github.com/tidewater-imaging/varve/proto/namespacepb"
)

const (
	namespacesAtOnce = 8
	// A replica answers so many in about a millisecond.
	namesPerQuestion = 512
	// A listing starts with a small page, since most leases leave few shards on any one store.
	firstPageShards = 32
)

// collector is a store's side of collection. Shards reach the trash in four ways: by replicas' orders (orders.go),
// when their lease's tally is wrong (fresh.go), when their namespace is deleted, and by the sweep (sweep.go). They leave it in one (trash.go).
type collector struct {
	Config
	judges *judges
	orders chan order
	fresh  freshLeases
	doubts *doubts
	fence  fence

	collectedBytes, faults                         atomic.Uint64
	ordersDue, verdictsDue, deletionsDue, trashDue backlog
}

func newCollector(config Config) *collector {
	c := &collector{Config: config, judges: newJudges(config), orders: make(chan order, maxWaitingOrders), doubts: newDoubts(config.Maps.Map())}
	c.fresh.leases = map[block.ShardName]freshLease{}
	c.Net.Handle(kindEraseOrder, c.takeOrder)
	return c
}

// judge asks about some of one namespace's shards, and trashes those that may be erased. It reports
// whether it got an answer and acted on it.
func (c *collector) judge(ctx context.Context, names []block.ShardName) bool {
	return c.follow(names, c.judges.firstWord(ctx, names))
}

// follow is judge, once the verdicts have come or failed to.
func (c *collector) follow(names []block.ShardName, verdicts []pb.Verdict) bool {
	var erase, wait []block.ShardName
	for i, verdict := range verdicts {
		switch verdict {
		case verdictErase:
			erase = append(erase, names[i])
		case verdictWait:
			wait = append(wait, names[i])
		case verdictKeep:
		}
	}
	c.fresh.add(wait)
	return verdicts != nil && c.trash(erase)
}

func (c *collector) trash(names []block.ShardName) bool {
	return len(names) == 0 || c.succeeded("move shards to the trash", c.Store.Trash(names))
}

func (c *collector) succeeded(what string, err error) bool {
	if err != nil {
		c.Log.Warn("the collector could not "+what, "error", err)
	}
	return err == nil
}

// judgeAll judges the shards from each of some names on, for as long as they are within the same range as that
// name. All are of one namespace. It reports whether it got through them.
func (c *collector) judgeAll(ctx context.Context, starts []block.ShardName, rangeOf func(block.ShardName) block.ShardName) bool {
	var names []block.ShardName
	flush := func() bool {
		ok := len(names) == 0 || c.judge(ctx, names)
		names = nil
		return ok && ctx.Err() == nil
	}
	for _, start := range starts {
		for from, limit, more := start, firstPageShards, true; more; limit = min(4*limit, namesPerQuestion) {
			shards, err := c.Store.List(from, limit)
			if !c.succeeded("list shards", err) || len(names)+len(shards) > namesPerQuestion && !flush() {
				return false
			}
			more = len(shards) == limit
			for _, shard := range shards {
				if rangeOf(shard.Name) != start {
					more = false
					break
				}
				if from = after(shard.Name); !shard.Trashed {
					names = append(names, shard.Name)
				}
			}
		}
	}
	return flush()
}

// leaseOf and namespaceOf return the first name of the range that a shard is in.
func leaseOf(name block.ShardName) block.ShardName {
	return block.ShardName{Namespace: name.Namespace, Lease: name.Lease}
}

func namespaceOf(name block.ShardName) block.ShardName {
	return block.ShardName{Namespace: name.Namespace}
}

// after returns the next name in order. No writer's serials come near their end.
func after(name block.ShardName) block.ShardName {
	name.Serial++
	return name
}

// byNamespace calls visit with batches of names, each of one namespace and fit for one question. Namespaces
// are visited side by side, so that a slow one does not keep the others waiting.
func byNamespace(names []block.ShardName, visit func([]block.ShardName)) {
	grouped := map[uint64][]block.ShardName{}
	for _, name := range names {
		grouped[name.Namespace] = append(grouped[name.Namespace], name)
	}
	var work errgroup.Group
	work.SetLimit(namespacesAtOnce)
	for _, names := range grouped {
		work.Go(func() error {
			for batch := range slices.Chunk(names, namesPerQuestion) {
				visit(batch)
			}
			return nil
		})
	}
	_ = work.Wait() // No visit fails.
}

// gathered collects names from visits that run side by side.
type gathered struct {
	mu    sync.Mutex
	names []block.ShardName
}

func (g *gathered) add(names []block.ShardName) {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.names = append(g.names, names...)
}
