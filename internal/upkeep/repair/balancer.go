package repair

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tidewater-imaging/varve/internal/base/block"
	"github.com/tidewater-imaging/varve/internal/base/pulse"
	"github.com/tidewater-imaging/varve/internal/base/transport"
	"github.com/tidewater-imaging/varve/internal/metadata/cluster"
	"github.com/tidewater-imaging/varve/internal/metadata/level"
	"github.com/tidewater-imaging/varve/internal/metadata/namespace/blocks"
	"github.com/tidewater-imaging/varve/internal/storage/store"
	"github.com/tidewater-imaging/varve/proto/blockpb"
	"github.com/tidewater-imaging/varve/proto/clusterpb"
	pb "github.com/tidewater-imaging/varve/proto/namespacepb"
	"github.com/tidewater-imaging/varve/proto/repairpb"
)

const (
	// A leader moves so many layouts at a time. Each is moved to its end, since one that is left in the middle has become two.
	layoutsAtOnce = 8
	// Looking for layouts takes this share of a leader's time at most.
	balanceShare = 0.05
	balancePoll  = time.Second
)

// balancer is a leader's side of evening the disks out. The map says which shards should move (cluster.Map.Rebalance), and
// they move as a drain's do: by a batch, under a lease and through the gate (rule 6). It keeps nothing, and the log knows
// nothing of it, so a new leader simply looks again.
type balancer struct {
	*planner
	looking    allowance
	unreported unreported
	// moved says that the present round has moved a shard.
	moved atomic.Bool
}

func balance(ctx context.Context, p *planner) {
	b := &balancer{planner: p, looking: allowance{perSecond: balanceShare, saveFor: scanBurst}, unreported: unreported{byStore: map[uint32]movedSince{}}}
	var fruitless retry
	var tried uint64
	for pause(ctx, pulse.Next(balancePoll)) {
		// Disks may have to stay uneven, as when one zone is smaller than the rest.
		m := p.Maps.Map()
		if m.NodesEpoch() == tried && !fruitless.due(time.Now()) || !b.wanted() {
			continue
		}
		tried = m.NodesEpoch()
		if b.round(ctx) {
			fruitless = retry{}
		} else {
			fruitless.putOff(time.Now())
		}
	}
}

// wanted gives way to this leader's repairs. Those of other leaders go first at each store.
func (b *balancer) wanted() bool {
	m := b.Maps.Map()
	return m.ClusterLevel() >= level.Three && b.repairing.Load() == 0 && m.Balance().ExcessBytes > 0
}

// round goes once through the namespaces that this node leads, and reports whether it moved anything.
func (b *balancer) round(ctx context.Context) bool {
	var moving errgroup.Group
	moving.SetLimit(layoutsAtOnce)
	b.moved.Store(false)
	all := b.Server.Led()
	rand.Shuffle(len(all), func(i, j int) { all[i], all[j] = all[j], all[i] })
	for _, led := range all {
		if !b.wanted() || ctx.Err() != nil {
			break
		}
		b.eachLayout(ctx, led.Group, func(layout *pb.Need) {
			moving.Go(func() error {
				b.moveLayout(ctx, led.Group, layout)
				return nil
			})
		})
	}
	_ = moving.Wait() // None fails.
	return b.moved.Load()
}

// eachLayout visits those that have somewhere to go.
func (b *balancer) eachLayout(ctx context.Context, group uint64, visit func(*pb.Need)) {
	for query := (&pb.Inspect{Settled: pb.Inspect_SETTLED_LAYOUTS, Limit: needsPerPage}); pause(ctx, b.looking.wait(time.Now())); {
		began := time.Now()
		page, err := b.inspect(ctx, group, query)
		if err != nil {
			return
		}
		movable := slices.DeleteFunc(page.Needs, func(layout *pb.Need) bool { return len(b.movesOf(layout.Pack)) == 0 })
		b.looking.spend(began, min(time.Since(began), longestCharge).Seconds())
		for _, layout := range movable {
			visit(layout)
		}
		if len(page.Next) == 0 {
			return
		}
		query.From = page.Next
	}
}

func (b *balancer) movesOf(pack *blockpb.Pack) []cluster.Move {
	return b.Maps.Map().Rebalance(pack, func(node uint32) bool { return !b.Net.Suspect(node) })
}

// moveLayout asks the map anew for each page, and stops once that has no move left for the layout, or a page has moved nothing.
func (b *balancer) moveLayout(ctx context.Context, group uint64, layout *pb.Need) {
	for from := layout.From; len(from) > 0 && b.repairing.Load() == 0 && ctx.Err() == nil; {
		moves := b.movesOf(layout.Pack)
		if len(moves) == 0 {
			return
		}
		// A page is no more than the map may be wrong by in any case.
		step := min(cluster.ReportStepBytes(moves[0].From), cluster.ReportStepBytes(moves[0].To))
		page, err := b.inspect(ctx, group, &pb.Inspect{
			Settled: pb.Inspect_SETTLED_PACKS, From: from, Limit: needsPerPage, MostBytes: min(bytesPerPage, 1+step*uint64(layout.Pack.Scheme.Data)),
		})
		if err != nil {
			return
		}
		var bytes uint64
		for _, need := range page.Needs {
			bytes += uint64(block.ShardBytes(need.Pack.Scheme, int(need.Pack.Size)))
		}
		if !b.unreported.add(moves, bytes) {
			pause(ctx, pollInterval)
			continue
		}
		if !b.moveInSteps(ctx, group, page.Needs, moves) {
			return
		}
		b.moved.Store(true)
		from = page.Next
	}
}

// enlistMoves passes over a pack that is far larger than its layout's usual one, and too large for the move.
func (c *batch) enlistMoves(need *pb.Need, moves []cluster.Move) {
	var stores []*clusterpb.Node
	for _, move := range moves {
		place := slices.IndexFunc(need.Pack.Shards, func(shard *blockpb.Shard) bool { return shard.Node == move.From.Id })
		if place < 0 || move.To.FreeBytes < uint64(block.ShardBytes(need.Pack.Scheme, int(need.Pack.Size))) {
			return
		}
		need.Shards, stores = append(need.Shards, uint32(place)), append(stores, move.To)
	}
	c.tasks = append(c.tasks, &task{need: need, job: newJob(c.Maps.Map(), need.Pack, need.Shards, stores)})
}

// tellLeaving follows a job's entry. Only balancing steers by what the old shards' stores report.
func (c *batch) tellLeaving(job *repairpb.Job) {
	if c.rank != blocks.RankBalance {
		return
	}
	for _, place := range job.Places {
		old := job.Pack.Shards[place]
		store.NewClient(c.Net).TellLeaving(transport.Peer{Node: old.Node, Incarnation: old.Incarnation}, block.NameOf(c.group, job.Pack, old).Append(nil))
	}
}

// aheadOfItsRecord reports whether the store has taken much more than the map says. Many leaders go by that map, and together they
// would fill a small disk before its next report. It is called with w.mu held.
func (w *worker) aheadOfItsRecord() bool {
	record := w.Maps.Map().Node(w.Net.Self().Node)
	return w.HeldBytes != nil && w.HeldBytes()+uint64(w.runningBytes) > record.GetRoom().GetHeldBytes()+2*cluster.ReportStepBytes(record)
}
