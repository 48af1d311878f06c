// Package gateway is where a job's request becomes shards and a commit, and where a read finds its bytes.
//
// A gateway keeps nothing that must last, and never erases: what a failed publish leaves behind is its
// lease's garbage. It takes bytes only once it has the memory and the lease's budget for them.
package gateway

import (
	"cmp"
	"context"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/tidewater-imaging/varve/internal/base/admission"
	"github.com/tidewater-imaging/varve/internal/base/block"
	"github.com/tidewater-imaging/varve/internal/base/errs"
	"github.com/tidewater-imaging/varve/internal/base/names"
	"github.com/tidewater-imaging/varve/internal/base/transport"
	"github.com/tidewater-imaging/varve/internal/metadata/cluster"
	"github.com/tidewater-imaging/varve/internal/metadata/route"
	"github.com/tidewater-imaging/varve/internal/storage/leases"
	"github.com/tidewater-imaging/varve/internal/storage/packs"
	"github.com/tidewater-imaging/varve/internal/upkeep/confirm"
	"github.com/tidewater-imaging/varve/proto/clusterpb"
	pb "github.com/tidewater-imaging/varve/proto/namespacepb"
)

const (
	// DefaultMemoryBytes lets four full 64 MiB blocks be in flight.
	DefaultMemoryBytes = 576 << 20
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
	Meta *route.Client
	// SmallCluster, if not 0, is the number of stores whose suggested protection is the default of new namespaces.
	SmallCluster int
	// MemoryBytes bounds what requests in flight may hold. 0 means DefaultMemoryBytes.
	MemoryBytes int64
	// Spool, if not nil, takes the large blocks that would be refused while others are arriving.
	Spool *Spool
	// LeaseLife is how long a lease outlives a gateway that has died. 0 means a minute.
	LeaseLife time.Duration
	// TransactionLife is how long a transaction may idle unless its client says. 0 means an hour.
	TransactionLife time.Duration
	// Beat is how long a busy gateway gathers small publishes. 0 means DefaultBeat.
	Beat time.Duration
	// Cores is how many the node has. 0 means many.
	Cores int
	// QueueDelay is the mean delay at which the commits of an overloaded namespace are held. 0 means DefaultQueueDelay.
	QueueDelay time.Duration
	Log        *slog.Logger
}

// Gateway serves every namespace of a cluster.
type Gateway struct {
	net       *transport.Net
	maps      *cluster.Cache
	meta      *route.Client
	packs     *packs.Packs
	asker     confirm.Asker
	leases    *leases.Keeper
	batches   batcher
	meter     *meter
	stopMeter context.CancelFunc
	records   *records
	readings  readings

	commits, reads *admission.Limiter
	refusals       struct{ buffers, staging, stalled atomic.Uint64 }

	leaseLife, transactionLife, readingPatience time.Duration
	// askedAgain, if set, is called between the question and the next attempt of a write that was overtaken. It is for tests.
	askedAgain func()
	// outages has an outage for the ID of each namespace that was last found without a leader.
	outages sync.Map
	// clocks has a *clock for each namespace's ID.
	clocks       sync.Map
	smallCluster int
	cores        int

	// A request takes these in this order and never the reverse, so requests cannot deadlock.
	changes *admission.Shares
	// Small publishes have a share of the intake that large ones cannot take.
	smallUploads, largeUploads *admission.Shares
	intake                     *block.Buffers
	// fetched and filling share out the buffers, which a slow client holds for long. A request takes one of the two.
	fetched, filling *admission.Shares
	// unheld bounds the large downloads that may be fetched whole.
	unheld *semaphore.Weighted
	// mostFillingBytes is the most that one buffer counts for in filling.
	mostFillingBytes int64
	buffers          *block.Buffers
	spool            *Spool
}

// New starts a gateway.
func New(c Config) *Gateway {
	memory := max(cmp.Or(c.MemoryBytes, DefaultMemoryBytes), minMemoryBytes)
	// Of the four parts for uploads, three are their intake, and one is left for the copies that batches make.
	part := memory / 18
	buffers := block.NewBuffers(13 * part)
	// By default senders fill two full blocks at a time, which leaves room for one from the spool, and so do all downloads.
	fillingBytes := 9 * part
	leaseLife := cmp.Or(c.LeaseLife, DefaultLeaseLife)
	g := &Gateway{
		net:              c.Net,
		maps:             c.Maps,
		meta:             c.Meta,
		packs:            packs.New(c.Net, c.Maps, buffers),
		leases:           leases.NewKeeper(c.Meta, leaseLife, c.Log),
		leaseLife:        leaseLife,
		readings:         readings{open: map[readingKey]*reading{}},
		readingPatience:  progressPatience,
		smallCluster:     c.SmallCluster,
		cores:            c.Cores,
		transactionLife:  cmp.Or(c.TransactionLife, defaultTransactionLife),
		changes:          admission.NewShares("changes", part),
		smallUploads:     admission.NewShares("small publishes", 2*part),
		largeUploads:     admission.NewShares("uploads", 2*part),
		intake:           block.NewBuffers(3 * part),
		fetched:          admission.NewShares("downloads", 8*part),
		filling:          admission.NewShares("large blocks", fillingBytes),
		unheld:           semaphore.NewWeighted(2 * part),
		mostFillingBytes: fillingBytes * 3 / 4,
		buffers:          buffers,
		spool:            c.Spool,
		records:          newRecords(c.Log),
	}
	g.asker = confirm.Asker{Meta: c.Meta, Packs: g.packs}
	g.commits, g.reads = newLimiters(cmp.Or(c.QueueDelay, DefaultQueueDelay))
	g.batches = batcher{g: g, beat: cmp.Or(c.Beat, DefaultBeat), unproposed: map[uint32]int{}}
	ctx, stop := context.WithCancel(context.Background())
	g.meter, g.stopMeter = newMeter(), stop
	go g.meter.run(ctx, g.reportLoad)
	return g
}

// Close stops renewing leases. Their leaders end them.
func (g *Gateway) Close() {
	g.stopMeter()
	g.leases.Close()
}

// borrow takes a buffer, or refuses the request if none comes free soon.
func (g *Gateway) borrow(ctx context.Context, from *block.Buffers, n int) ([]byte, error) {
	if buffer, ok := from.TryGet(n); ok {
		return buffer, nil
	}
	ctx, cancel := context.WithTimeout(ctx, memoryPatience)
	defer cancel()
	buffer, err := from.Get(ctx, n)
	if err != nil {
		g.refusals.buffers.Add(1)
	}
	return buffer, err
}

// lookup finds a namespace in this node's map. Only the root can say that there is none.
func (g *Gateway) lookup(ctx context.Context, name string) (*clusterpb.Namespace, error) {
	if ns := g.maps.Map().Namespace(name); ns != nil {
		g.meter.count(ns.Id)
		return g.keepTo(ctx, ns)
	}
	ns, err := g.lookupFresh(ctx, name)
	if err != nil {
		return nil, err
	}
	return g.keepTo(ctx, ns)
}

func (g *Gateway) lookupFresh(ctx context.Context, name string) (*clusterpb.Namespace, error) {
	if err := names.CheckNamespace(name); err != nil {
		return nil, err
	}
	if _, err := g.meta.Refresh(ctx); err != nil {
		return nil, err
	}
	if ns := g.maps.Map().Namespace(name); ns != nil {
		return ns, route.Permitted(ctx)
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
	err = g.unbind(ctx, ns, &query.Ref)
	if diff := query.GetDiff(); diff != nil && err == nil {
		err = g.unbind(ctx, ns, &diff.FromRef)
	}
	if err != nil {
		return nil, err
	}
	fixed := func(ref string) bool { return !names.IsMoving(ref) && !names.IsTransaction(ref) }
	for poll := newPoll(true); ; {
		if fixed(query.Ref) && (query.GetDiff() == nil || fixed(query.GetDiff().FromRef)) {
			answer, err = g.askFixed(ctx, ns, query)
		} else {
			answer, err = g.meta.QueryWithin(ctx, ns, query, g.batches.untilProposal(ns))
		}
		for _, ref := range []string{query.Ref, query.GetDiff().GetFromRef()} {
			if !answer.GetRenew() || !names.IsTransaction(ref) {
				continue
			}
			if _, renewErr := g.renew(ctx, ns, ref); errs.Is(renewErr, errs.Full) {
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
