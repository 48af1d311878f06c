// Package replicas owns where the replicas and leaders of all groups are, the root's among them. It replaces those
// that are lost, away or draining, keeps each group across machines and zones, and gathers groups in homes: triples of
// nodes (homes.go) that are evened out by load and bytes (balance.go), and have a few gateways (gateways.go) and cells (cells.go) each.
//
// The map lists each replica with a stage, which only goes forward. The root's leader sees all groups and decides
// (plan.go, spread.go). Each group's leader makes Raft agree with the map, and reports when it does (step.go):
//
//	the root's leader:   enlist ▼                              dismiss ▼
//	                          learner ──▶ admitted ──▶ voter ──────▶ leaving ──▶ unlisted: its node drops it
//	the group's leader:         add    ▲   promote  ▲                 remove  ▲
//	                                 admit       confirm                   strike
//
// It promises that a Raft ID is used once, that a working voter leaves only after its successor has the vote,
// that no node erases a replica which its group has not removed, and that an even cluster is left alone.
package replicas

import (
	"context"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tidewater-imaging/varve/internal/base/transport"
	"github.com/tidewater-imaging/varve/internal/metadata/cluster"
	"github.com/tidewater-imaging/varve/internal/metadata/consensus"
	"github.com/tidewater-imaging/varve/internal/metadata/route"
)

// Config is what a meta node needs to do its part.
type Config struct {
	Net  *transport.Net
	Host *consensus.Host
	Maps *cluster.Cache
	Meta *route.Client
	// LowOnRoom reports whether a node has only the room that is kept for deleting.
	LowOnRoom func(node uint32) bool
	// Pace, if set, is this node's. It may be unable to tell the root, as when it leads that.
	Pace cluster.Pace
	// DownAfter is the unit of the timeouts. ReplaceAfter is how long a node may stay down and keep its small replicas (waiting.go),
	// and how long it must stay up to be given its share.
	DownAfter, ReplaceAfter time.Duration
	// SingleVoter says that this node serves as a group's only voter even after a restart. Such a group must never gain another.
	SingleVoter bool
	Log         *slog.Logger
}

// Manager is a meta node's part. It must be closed before its Host, whose replicas would else seem lost.
type Manager struct {
	Config
	self    transport.Peer
	clocks  *clocks
	loads   *loads
	sizes   sizes
	reports reports
	// settledEpoch is that of the last map in which this node, as the root's leader, found the root as it should be.
	settledEpoch atomic.Uint64

	leads, moving atomic.Int64
	promoted      atomic.Uint64

	stop    context.CancelFunc
	running sync.WaitGroup
}

// Start begins the work.
func Start(config Config) *Manager {
	ctx, stop := context.WithCancel(context.Background())
	s := &Manager{Config: config, self: config.Net.Self(), loads: newLoads(), clocks: newClocks(config.DownAfter, config.ReplaceAfter), reports: newReports(), stop: stop}
	s.Net.Handle(cluster.KindLoadReport, s.loads.hear)
	s.sizes.bytes = map[uint64]uint64{}
	s.Net.Handle(kindSizes, s.sizes.hear)
	s.running.Go(func() { s.tellSizes(ctx) })
	s.running.Go(func() { s.decide(ctx) })
	s.running.Go(func() { newReconciler(s).run(ctx) })
	s.running.Go(func() { s.sendReports(ctx) })
	s.running.Go(func() { s.relist(ctx) })
	return s
}

// Close returns once the work has stopped.
func (s *Manager) Close() {
	s.stop()
	s.running.Wait()
}

// RootSettled reports whether this node, as the root's leader, wants no change to the root's replicas.
func (s *Manager) RootSettled() bool { return s.settledEpoch.Load() == s.Maps.Map().Epoch() }

// Figures are for metrics.
type Figures struct {
	// Leads counts the namespaces that this node leads, and Moving the groups that it leads whose members are changing.
	Leads, Moving int64
	// Promoted counts the learners that it has made voters, and HandOvers the times that a leader has made way for it.
	Promoted, HandOvers uint64
}

// Figures returns them as they are now.
func (s *Manager) Figures() Figures {
	return Figures{Leads: s.leads.Load(), Moving: s.moving.Load(), Promoted: s.promoted.Load(), HandOvers: s.Host.HandOvers()}
}

// leading also returns the replica's status.
func (s *Manager) leading(group uint64) (consensus.Status, bool) {
	status, hosted := s.Host.Status(group)
	return status, hosted && status.Leader == status.Self
}

// lookEvery is the time between two looks while nothing happens. A look wakes no group, and sends nothing.
func (s *Manager) lookEvery() time.Duration { return min(s.DownAfter/6, 500*time.Millisecond) }

// pause waits until the time has passed or ctx has ended.
func pause(ctx context.Context, limit time.Duration) {
	timer := time.NewTimer(limit)
	defer timer.Stop()
	select {
	case <-ctx.Done():
	case <-timer.C:
	}
}
