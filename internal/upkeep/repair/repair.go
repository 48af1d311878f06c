// Package repair owns the return of packs to full protection. On a namespace's leader, a planner finds what packs
// need, and an inventory check finds the shards that stores have forgotten. A balancer there moves shards from full
// disks to empty ones. On a store, a worker rebuilds shards.
//
// It promises that a new shard is coded from bytes that match their hashes, and enters only through the gate
// (rule 6); that the packs nearest to loss go first, across namespaces and leaders; that a store keeps to its
// budget; and that what cannot be done holds nothing else up. It keeps nothing that must last: needs are derived
// from the rows, so a new leader resumes by looking again, and a node that returns calls its repair off.
package repair

import (
	"context"
	"log/slog"
	"sync"
	"time"

	"github.com/tidewater-imaging/varve/internal/base/errs"
	"github.com/tidewater-imaging/varve/internal/base/transport"
	"github.com/tidewater-imaging/varve/internal/metadata/cluster"
	"github.com/tidewater-imaging/varve/internal/metadata/host"
	"github.com/tidewater-imaging/varve/internal/metadata/route"
	"github.com/tidewater-imaging/varve/internal/storage/packs"
	"github.com/tidewater-imaging/varve/proto/blockpb"
	"github.com/tidewater-imaging/varve/proto/clusterpb"
	pb "github.com/tidewater-imaging/varve/proto/namespacepb"
)

const (
	kindBatch  = transport.KindRepair
	wireFormat = 1

	pollInterval = 100 * time.Millisecond
)

// Config is what repair needs.
type Config struct {
	Net  *transport.Net
	Maps *cluster.Cache
	Meta *route.Client
	// Packs is nil on a node that is no store, and Server on one without the meta role.
	Packs  *packs.Packs
	Server *host.Server
	// Salvage moves those of some blocks that it can read to new packs.
	Salvage func(context.Context, *clusterpb.Namespace, []*blockpb.Place) error
	// LeaseLife is that of the leases that new shards are written under.
	LeaseLife time.Duration
	// BytesPerSecond is the worker's budget.
	BytesPerSecond int64
	// Moved, if set, returns what the store has done so far to re-code and compact, which comes out of the same budget.
	Moved func() (bytes, shards, batches uint64)
	// HeldBytes, if set, returns the size of the store's shards.
	HeldBytes func() uint64
	// InventoryEvery is how often stores are asked for all that a namespace's rows name.
	InventoryEvery time.Duration
	Log            *slog.Logger
}

// Repair is one node's share of the work.
type Repair struct {
	planner *planner
	worker  *worker
	stop    context.CancelFunc
	running sync.WaitGroup
}

// Start begins the work of each role that the node has.
func Start(c Config) *Repair {
	ctx, stop := context.WithCancel(context.Background())
	r := &Repair{stop: stop}
	if c.Packs != nil {
		r.worker = newWorker(c)
		r.running.Go(func() { r.worker.run(ctx) })
	}
	if c.Server != nil {
		r.planner = newPlanner(c)
		r.running.Go(func() { r.planner.run(ctx) })
		r.running.Go(func() { followCrashes(ctx, c) })
		r.running.Go(func() { followDeadStores(ctx, c) })
		r.running.Go(func() { checkAllStores(ctx, c) })
	}
	return r
}

// Close returns once nothing more will touch the server.
func (r *Repair) Close() {
	r.stop()
	r.running.Wait()
}

// Figures tell how a node's repair is doing.
type Figures struct {
	// RepairedShards and RepairedBytes count the new shards that rows took in while this node led.
	RepairedShards, RepairedBytes uint64
	// Needs is about how many packs of the namespaces that it leads are in need.
	Needs uint64
	// WorkedBytes counts what its worker has read and written.
	WorkedBytes uint64
}

// Figures is safe to call at any time.
func (r *Repair) Figures() (f Figures) {
	if p := r.planner; p != nil {
		f.RepairedShards, f.RepairedBytes, f.Needs = p.repairedShards.Load(), p.repairedBytes.Load(), p.needs.Load()
	}
	if r.worker != nil {
		f.WorkedBytes = r.worker.workedBytes.Load()
	}
	return f
}

// namespace returns a namespace's record, or nil if it is unknown or deleted.
func (c Config) namespace(group uint64) *clusterpb.Namespace {
	if ns := c.Maps.Map().NamespaceByID(group); ns.GetTombstone() == nil {
		return ns
	}
	return nil
}

// ask puts a question to this node's own replica, which takes no round and wakes no group. A stale answer only
// wastes work, since every entry that follows from it names the state that it saw.
func (c Config) ask(ctx context.Context, group uint64, query *pb.Query) (*pb.Answer, error) {
	ns := c.namespace(group)
	status, hosted := c.Server.Host().Status(group)
	if ns == nil || !hosted {
		return nil, errs.New(errs.Unavailable, "this node has no replica of group %x", group)
	}
	return c.Meta.QueryReplica(ctx, ns, uint64(status.Self), query)
}

// propose leaves doubt aside: the next look at the rows shows what became of the command.
func (c Config) propose(ctx context.Context, group uint64, command *pb.Command) (*pb.Result, error) {
	ns := c.namespace(group)
	if ns == nil {
		return nil, errs.New(errs.NotFound, "group %x is no namespace", group)
	}
	result, err := c.Meta.Propose(ctx, ns, command, new(route.Doubt))
	if err == nil && result.Error != nil {
		return nil, result.Error
	}
	return result, err
}
