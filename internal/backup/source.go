package backup

import (
	"context"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tidewater-imaging/varve/internal/base/background"
	"github.com/tidewater-imaging/varve/internal/base/pulse"
	"github.com/tidewater-imaging/varve/internal/base/transport"
	"github.com/tidewater-imaging/varve/internal/metadata/cluster"
	"github.com/tidewater-imaging/varve/internal/metadata/consensus"
	"github.com/tidewater-imaging/varve/proto/backuppb"
	"github.com/tidewater-imaging/varve/proto/clusterpb"
)

// Replicas is what a source needs of its node's groups. The first five are those of a consensus.Host.
type Replicas interface {
	Status(group uint64) (consensus.Status, bool)
	ReadApplied(group, after, upTo uint64, maxBytes int, visit func(consensus.Command)) (consensus.Position, error)
	Export(group uint64) (consensus.Export, error)
	ExportFrozen(ctx context.Context, group uint64) (consensus.Export, error)
	RowsBytes(group uint64) int64
	// Logged is at least as new as an earlier Status.
	Logged(group uint64) (logged Logged, open bool)
	// LeastBase is the entry before which a base would keep an upgrade from being finished, or 0.
	LeastBase(group uint64) uint64
	// Note proposes an entry that raises BackedUp and KeepersEpoch.
	Note(group, backedUp, keepersEpoch uint64, done func(error))
	// ChangeKeepers asks the root.
	ChangeKeepers(context.Context, []*clusterpb.KeepersChange) error
}

// Logged is what a namespace's header says of its backup.
type Logged struct{ SnapshotsIndex, BackedUp, KeepersEpoch, KeepersIndex uint64 }

// SourceConfig is what a meta node needs to back its namespaces up.
type SourceConfig struct {
	Net  *transport.Net
	Maps *cluster.Cache
	Log  *slog.Logger
	// Every is how often entries are sent. Once in RecheckEvery, the keepers of idle namespaces are asked what they hold.
	Every, RecheckEvery time.Duration
	// StandInAfter is how long a snapshot waits for the root, before a keeper in maintenance gets a stand-in after all. Zero means the default.
	StandInAfter time.Duration
}

// Source is a meta node's part: it backs up the namespaces that it leads, and hears how far the others are.
// A nil Source backs nothing up, and holds nothing back.
//
// One goroutine decides everything. It looks only at groups that have changed, and waits for no keeper.
type Source struct {
	SourceConfig
	marks     marks
	figures   atomic.Pointer[Figures]
	sentBytes atomic.Uint64
	resting   chan struct{}
	// underWay has a *baseUnderWay for each that is being sent.
	underWay sync.Map

	mu    sync.Mutex
	inbox []func()
	wake  chan struct{}

	// The rest belongs to Run.
	ctx        context.Context
	replicas   Replicas
	helpers    sync.WaitGroup
	groups     map[uint64]*group
	unsettled  map[uint64]*group
	homeless   map[uint64]bool // those with a replica on every store
	due        []*group
	lanes      map[transport.Peer]*lane
	news       map[transport.Peer]*backuppb.Marks
	bases      int
	needBases  []*group
	placements placements
	contents   pairs
	// changes wait while others are on their way to the root.
	changes  []*clusterpb.KeepersChange
	changing bool
}

// NewSource returns one that takes note of changes, and does nothing about them until Run.
func NewSource(config SourceConfig) *Source {
	s := &Source{
		SourceConfig: config, wake: make(chan struct{}, 1), resting: make(chan struct{}, 1), homeless: map[uint64]bool{},
		marks:  marks{byGroup: map[uint64]Mark{}, waiters: map[uint64][]*waiter{}},
		groups: map[uint64]*group{}, unsettled: map[uint64]*group{}, lanes: map[transport.Peer]*lane{}, news: map[transport.Peer]*backuppb.Marks{},
	}
	s.figures.Store(&Figures{})
	s.Net.Handle(kindMarks, s.hearMarks)
	return s
}

// Changed says that a replica has applied something. The flag is the replica's own, and makes all but one call in a round free.
func (s *Source) Changed(id uint64, noted *atomic.Bool) {
	if s != nil && !noted.Load() && !noted.Swap(true) {
		s.mu.Lock()
		defer s.mu.Unlock()
		s.inbox = append(s.inbox, func() { g := s.unsettle(id); g.noted = append(g.noted, noted) })
	}
}

// Forget is for a replica that has been dropped.
func (s *Source) Forget(id uint64) {
	if s != nil {
		s.post(func() { s.unsettle(id) })
	}
}

// Covers reports whether an entry is known to be backed up, or the root knows that it cannot be.
func (s *Source) Covers(id, index uint64) bool {
	if s == nil {
		return true
	}
	mark, _ := s.marks.of(id)
	return covers(mark.Removed, index)
}

// Await has entries that this node has applied backed up at once. done is called once, maybe before Await returns, and must not block.
func (s *Source) Await(id uint64, mark Mark, timeout time.Duration, done func(backedUp bool)) {
	if s == nil || !s.marks.await(id, mark, timeout, done) {
		done(true)
		return
	}
	s.post(func() { s.refresh(s.unsettle(id)) })
}

func (s *Source) hearMarks(_ transport.Peer, data []byte, reply transport.Reply) {
	if reply != nil {
		defer reply(nil, nil)
	}
	heard := &backuppb.Marks{}
	if heard.UnmarshalVT(data) != nil {
		return
	}
	for _, mark := range heard.Marks {
		s.marks.raise(mark.Group, Mark{mark.Index, max(mark.Index, mark.Waived)})
		if max(mark.Index, mark.Waived) == 0 {
			s.post(func() {
				g := s.unsettle(mark.Group)
				g.asked = true
				s.refresh(g)
			})
		}
	}
}

func (s *Source) post(event func()) {
	s.mu.Lock()
	s.inbox = append(s.inbox, event)
	s.mu.Unlock()
	select {
	case s.wake <- struct{}{}:
	default:
	}
}

// Run works until the context ends.
func (s *Source) Run(ctx context.Context, replicas Replicas) {
	if s == nil {
		return
	}
	s.ctx, s.replicas = ctx, replicas
	defer s.helpers.Wait()
	rounds, rechecks := pulse.NewTicker(s.Every), pulse.NewTicker(s.RecheckEvery)
	defer rounds.Stop()
	defer rechecks.Stop()
	changed := s.Maps.Changed()
	for followed := s.Maps.Map(); ; s.work() {
		select {
		case <-ctx.Done():
			return
		case <-s.wake:
			s.takeEvents()
		case <-changed:
			changed = s.Maps.Changed()
			followed = s.follow(followed)
		case <-rechecks.C:
			s.recheck()
		case <-rounds.C:
			s.takeEvents()
			s.count()
			for _, g := range s.unsettled {
				s.beginRound(g)
			}
		}
	}
}

func (s *Source) takeEvents() {
	s.mu.Lock()
	events := s.inbox
	s.inbox = nil
	s.mu.Unlock()
	for _, event := range events {
		event()
	}
}

// follow has the groups looked at whose keepers may have changed with the map.
func (s *Source) follow(before *cluster.Map) *cluster.Map {
	m := s.Maps.Map()
	if m != before {
		for id := range s.groups {
			if m.FatesEpoch() != before.FatesEpoch() || m.NamespaceByID(id).GetEpoch() != before.NamespaceByID(id).GetEpoch() {
				s.schedule(s.unsettle(id))
			}
		}
	}
	return m
}

func (s *Source) recheck() {
	for id := range s.groups {
		for _, c := range s.unsettle(id).copies {
			c.doubt()
		}
	}
}

// unsettle has a group looked at in each round, until nothing is left to do for it.
func (s *Source) unsettle(id uint64) *group {
	if s.groups[id] == nil {
		s.groups[id] = &group{id: id}
	}
	s.unsettled[id] = s.groups[id]
	return s.groups[id]
}

func (s *Source) schedule(g *group) {
	if !g.due {
		g.due, s.due = true, append(s.due, g)
	}
}

// work visits the groups that are due, and then sends each node one message for all of them.
func (s *Source) work() {
	var slice background.Slice
	for g := s.nextDue(); g != nil; g = s.nextDue() {
		slice.GiveWay()
		if s.groups[g.id] == g {
			s.visit(g)
		}
	}
	for _, l := range s.lanes {
		s.dispatch(l)
	}
	for peer, news := range s.news {
		s.Net.Send(peer, transport.Control, kindMarks, news) // A follower that misses them asks.
	}
	clear(s.news)
	s.sendChanges()
}

func (s *Source) nextDue() (g *group) {
	if len(s.due) > 0 {
		g, s.due = s.due[0], s.due[1:]
		g.due = false
	} else if len(s.needBases) > 0 && s.bases < maxNeededBases {
		g, s.needBases = s.needBases[0], s.needBases[1:]
		g.inLine = false
	}
	return g
}

func (s *Source) tell(replica consensus.ReplicaID, id uint64, mark Mark) {
	peer, told := replica.Peer(), &backuppb.Mark{Group: id, Index: mark.Made}
	if mark.Removed > mark.Made {
		told.Waived = mark.Removed
	}
	s.news[peer] = &backuppb.Marks{Marks: append(s.news[peer].GetMarks(), told)}
}
