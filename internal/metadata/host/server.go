// Package host is the server's half of the metadata: it serves the two state machines, the root's and each
// namespace's, from the replicas on this node. Package route is the client's half.
//
// A host adds what a state machine cannot have. It admits a command (admit.go, room.go), stamps its entry with logged
// time (replica.go), and gives a result or an answer only once a second replica has cross-checked it (second*.go). It makes
// reads fresh (query.go). As a leader it tells a namespace's log of the nodes, ends idle leases, and drives large
// commits and expiry (lead.go, duties.go). A command comes in at Server.propose, and a query at Server.query.
package host

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tidewater-imaging/varve/internal/backup"
	"github.com/tidewater-imaging/varve/internal/base/admission"
	"github.com/tidewater-imaging/varve/internal/base/errs"
	"github.com/tidewater-imaging/varve/internal/base/recycle"
	"github.com/tidewater-imaging/varve/internal/base/stages"
	"github.com/tidewater-imaging/varve/internal/base/transport"
	"github.com/tidewater-imaging/varve/internal/metadata/cluster"
	"github.com/tidewater-imaging/varve/internal/metadata/consensus"
	"github.com/tidewater-imaging/varve/internal/metadata/level"
	"github.com/tidewater-imaging/varve/internal/metadata/namespace/schema"
	"github.com/tidewater-imaging/varve/internal/metadata/route"
	"github.com/tidewater-imaging/varve/internal/metadata/tables"
	"github.com/tidewater-imaging/varve/proto/clusterpb"
	"github.com/tidewater-imaging/varve/proto/metapb"
)

// Config is what the meta role needs. Tick, Beat, MaxLogBytes and Stages are those of consensus.Config.
type Config struct {
	FS          vfs.FS
	Dir         string
	Net         *transport.Net
	Maps        *cluster.Cache
	Log         *slog.Logger
	Tick, Beat  time.Duration
	MaxLogBytes int64
	Stages      *stages.Times
	MustExist   bool
	// ReserveBytes is what a store on the same disk leaves free. Unless it is 0, Usage measures that disk.
	ReserveBytes int64
	Usage        func() (vfs.DiskUsage, error)
	// BallastBytes, unless nil, is the room that Usage counts as used, and that FS can have when the disk is full.
	BallastBytes func() uint64
	// CompareEvery and ScrubEvery are those of consensus.Config.
	CompareEvery, ScrubEvery time.Duration
	// So are KeptLogBytes, MemoryBytes, Recovering and Directory.
	KeptLogBytes int64
	MemoryBytes  int64
	Recovering   bool
	Directory    consensus.Directory
	// NameRest is how long a deleted namespace's name rests. 0 means two hours.
	NameRest time.Duration
	// MayBeOutgrown keeps a group's only voter from serving clients (lone.go).
	MayBeOutgrown bool
	// BackupEvery is how often the namespaces are backed up. 0 means never.
	BackupEvery time.Duration
	// Suggest is told where the root's rows have each member. It may be nil.
	Suggest func(node uint32, address string)
	// Withdrawals are those of the process's earlier Servers, or nil.
	Withdrawals *Withdrawals
}

// Server is a node's meta role.
type Server struct {
	host *consensus.Host
	net  *transport.Net
	maps *cluster.Cache
	log  *slog.Logger

	replicas  sync.Map // group → *replica, for namespaces
	untidy    sync.Map // of groups
	asking    sync.Map // likewise
	owing     sync.Map // group → uint64, for those whose staged commit has yet to write so many bytes
	asked     chan struct{}
	shares    *workerShares
	looks     chan struct{} // one for each that is under way
	prompts   chan *replica
	elections chan *metapb.Election
	agenda    agenda
	news      lastNews
	garbage   garbage
	batches   *admission.Limiter
	room      room
	root      rootMaps
	uptime    consensus.Uptime
	// lateNode is the last whose opinion of a query was late. It is not asked first.
	lateNode atomic.Uint32
	// withdrawals are the removals that this node has been told of, beside its logs.
	withdrawals *Withdrawals
	unconfirmed unconfirmedReads
	// suggest and mayBeOutgrown are those of Config.
	suggest       func(node uint32, address string)
	mayBeOutgrown bool
	// refounded has the groups whose new eras this Server has begun.
	refounded sync.Map
	// listedUntil has the next era's first generation, for each group that listed this node's replica when its era ended.
	listedUntil sync.Map
	// backups is nil if none are made. restoring has the groups that are being read back from one, and whether an attempt has ended.
	backups   *backup.Source
	restoring sync.Map
	// committed is what TakeCommitted reports.
	committed atomic.Bool
	// opened is set once host is. Replicas apply their logs before that.
	opened  atomic.Bool
	ctx     context.Context // it ends with Close
	stop    context.CancelFunc
	running sync.WaitGroup
}

// Open brings back the node's replicas and serves them.
func Open(c Config) (*Server, error) {
	s := &Server{
		net: c.Net, maps: c.Maps, log: c.Log, mayBeOutgrown: c.MayBeOutgrown, suggest: c.Suggest,
		shares:  newWorkerShares(newWorkers()),
		asked:   make(chan struct{}, 1),
		looks:   make(chan struct{}, maxLooks),
		prompts: make(chan *replica, maxWaitingPrompts),
		batches: admission.NewLimiter("commits", queueDelay),

		elections:   make(chan *metapb.Election, maxUntoldElections),
		withdrawals: cmp.Or(c.Withdrawals, new(Withdrawals)),
	}
	s.root.wake, s.root.advanced = make(chan struct{}, 1), make(chan struct{})
	ctx, stop := context.WithCancel(context.Background())
	s.ctx, s.stop = ctx, stop
	s.room = room{usage: c.Usage, owed: s.OwedBytes, keptBytes: uint64(min(c.ReserveBytes/4*3, maxKeptBytes)), tell: s.tellShort, closed: ctx.Done()}
	s.room.ballastBytes = c.BallastBytes
	s.backups = newBackups(c)
	host, err := consensus.Open(consensus.Config{
		Uptime: &s.uptime, Outage: s.stopClock, Elected: s.noteElection, Stages: c.Stages,
		FS: c.FS, Dir: c.Dir, Net: c.Net, Log: c.Log, Tick: c.Tick, Beat: c.Beat, MaxLogBytes: c.MaxLogBytes, Open: s.openMachine,
		KeptLogBytes: c.KeptLogBytes, SpareBytes: func() int64 { return s.room.spareBytes(c.ReserveBytes) },
		AtLevelThree: func() bool { return c.Maps.Map().ClusterLevel() >= level.Three },
		Heal:         true, CompareEvery: c.CompareEvery, ScrubEvery: c.ScrubEvery,
		Parts: schema.Parts(), Unordered: schema.Unordered(), History: schema.History(), Passing: schema.Passing(), MemoryBytes: c.MemoryBytes,
		MustExist: c.MustExist, Recovering: c.Recovering, Directory: c.Directory,
	})
	if err != nil {
		stop()
		return nil, err
	}
	s.host = host
	s.opened.Store(true)
	s.running.Go(func() { s.followDirectory(ctx) })
	s.running.Go(func() { s.secondMaps(ctx) })
	s.running.Go(func() { s.dropArchived(ctx) })
	s.running.Go(func() { s.countRest(ctx, cmp.Or(c.NameRest, defaultNameRest)) })
	s.running.Go(func() { s.lead(ctx) })
	s.running.Go(func() { s.tellElections(ctx) })
	s.running.Go(func() { s.backups.Run(ctx, backedUp{host, s}) })
	s.running.Go(s.room.keepWatch)
	for range queryWorkers {
		s.running.Go(s.shares.workers.work)
	}
	s.handle(route.KindPropose, s.propose)
	s.handle(route.KindQuery, s.query)
	s.net.Handle(route.KindPresent, s.handlePresent)
	s.net.Handle(kindShort, s.handleShort)
	s.net.Handle(route.KindMotion, s.handleMotion)
	s.handle(route.KindLook, func(c call) { s.look(ctx, c) })
	s.handle(route.KindCommitted, s.tellCommitted)
	s.handle(route.KindWithdraw, func(c call) { s.withdraw(ctx, c) })
	return s, nil
}

// Host returns the node's Raft groups.
func (s *Server) Host() *consensus.Host { return s.host }

// Close stops every replica.
func (s *Server) Close() error {
	s.stop()
	s.host.Stop() // A replica that is being made or dropped may be waiting for room.
	s.shares.workers.close()
	s.running.Wait()
	return s.host.Close()
}

func (s *Server) openMachine(group uint64, rows *tables.Reader) (consensus.Machine, error) {
	if group == cluster.RootGroup {
		return s.openRoot(rows)
	}
	r, err := s.openReplica(group, rows)
	if err != nil {
		return nil, err
	}
	s.replicas.Store(group, r)
	s.noteOwed(group, r.machine.OwedBytes())
	s.room.keepForDeleting(r.deleting, r.machine.DeletionBytes())
	if r.now().SealIndex != 0 {
		s.agenda.add(r) // It may never apply another entry.
	}
	return r, nil
}

func (s *Server) replica(group uint64) *replica {
	found, _ := s.replicas.Load(group)
	r, _ := found.(*replica)
	return r
}

// call is a request that awaits its reply.
type call struct {
	*metapb.Request
	server *Server
	reply  transport.Reply
	from   uint32
}

func (s *Server) handle(kind transport.Kind, serve func(call)) {
	s.net.Handle(kind, func(from transport.Peer, data []byte, reply transport.Reply) {
		if reply == nil {
			return
		}
		if kind == route.KindPropose {
			defer recycle.Put(data) // The entry is a copy. Any other request keeps its bytes.
		}
		request := &metapb.Request{}
		if err := request.UnmarshalVTUnsafe(data); err != nil {
			reply(nil, errs.New(errs.Invalid, "malformed request: %v", err))
			return
		}
		if err := s.screenLone(kind, from, request); err != nil {
			reply(nil, err)
			return
		}
		serve(call{request, s, reply, from.Node})
	})
}

func (c call) answer(result route.Encodable, leader consensus.ReplicaID) {
	wait := takeWait(result)
	c.sendAfter(wait, route.EncodeBorrowing(result), leader)
}

func (c call) sendBorrowed(body []byte, leader consensus.ReplicaID) {
	c.reply(&metapb.Reply{Body: body, Leader: uint64(leader)}, nil)
	recycle.Put(body)
}

// refuse replies with an error of consensus. Whatever is not known to have done nothing is in doubt.
func (c call) refuse(err error) {
	if notLeader, ok := errors.AsType[*consensus.NotLeader](err); ok {
		c.reply(&metapb.Reply{Elsewhere: true, Leader: uint64(notLeader.Leader)}, nil)
	} else if errors.Is(err, consensus.ErrNoGroup) {
		c.reply(&metapb.Reply{Elsewhere: true, Absent: true}, nil)
	} else {
		c.reply(nil, errs.From(err, errs.Unknown))
	}
}

func (s *Server) propose(c call) {
	var entry []byte
	done := func(result any, err error) {
		recycle.Put(entry)
		if err != nil {
			c.refuse(err)
		} else {
			c.answer(result.(route.Encodable), 0)
		}
	}
	if c.Group == cluster.RootGroup {
		s.proposeToRoot(c.Body, done)
		return
	}
	r := s.replica(c.Group)
	if r == nil {
		c.refuse(consensus.ErrNoGroup)
		return
	}
	// A replica that does not lead must say who does, whatever its own disk and rows have.
	next := func() (uint32, uint64) {
		now := r.now()
		return max(now.Level, s.maps.Map().ClusterLevel()), now.LoggedMs
	}
	if err := cmp.Or(s.admitToRoom(c.Group, c.Body), r.machine.Admit(c.Body, next)); err != nil {
		if status, _ := s.host.Status(c.Group); status.Leader == status.Self {
			c.refuse(err)
			return
		}
	}
	if c.Refusable {
		var err error
		done, err = s.admit(c.Group, done)
		if err != nil {
			c.refuse(err)
			return
		}
	} else if err := s.admitSnapshot(c.Group, c.Body); err != nil {
		c.refuse(err)
		return
	}
	if s.log.Enabled(context.Background(), slog.LevelDebug) {
		done = s.logRequests(c, done)
	}
	s.tellStores(c.Group, r)
	r.stamping.Lock()
	defer r.stamping.Unlock()
	entry = r.stamp(c.Body)
	if c.Refusable {
		s.host.ProposeBatch(c.Group, entry, c.from, done)
	} else {
		s.host.ProposeChecked(c.Group, entry, done)
	}
}

func (s *Server) proposeToRoot(body []byte, done func(any, error)) {
	command := &clusterpb.Command{}
	err := command.UnmarshalVT(body)
	if err == nil {
		body, err = cluster.NewEntry(command)
	}
	if err != nil {
		done(nil, errs.New(errs.Invalid, "the root cannot read the command: %v", err))
		return
	}
	s.host.ProposeChecked(cluster.RootGroup, body, done)
}
