package consensus

import (
	"errors"
	"fmt"
	"math"
	"slices"
	"strings"
	"sync"
	"sync/atomic"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/tidewater-imaging/varve/internal/base/errs"
	"github.com/tidewater-imaging/varve/internal/base/prefetch"
	"github.com/tidewater-imaging/varve/internal/base/stages"
	"github.com/tidewater-imaging/varve/internal/metadata/consensus/backing"
	"github.com/tidewater-imaging/varve/internal/metadata/consensus/quorum"
	"github.com/tidewater-imaging/varve/internal/metadata/consensus/raftlog"
	"github.com/tidewater-imaging/varve/proto/consensuspb"
)

const (
	maxAppendBytes = 256 << 10
	// The window of appends that a follower has not yet answered.
	maxWindowMessages = 1024
	maxWindowBytes    = 16 << 20
	// maxApplyBytes bounds the entries in one batch of the tables, and so the time for which one group holds an applier.
	maxApplyBytes = 64 << 10
)

// replica is one run of a group's Raft state machine. Whatever stops it, it never runs again: a snapshot,
// for one, stops it and starts another from the disk.
type replica struct {
	host  *Host
	group uint64
	id    ReplicaID

	// For any goroutine.
	reason   atomic.Pointer[error] // why it has stopped
	unread   atomic.Bool           // that was a read error
	halted   atomic.Bool           // its host has had it stop
	revived  bool                  // under the group's lock: the next one is the same replica, even if either could not read its ID
	discards discards
	applied  atomic.Uint64
	settled  atomic.Uint64 // Raft has heard that the entries up to this one are applied, and reads the others when it campaigns
	wanted   atomic.Uint64 // a follower that is away or catching up needs the entries after this one
	fed      atomic.Uint64
	// lostTally has its rows counted at once, though the last round has only just ended.
	lostTally atomic.Bool
	headway   headway
	inFlight  load
	digests   digests
	marks     marks
	statusMu  sync.Mutex
	status    Status
	awaited   []ReplicaID // under statusMu: those without whom nothing is backed

	// For the appliers.
	applyWork
	applying sync.Mutex
	machine  Machine
	ahead    ahead
	rows     *consensuspb.Applied
	tally    *rowTally // nil in a small replica

	// The rest belongs to the loop.
	raft          *raft.RawNode
	entries       raftlog.Reader
	footprint     prefetch.Set
	seen          *consensuspb.Applied // the newest of rows that the loop has heard of
	marked        bool                 // it is on the loop's list for this turn
	mayApplyAhead bool
	stepped       bool // Raft may have something ready

	role         raft.StateType
	leader       ReplicaID
	term, commit uint64
	last         uint64 // the index of the last entry, synced or not
	lastTerm     uint64
	logWhole     bool // these are known, and nothing shows that the log has forgotten more
	announced    bool // what Raft has ready follows from an announcement alone
	// unsavedCommit is a state that differs from the log's only in the commit index, or is empty.
	unsavedCommit raftlog.Append

	waiting   []*proposal // not yet in the log
	proposed  []*proposal // in the log, in order
	reads     reads
	checks    crossCheck
	followers map[ReplicaID]*follower
	caughtUp  []ReplicaID
	inStep    []ReplicaID
	unaided   bool
	// graceTicks are what a new leader's followers have left to get in step.
	graceTicks int
	// offeredTerm is the last that a leader has asked it to take over in.
	offeredTerm uint64
	// abdicatedTerm is the last in which it has told another to stand, since it heard nobody.
	abdicatedTerm uint64
	lastLeader    ReplicaID
	idleness

	uncommitted uncommitted
	health
	backoff
	standing
	roster       roster
	backing      backing.Backing
	isListedLate bool // in loop.late
	outage       outage
}

func newReplica(h *Host, group uint64) *replica {
	r := &replica{host: h, group: group, followers: map[ReplicaID]*follower{}}
	r.backing = backing.New(backingView{r}, h.loop.outbox)
	return r
}

// load prepares the replica, before any other goroutine knows of it.
func (r *replica) load(campaign bool) error {
	h := r.host
	applied, err := h.reconcile(r.group)
	r.id, r.rows, r.seen = ReplicaID(applied.Replica), applied, applied
	r.status.Self = r.id
	// Even a replica that cannot start answers probes from its log.
	state := h.log.State(r.group)
	r.logWhole = state != nil && !state.Dropped && !errors.Is(err, errForgotten)
	if r.logWhole {
		entries := h.log.Reader(r.group)
		r.term = state.Term
		r.last, _ = entries.LastIndex()
		r.lastTerm, _ = entries.Term(r.last)
	}
	if err != nil {
		return err
	}
	r.applied.Store(applied.Index)
	r.settled.Store(applied.Index)
	if r.id.Peer() != h.config.Net.Self() {
		return errors.New("it belongs to another node or incarnation")
	}
	if applied.Index > 0 {
		rows := h.db.View(r.group)
		defer rows.Close()
		r.digests.disputed.Store(rows.Get([]byte(disputedKey), &consensuspb.Disputed{}))
		r.digests.saved.Store(r.digests.disputed.Load())
		if copied := (&consensuspb.Copied{}); rows.Get([]byte(copiedKey), copied) {
			r.digests.origin.Store(copied.Origin)
		}
		r.tally = loadTally(rows, applied.Index)
		r.machine, err = h.config.Open(r.group, rows)
		_, r.mayApplyAhead = r.machine.(AheadMachine)
		err = errors.Join(err, rows.Err())
		if err != nil {
			return err
		}
	}
	r.entries = h.log.Reader(r.group)
	if h.KeptLogBytes() > 0 && len(applied.Voters) > 1 {
		r.wanted.Store(state.BaseIndex)
	}
	// The commit index is synced late, so the tables may know better.
	r.commit = max(state.Commit, applied.Index)
	r.raft, err = raft.NewRawNode(r.raftConfig(&raftpb.HardState{Term: new(r.term), Vote: new(state.Vote), Commit: new(r.commit)}))
	if err != nil {
		return err
	}
	if campaign || len(applied.Voters) == 1 && applied.Voters[0] == applied.Replica {
		r.eagerTicks = 2 * electionTicks
	}
	r.storedTerm, r.storedVote = state.Term, state.Vote
	r.noteFootprint()
	r.loadUncommitted()
	r.publishMembers()
	r.publish()
	return r.loadChanges()
}

func (r *replica) raftConfig(hard *raftpb.HardState) *raft.Config {
	return &raft.Config{
		ID:                        uint64(r.id),
		ElectionTick:              electionTicks,
		HeartbeatTick:             heartbeatTicks,
		Storage:                   storage{Reader: r.entries, replica: r, hard: hard},
		Applied:                   r.seen.Index,
		AsyncStorageWrites:        true,
		MaxSizePerMsg:             maxAppendBytes,
		MaxCommittedSizePerReady:  maxApplyBytes,
		MaxUncommittedEntriesSize: math.MaxUint64, // Propose counts them, to refuse one at a time.
		MaxInflightMsgs:           maxWindowMessages,
		MaxInflightBytes:          maxWindowBytes,
		CheckQuorum:               true,
		PreVote:                   true,
		DisableProposalForwarding: true,
		StepDownOnRemoval:         true,
		Logger:                    raftLogger{log: r.host.config.Log, group: r.group},
	}
}

// storage is a replica's disk as Raft sees it.
type storage struct {
	raftlog.Reader
	replica *replica
	hard    *raftpb.HardState
}

func (s storage) InitialState() (*raftpb.HardState, *raftpb.ConfState, error) {
	return s.hard, confState(s.replica.seen), nil
}

// Snapshot only names a state. The rows are read when the stream begins, and may be newer by then.
func (s storage) Snapshot() (*raftpb.Snapshot, error) {
	seen := s.replica.seen
	return &raftpb.Snapshot{Metadata: &raftpb.SnapshotMetadata{Index: new(seen.Index), Term: new(seen.Term)}}, nil
}

// do runs a step on the loop, unless the replica has stopped, and has the loop look at the outcome.
func (r *replica) do(step func()) {
	if r.stopped() == nil {
		r.noteStep()
		r.guard(step)
		r.noteStep() // It may have drained Raft, and then called it again.
	}
}

func (r *replica) noteStep() {
	r.stepped = true
	r.host.loop.mark(r)
}

func (r *replica) guard(step func()) {
	if err := recovered(func() error { step(); return nil }); err != nil {
		r.stop(r.refusal(err))
	}
}

func (r *replica) stopped() error {
	if reason := r.reason.Load(); reason != nil {
		return *reason
	}
	return nil
}

// refusal logs why the replica cannot go on, and returns what its callers will be told.
func (r *replica) refusal(err error) error {
	r.noteCause(err)
	if r.host.stopped() == nil {
		r.host.config.Log.Error("a replica has stopped", "group", fmt.Sprintf("%x", r.group), "replica", r.id, "error", err)
	}
	headline, _, _ := strings.Cut(err.Error(), "\n")
	return errs.New(errs.Unavailable, "this replica of group %x has stopped: %s", r.group, headline)
}

// stop answers all who wait. Only the loop calls it.
func (r *replica) stop(reason error) {
	if !r.reason.CompareAndSwap(nil, &reason) {
		return
	}
	if r.leads() {
		r.nudge() // Idle followers would go on believing in it, since its node still answers.
	}
	delete(r.host.loop.awake, r)
	if r.host.stopped() == nil { // Else the reclaimer might use its last moments to retire a log that is kept.
		r.wanted.Store(0)
	}
	r.refuseWaiting(reason)
	for _, p := range slices.Concat(r.checks.held, r.proposed) {
		p.finish(nil, errs.New(errs.Unknown, "the command was proposed, but %v", reason))
	}
	r.proposed, r.checks = nil, crossCheck{}
	r.reads.failAll(reason)
	r.marks.failAll(reason)
	r.cancelSnapshots()
	r.host.uncommittedBytes.Add(-r.uncommitted.bytes)
	r.entries.Release(math.MaxUint64)
}

// advance hands on all that Raft has produced. It waits for none of it.
func (r *replica) advance() {
	r.drainIfStepped()
	r.beginRound()
	r.back()
	r.drainIfStepped()
	r.propose()
	r.drainIfStepped()
	r.dropFloorIfReached()
	r.publish()
}

// drainIfStepped spares the question to Raft, which touches much memory.
func (r *replica) drainIfStepped() {
	if r.stepped {
		r.drain()
	}
}

func (r *replica) drain() {
	for r.raft.HasReady() {
		ready := r.raft.Ready()
		r.observe(&ready)
		var candidacy []*raftpb.Message
		for _, m := range ready.Messages {
			if m.GetTo() == standIn {
				continue
			}
			switch m.GetType() {
			case raftpb.MsgVote:
				// Raft would ask for votes before its new term is durable. A candidate that won on others'
				// votes alone, and then lost power, could lead the same term twice with different entries.
				candidacy = append(candidacy, m)
			case raftpb.MsgStorageAppend: // It follows all the messages to peers.
				r.persist(m, slices.Insert(m.GetResponses(), 0, candidacy...))
			case raftpb.MsgStorageApply:
				r.applies.begin(r.host.loop.ticks)
				r.host.appliers.add(r, m)
			case raftpb.MsgSnap:
				r.sendSnapshot(m)
			default:
				r.send(m)
			}
		}
	}
	r.stepped = false
}

// observe keeps the replica's copy of Raft's state current.
func (r *replica) observe(ready *raft.Ready) {
	led, role, term := r.leads(), r.role, r.term
	if ready.SoftState != nil {
		r.role, r.leader = ready.RaftState, ReplicaID(ready.Lead)
		r.noteLeader()
	}
	if !raft.IsEmptyHardState(ready.HardState) {
		r.term, r.commit = ready.GetTerm(), ready.GetCommit()
		r.endStage(stages.LogNotaries, r.commit)
		r.noteCommitted()
	}
	if r.role != role || r.term != term {
		r.forgetPledges()
	}
	if n := len(ready.Entries); n > 0 {
		r.last, r.lastTerm = ready.Entries[n-1].GetIndex(), ready.Entries[n-1].GetTerm()
		r.noteChanges(ready.Entries)
		r.offerAhead(ready.Entries)
	}
	r.countUncommitted(ready.Entries)
	r.countElections(term)
	if r.leader != 0 {
		r.eagerTicks = 0
	} else if ready.SoftState != nil {
		r.wake()
	}
	if led && (!r.leads() || r.term != term) {
		r.steppedDown()
	}
	if r.leads() && (!led || r.term != term) {
		if r.term == r.offeredTerm {
			r.host.handOvers.Add(1)
		} else {
			r.host.elections.Add(1)
		}
		r.caughtUp, r.outage.told = []ReplicaID{r.id}, false
		r.inStep, r.graceTicks = r.caughtUp, electionTicks
	}
}

func (r *replica) leads() bool { return r.role == raft.StateLeader }

// stepDown makes it a follower. Only a later term makes Raft do so.
func (r *replica) stepDown() {
	if s := r.raft.BasicStatus(); s.RaftState != raft.StateFollower {
		r.step(&raftpb.Message{Type: raftpb.MsgHeartbeat.Enum(), From: new(uint64(standIn)), To: new(uint64(r.id)), Term: new(s.GetTerm() + 1)})
		_ = r.raft.ForgetLeader() // It cannot fail.
	}
	r.drain()
}

func (r *replica) steppedDown() {
	r.reads.failUnconfirmed(r.notLeader())
	r.hurryProposed()
	r.checks.forgetAhead()
	r.cancelSnapshots()
	clear(r.followers)
	r.caughtUp, r.unaided, r.quietTicks, r.silentTicks = nil, false, 0, 0
	r.inStep, r.graceTicks, r.trail = nil, 0, trail{}
	if !r.host.keepsLog() { // Else the next leader's heartbeat says what is wanted.
		r.wanted.Store(0)
	}
}

func (r *replica) notLeader() error {
	if r.leader == r.id {
		return &NotLeader{}
	}
	return &NotLeader{Leader: r.leader}
}

// step ignores Raft's only complaint here, which is of a response from one who is no longer a member.
func (r *replica) step(m *raftpb.Message) {
	r.noteStep()
	_ = r.raft.Step(m)
}

// publish needs no lock to compare, since only the loop writes these.
func (r *replica) publish() {
	s, justElected := &r.status, r.graceTicks > 0
	sameRole := s.Leader == r.leader && s.Term == r.term && s.Idle == r.idle && s.JustElected == justElected
	sameFollowers := s.Unaided == r.unaided && slices.Equal(s.CaughtUp, r.caughtUp) && slices.Equal(s.InStep, r.inStep)
	if s.Commit == r.commit && sameRole && sameFollowers {
		return
	}
	r.statusMu.Lock()
	defer r.statusMu.Unlock()
	r.status.Leader, r.status.Term, r.status.Idle, r.status.CaughtUp = r.leader, r.term, r.idle, r.caughtUp
	r.status.Commit, r.status.Unaided = r.commit, r.unaided
	r.status.InStep, r.status.JustElected = r.inStep, justElected
}

func (r *replica) publishMembers() {
	r.statusMu.Lock()
	defer r.statusMu.Unlock()
	r.status.Voters, r.status.Learners = quorum.ReplicaIDs(r.seen.Voters), quorum.ReplicaIDs(r.seen.Learners)
	r.status.Incoming, r.status.Outgoing = ReplicaID(r.seen.Incoming), ReplicaID(r.seen.Outgoing)
	r.status.Notaries = quorum.ReplicaIDs(r.seen.Notaries)
}
