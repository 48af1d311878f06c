// Package membership owns a node's place in the cluster: how it becomes a member, who watches it, and how the
// map reaches it.
//
// A Newcomer founds a cluster or joins one. From then on a Member:
//
//   - pings a few fixed peers, and tells the root when a mark looks wrong (watch.go, graph.go);
//   - passes changes of the map on to those peers, and saves the map (spread.go, disk.go);
//   - keeps its links to its cell and its homes open (warm.go);
//   - tells the time of day by those peers' clocks as well as its own (clock.go);
//   - keeps its own record true (self.go), and finds the others again if it loses them (greet.go);
//   - while it leads the root, marks nodes down and up (judge.go) and declares them dead (declare_dead.go).
//
// It promises that an idle node's work does not grow with the cluster, that the root hears only of changes,
// and that a mark needs most of the watchers that can be asked. Marks are hints for placement and repair:
// no answer's truth depends on them.
package membership

import (
	"context"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sync/errgroup"

	"github.com/tidewater-imaging/varve/internal/base/transport"
	"github.com/tidewater-imaging/varve/internal/metadata/cluster"
	"github.com/tidewater-imaging/varve/internal/metadata/consensus"
	"github.com/tidewater-imaging/varve/internal/metadata/route"
	"github.com/tidewater-imaging/varve/internal/storage/store"
	"github.com/tidewater-imaging/varve/proto/clusterpb"
	"github.com/tidewater-imaging/varve/proto/membershippb"
)

const (
	kindPing    = transport.KindMembership + iota // Ping, answered by a Ping unless it is a push
	kindFetch                                     // Ping, answered by a Delta
	kindDoubt                                     // Doubt, one way, to the root's replicas
	kindInquire                                   // Doubt, answered by a Testimony
	kindSave                                      // Ping, answered once the map is synced up to its epoch
	kindWord                                      // empty, answered by a Word
)

// Config is what a node needs both before and after it is a member.
type Config struct {
	FS  vfs.FS
	Dir string
	// Address is where other nodes reach this one.
	Address string
	// Join holds the addresses of some other nodes. It may hold this node's too.
	Join []string
	// DownAfter is how long a node may be silent before it is marked down.
	DownAfter time.Duration
	// RepairAfter is how long a node may be down before it is declared dead.
	RepairAfter time.Duration
	// Cores is what the node says of itself, or 0.
	Cores uint32
	// Formats names what this build stores and sends. Members serve together only if they agree on it.
	Formats string
	// Reinstate lets a directory that only the counter has found old go on as it was, and reports whether it is one.
	Reinstate func() (bool, error)
	// Dial is nil for TCP.
	Dial Dial
	Log  *slog.Logger
}

// round is the time between two pings of a peer.
func (c Config) round() time.Duration { return min(c.DownAfter/6, time.Second) }

// Parts are the parts of a running node that a Member works with.
type Parts struct {
	Identity  *membershippb.Identity
	Net       *transport.Net
	Maps      *cluster.Cache
	Addresses *Addresses
	Meta      *route.Client
	// Screen is that of the Net. A caller that it refuses is given no map.
	Screen func(peer transport.Peer, address string) error
	// Host is nil without the meta role, and Room and StoreDead without the store role.
	Host      *consensus.Host
	Room      func() store.Room
	StoreDead func() bool
	// MetaLow reports whether the log's disk has only the room that is kept for deleting. It comes with Host.
	MetaLow func() bool
	// Pace may be nil.
	Pace cluster.Pace
	// FenceStore returns once the store erases nothing more on the word of an era that the map shows to have ended. It may be nil.
	FenceStore func() error
	// CheckReplaceable fails while a store that is down may hold the last copy of something.
	CheckReplaceable func(context.Context, *clusterpb.Node) error
	// CheckOutdated fails while a node's disk that seems old may have commits that its groups lack. If one is known to lack
	// some, or has no majority without it, the code is errs.Damaged, by which the disk goes on as it was.
	// With rootIsDown it goes by a map that may be old, and so looks at the root alone.
	CheckOutdated func(ctx context.Context, greeter *Greeter, node *clusterpb.Node, rootIsDown bool) error
	// RootSettled reports whether the root's replicas are where they should be. It comes with Host.
	RootSettled func() bool
	// MayBeOutgrown reports whether this node is the root's only voter, on a disk that may be an old image. It comes with Host too.
	MayBeOutgrown func() bool
}

// Member does a node's share of the cluster's upkeep of itself.
type Member struct {
	Config
	Parts
	round   time.Duration
	self    transport.Peer
	greeter *Greeter

	// ahead holds a peer whose map is newer than can be reached by the deltas in hand.
	ahead  chan transport.Peer
	doubts chan *membershippb.Doubt
	// applications bounds the joins that are on their way to the root.
	applications chan struct{}
	// savedMachines are those of a map that the root's voters have saved, and that has enough of them for notaries.
	savedMachines atomic.Pointer[[]transport.Peer]

	// lowAgreedAt is when the record last said of the log's disk what was so. Only keepRecord uses it.
	lowAgreedAt time.Time

	mu      sync.Mutex
	watched map[transport.Peer]*watched
	// calledRound is the last in which another node's ping came.
	calledRound uint64
	rounds      uint64
	// lonelyRounds counts the rounds since any ping was answered.
	lonelyRounds int
	graph        *graph
	graphEpoch   uint64
	// fencedEpoch is that of the map at the last Fence.
	fencedEpoch uint64

	// saving is held while the map's file is written.
	saving sync.Mutex
	// savedEpoch is the file's, and closed says that the directory is no longer this member's. `saving` guards both.
	savedEpoch uint64
	closed     bool
	// saves bounds the deposits that wait.
	saves chan struct{}
}

// NewMember registers the member's handlers with the Net. Run does the rest.
func NewMember(config Config, parts Parts) *Member {
	m := &Member{
		Config: config, Parts: parts,
		round: config.round(), self: parts.Net.Self(), greeter: NewGreeter(config.Dial),
		ahead:        make(chan transport.Peer, 1),
		doubts:       make(chan *membershippb.Doubt, maxInquiries),
		applications: make(chan struct{}, maxApplications),
		saves:        make(chan struct{}, maxWaitingSaves),
		watched:      map[transport.Peer]*watched{},
		graph:        newGraph(nil),
	}
	m.Net.Handle(kindPing, m.handlePing)
	m.Net.Handle(kindFetch, m.handleFetch)
	m.Net.Handle(kindSave, m.handleSave)
	m.Net.Handle(kindDoubt, m.handleDoubt)
	m.Net.Handle(kindInquire, m.handleInquiry)
	return m
}

// Run works until ctx ends, and then returns nil. An error means that the node must stop.
func (m *Member) Run(ctx context.Context) error {
	group, ctx := errgroup.WithContext(ctx)
	loops := []func(context.Context){m.watch, m.pushMaps, m.fetchMaps, m.saveMaps, m.seek, m.keepWarm}
	if m.Host != nil {
		loops = append(loops, m.judge, m.declareDead, m.followMap)
	}
	for _, loop := range loops {
		group.Go(func() error {
			loop(ctx)
			return nil
		})
	}
	group.Go(func() error { return m.keepRecord(ctx) })
	group.Go(func() error { return m.awaitReplacement(ctx) })
	return group.Wait()
}

// currentGraph returns the graph of the newest map. Its records may be older, in ways that do not shape it.
func (m *Member) currentGraph() *graph {
	m.mu.Lock()
	defer m.mu.Unlock()
	if current := m.Maps.Map(); current.FatesEpoch() != m.graphEpoch {
		m.graph, m.graphEpoch = newGraph(current.Nodes()), current.FatesEpoch()
	}
	return m.graph
}

// pause waits until the time has passed, `wake` is ready or ctx has ended. It reports whether ctx goes on.
func pause(ctx context.Context, limit time.Duration, wake <-chan struct{}) bool {
	timer := time.NewTimer(limit)
	defer timer.Stop()
	select {
	case <-ctx.Done():
	case <-timer.C:
	case <-wake:
	}
	return ctx.Err() == nil
}
