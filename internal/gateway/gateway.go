// Package gateway is where a job's request becomes shards and a commit, and where a read finds its bytes.
//
// A gateway keeps nothing that must last, and never erases: what a failed publish leaves behind is its
// lease's garbage. It takes bytes only once it has the memory and the lease's budget for them.
package gateway

import (
	"cmp"
	"context"
	"log/slog"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/tidewater-imaging/varve/internal/block"
	"github.com/tidewater-imaging/varve/internal/cluster"
	"github.com/tidewater-imaging/varve/internal/errs"
	"github.com/tidewater-imaging/varve/internal/leases"
	"github.com/tidewater-imaging/varve/internal/meta"
	"github.com/tidewater-imaging/varve/internal/names"
	"github.com/tidewater-imaging/varve/internal/packs"
	"github.com/tidewater-imaging/varve/internal/transport"
	"github.com/tidewater-imaging/varve/proto/clusterpb"
	pb "github.com/tidewater-imaging/varve/proto/namespacepb"
)

const (
	// DefaultMemoryBytes lets four full 64 MiB blocks be in flight.
	DefaultMemoryBytes = 512 << 20
	// minMemoryBytes holds one full block with its parity, and a little more.
	minMemoryBytes = 192 << 20
	// DefaultLeaseLife is how long a lease outlives a node that has died.
	DefaultLeaseLife       = time.Minute
	defaultTransactionLife = time.Hour
	// memoryPatience is how long a request waits for memory before it is refused.
	memoryPatience = 8 * time.Second
)

// Config is what a gateway needs.
type Config struct {
	Net  *transport.Net
	Maps *cluster.Cache
	Meta *meta.Client
	// MemoryBytes bounds what requests in flight may hold. 0 means DefaultMemoryBytes.
	MemoryBytes int64
	// LeaseLife is how long a lease outlives a gateway that has died. 0 means a minute.
	LeaseLife time.Duration
	// TransactionLife is how long a transaction may idle unless its client says. 0 means an hour.
	TransactionLife time.Duration
	Log             *slog.Logger
}

// Gateway serves every namespace of a cluster.
type Gateway struct {
	net    *transport.Net
	maps   *cluster.Cache
	meta   *meta.Client
	packs  *packs.Packs
	leases *leases.Keeper

	leaseLife, transactionLife time.Duration

	// A request takes these in this order and never the reverse, so requests cannot deadlock.
	changeBytes *semaphore.Weighted
	intake      *block.Buffers
	buffers     *block.Buffers
}

// New starts a gateway.
func New(c Config) *Gateway {
	memory := max(cmp.Or(c.MemoryBytes, DefaultMemoryBytes), minMemoryBytes)
	buffers := block.NewBuffers(memory * 13 / 16)
	leaseLife := cmp.Or(c.LeaseLife, DefaultLeaseLife)
	return &Gateway{
		net:             c.Net,
		maps:            c.Maps,
		meta:            c.Meta,
		packs:           packs.New(c.Net, c.Maps, buffers),
		leases:          leases.NewKeeper(c.Meta, leaseLife, c.Log),
		leaseLife:       leaseLife,
		transactionLife: cmp.Or(c.TransactionLife, defaultTransactionLife),
		changeBytes:     semaphore.NewWeighted(memory / 16),
		intake:          block.NewBuffers(memory * 2 / 16),
		buffers:         buffers,
	}
}

// Close stops renewing leases. Their leaders end them.
func (g *Gateway) Close() { g.leases.Close() }

// borrow takes a buffer, or refuses the request if none comes free soon.
func borrow(ctx context.Context, from *block.Buffers, n int) ([]byte, error) {
	ctx, cancel := context.WithTimeout(ctx, memoryPatience)
	defer cancel()
	return from.Get(ctx, n)
}

// lookup finds a namespace in this node's map. Only the root can say that there is none.
func (g *Gateway) lookup(ctx context.Context, name string) (*clusterpb.Namespace, error) {
	if ns := g.maps.Map().Namespace(name); ns != nil {
		return ns, nil
	}
	return g.lookupFresh(ctx, name)
}

func (g *Gateway) lookupFresh(ctx context.Context, name string) (*clusterpb.Namespace, error) {
	if err := names.CheckNamespace(name); err != nil {
		return nil, err
	}
	if _, err := g.meta.Refresh(ctx); err != nil {
		return nil, err
	}
	if ns := g.maps.Map().Namespace(name); ns != nil {
		return ns, nil
	}
	return nil, errs.New(errs.NotFound, "there is no namespace %q", name)
}

// checkSuccessor looks behind a namespace's word that it is deleted: its name may have a new owner
// that this node has not heard of.
func (g *Gateway) checkSuccessor(ctx context.Context, ns *clusterpb.Namespace, err error) error {
	if e := errs.From(err, errs.Unavailable); e.GetCode() != errs.NotFound || !e.StaleRequest {
		return err
	}
	now, lookupErr := g.lookupFresh(ctx, ns.Name)
	switch {
	case lookupErr != nil:
		return lookupErr
	case now.Id != ns.Id:
		return errRecreated(ns.Name)
	}
	return err
}

func errRecreated(name string) error {
	err := errs.New(errs.Unavailable, "the namespace %q has been deleted and created anew; nothing was applied", name)
	err.StaleRequest = true
	return err
}

// ask reads from a namespace. A query that names its versions needs no majority. One that names a
// transaction is a use of it, and waits a while if that is at work on a large change.
func (g *Gateway) ask(ctx context.Context, ns *clusterpb.Namespace, query *pb.Query) (answer *pb.Answer, err error) {
	fixed := func(ref string) bool { return ref != "" && !names.IsTransaction(ref) }
	for poll := newPoll(true); ; {
		if fixed(query.Ref) && (query.GetDiff() == nil || fixed(query.GetDiff().FromRef)) {
			answer, err = g.meta.QueryAny(ctx, ns, query)
		} else {
			answer, _, err = g.meta.Query(ctx, ns, query)
		}
		if answer.GetRenew() {
			if _, renewErr := g.renew(ctx, ns, query.Ref); errs.Is(renewErr, errs.Full) {
				// Only writes are refused for lack of room, and their callers are told to stay away for long.
				return nil, errs.New(errs.Unavailable, "the transaction cannot be renewed: %v", renewErr)
			} else if renewErr != nil {
				return nil, renewErr
			}
		}
		if !answer.GetError().GetInProgress() || !poll.again(ctx) {
			return answer, g.checkSuccessor(ctx, ns, err)
		}
	}
}
