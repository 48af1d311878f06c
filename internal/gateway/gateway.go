// Package gateway is where a job's request becomes shards and a commit, and where a read finds its bytes. It puts these parts together:
//
//   - commit takes every write to its namespace's log. To follow a publish, read commit/pipeline.go.
//   - upload turns a publish's bytes into packs on the stores.
//   - read finds files and sends their bytes, and lists.
//   - watch tells clients of new versions.
//   - heal mends lost files that came in parts, from uploads of their content.
//   - bind finds the namespace and the version that a request means, and asks that namespace.
//   - admit has the queues and the memory that requests share.
//
// By itself it does what needs the root group: it creates, lists and deletes namespaces, and reports their load.
//
// A gateway keeps nothing that must last, and never erases: what a failed publish leaves behind is its
// lease's garbage. It takes bytes only once it has the memory and the lease's budget for them.
package gateway

import (
	"cmp"
	"context"
	"log/slog"
	"time"

	"github.com/tidewater-imaging/varve/internal/base/stages"
	"github.com/tidewater-imaging/varve/internal/base/transport"
	"github.com/tidewater-imaging/varve/internal/gateway/admit"
	"github.com/tidewater-imaging/varve/internal/gateway/bind"
	"github.com/tidewater-imaging/varve/internal/gateway/commit"
	"github.com/tidewater-imaging/varve/internal/gateway/heal"
	"github.com/tidewater-imaging/varve/internal/gateway/read"
	"github.com/tidewater-imaging/varve/internal/gateway/upload"
	"github.com/tidewater-imaging/varve/internal/gateway/watch"
	"github.com/tidewater-imaging/varve/internal/metadata/cluster"
	"github.com/tidewater-imaging/varve/internal/metadata/consensus"
	"github.com/tidewater-imaging/varve/internal/metadata/consensus/quorum"
	"github.com/tidewater-imaging/varve/internal/metadata/route"
	"github.com/tidewater-imaging/varve/internal/storage/packs"
	"github.com/tidewater-imaging/varve/proto/clusterpb"
)

// DefaultLeaseLife is how long a lease outlives a node that has died.
const DefaultLeaseLife = time.Minute

// Config is what a gateway needs.
type Config struct {
	Net  *transport.Net
	Maps *cluster.Cache
	Meta *route.Client
	// Deposit, if not nil, has nodes outside the root save a map.
	Deposit func(context.Context, *transport.Net, *cluster.Map) error
	// Notaries, if not nil, chooses the set of a group with these voters.
	Notaries func(group uint64, voters []consensus.ReplicaID) quorum.Notaries
	// CheckNothingLeft fails if a namespace that has lost its replicas may yet be recovered.
	CheckNothingLeft func(context.Context, *clusterpb.Namespace) error
	// Stages, if not nil, is told how long requests wait.
	Stages *stages.Times
	// SmallCluster, if not 0, is the number of stores whose suggested protection is the default of new namespaces.
	SmallCluster int
	// MemoryBytes bounds what requests in flight may hold. 0 means admit.DefaultMemoryBytes.
	MemoryBytes int64
	// FixedCacheBytes is that of admit.Limits.
	FixedCacheBytes int64
	// Spool, if not nil, takes the large blocks that would be refused while others are arriving.
	Spool *upload.Spool
	// LeaseLife is how long a lease outlives a gateway that has died. 0 means a minute.
	LeaseLife time.Duration
	// TransactionLife is how long a transaction may idle unless its client says. 0 means an hour.
	TransactionLife time.Duration
	// Beat is how long a busy gateway gathers small publishes. 0 means commit.DefaultBeat.
	Beat time.Duration
	// Cores is how many the node has. 0 means many.
	Cores int
	// QueueDelay is the mean delay at which the commits of an overloaded namespace are held. 0 means admit.DefaultQueueDelay.
	QueueDelay time.Duration
	Log        *slog.Logger
}

// Gateway serves every namespace of a cluster. A door calls the part that it needs.
type Gateway struct {
	Namespaces *bind.Namespaces
	Commits    *commit.Pipeline
	Reads      *read.Reader
	Limits     *admit.Limits
	Records    *admit.Records

	net          *transport.Net
	maps         *cluster.Cache
	meta         *route.Client
	meter        *meter
	watchers     *watch.Watchers
	stopMeter    context.CancelFunc
	smallCluster int
	deposit      func(context.Context, *transport.Net, *cluster.Map) error
	notaries     func(group uint64, voters []consensus.ReplicaID) quorum.Notaries

	checkNothingLeft func(context.Context, *clusterpb.Namespace) error
}

// New starts a gateway.
func New(c Config) *Gateway {
	g := &Gateway{
		Limits: admit.NewLimits(c.MemoryBytes, c.QueueDelay), Records: admit.NewRecords(c.Log, c.Stages),
		net: c.Net, maps: c.Maps, meta: c.Meta, meter: newMeter(), smallCluster: c.SmallCluster, deposit: c.Deposit,
		checkNothingLeft: c.CheckNothingLeft, notaries: c.Notaries,
	}
	g.Limits.FixedCacheBytes = int(c.FixedCacheBytes)
	stores, leaseLife := packs.New(c.Net, c.Maps, g.Limits.Buffers), cmp.Or(c.LeaseLife, DefaultLeaseLife)
	g.Namespaces = bind.New(c.Maps, c.Meta, leaseLife, g.meter.count)
	g.Reads = read.New(g.Namespaces, c.Meta, stores, g.Limits, g.Records)
	g.Commits = commit.New(commit.Config{
		Net: c.Net, Meta: c.Meta, Packs: stores, Namespaces: g.Namespaces, Limits: g.Limits, Records: g.Records, Log: c.Log,
		Spool: c.Spool, Cores: c.Cores, LeaseLife: leaseLife, TransactionLife: c.TransactionLife, Beat: c.Beat,
	})
	ctx, stop := context.WithCancel(context.Background())
	g.stopMeter, g.Commits.OnWritten = stop, heal.New(ctx, g.Commits, g.Reads, c.Log).Offer
	g.watchers = watch.New(ctx, g.Reads.SharedNews, g.Reads.News)
	go g.meter.run(ctx, g.reportLoad)
	return g
}

// Close stops reporting load and renewing leases.
func (g *Gateway) Close() {
	g.stopMeter()
	g.Commits.Close()
}
