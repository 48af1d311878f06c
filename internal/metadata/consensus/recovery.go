package consensus

import (
	"math"
	"slices"
	"sync/atomic"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/tidewater-imaging/varve/internal/base/errs"
	"github.com/tidewater-imaging/varve/internal/base/transport"
	"github.com/tidewater-imaging/varve/internal/metadata/consensus/quorum"
	"github.com/tidewater-imaging/varve/proto/consensuspb"
)

// A replica whose disk may be an older image may have forgotten its votes, its term and the entries that it
// acknowledged, while others still count on them. In recovery Raft hears nothing and says nothing, so to its
// group the replica is simply down. It asks the others how they stand (probe.go), and recovery ends when
//
//   - every other voter has answered twice and is settled, so that whoever holds one of its promises has told of it; or
//   - a majority has answered, and the group's notaries know of nothing more (passover.go); or
//   - a leader vouches that it has committed a new entry without it, which makes those promises moot.
//
// It then takes the highest term that it was told, with the vote of that term spent, and the newest log
// that it was told of as its floor: it acts in elections as if that log were its own. model/recovery.pml checks this.

// Directory is what the host's owner knows of groups from outside them. It is asked again and again, on the loop, and
// must not block or call the host.
type Directory interface {
	// MayHaveHad reports whether the node may have had a replica that it is about to make, and have forgotten it.
	MayHaveHad(group uint64, id ReplicaID) bool
	// Voters returns those who may have a vote. The list may be older or newer than what a replica knows.
	Voters(group uint64) []ReplicaID
	// Left reports whether a replica has been removed from its group, which has committed an entry since.
	Left(group uint64, id ReplicaID) bool
	// LostDisk reports whether a replica's node has come back without it, or has been removed.
	LostDisk(group uint64, id ReplicaID) bool
	// Checked reports whether other nodes have had their time to show that this very disk is old.
	Checked() bool
	// Current reports whether other nodes have found nothing against this disk, and Voters is as new as their word.
	// If not, it names those that have yet to speak, if there are any.
	Current() (current bool, silent []transport.Peer)
	// DoneWithout hears that a replica has gone on without a peer, on nothing but the word of GiveUp.
	DoneWithout(peer transport.Peer)
	// Leads hears that a replica has begun to lead, or leads other members or notaries than before.
	Leads(group uint64)
	// PresumedNotaries returns the strict set that a group with these voters goes by until it has named one, if any.
	PresumedNotaries(group uint64, voters []ReplicaID) quorum.Notaries
	// PossibleNotaries returns every node that a set of these voters may ever have had, and that has not been removed.
	// It returns none if the cluster is too small for them to have a set.
	PossibleNotaries(voters []ReplicaID) []transport.Peer
}

// noDirectory is that of a host whose owner knows nothing.
type noDirectory struct{}

func (noDirectory) MayHaveHad(uint64, ReplicaID) bool { return false }
func (noDirectory) Voters(uint64) []ReplicaID         { return nil }
func (noDirectory) Left(uint64, ReplicaID) bool       { return false }
func (noDirectory) LostDisk(uint64, ReplicaID) bool   { return false }
func (noDirectory) Checked() bool                     { return true }
func (noDirectory) Current() (bool, []transport.Peer) { return true, nil }
func (noDirectory) DoneWithout(transport.Peer)        {}
func (noDirectory) Leads(uint64)                      {}

func (noDirectory) PresumedNotaries(uint64, []ReplicaID) quorum.Notaries { return nil }
func (noDirectory) PossibleNotaries([]ReplicaID) []transport.Peer        { return nil }

// GiveUp takes an operator's word that a peer is gone and has stopped, for a group that may be waiting for it.
// The word serves that one wait, and is void as soon as the peer is heard from. The Directory is told if it is used.
func (h *Host) GiveUp(group uint64, gone transport.Peer) {
	h.inbox.post(func() {
		r := h.replica(group)
		if r != nil && r.inquiry != nil && len(r.inquiry.givenUp) < maxAsked {
			r.inquiry.givenUp[gone] = true
			r.do(r.askAgain)
		}
		if r != nil && r.backing.WaitedTicks() > 0 {
			r.backing.GiveUp(gone)
		}
	})
}

// Settled reports that no replica is in recovery or below its floor.
func (h *Host) Settled() bool {
	return !slices.ContainsFunc(h.allReplicas(), func(r *replica) bool { return r.unsettled.Load() })
}

// standing is how far a replica can be trusted.
type standing struct {
	barred     atomic.Bool // it is in recovery
	unsettled  atomic.Bool // it is barred or below its floor
	lacksNoted atomic.Bool // it is Status.LacksCommits
	damaged    atomic.Bool // it has been condemned, or cannot be started from what the disk holds
	// returnedTo is the floor with which its last recovery ended. Unlike `floor` it stays.
	returnedTo atomic.Pointer[quorum.Position]

	start   uint64   // the host's, for which the rest holds
	inquiry *inquiry // from the start of recovery until the floor is reached
	served  bool     // it has been through recovery
	floor   quorum.Position
	pleas   map[ReplicaID]struct{} // on a leader: those for whom an entry is on its way
}

// lastPosition is that of the last entry, synced or not.
func (r *replica) lastPosition() quorum.Position {
	return quorum.Position{Term: r.lastTerm, Index: r.last}
}

// takeStanding comes before the replica is known to any other goroutine. old is its halted forerunner, or nil.
func (r *replica) takeStanding(old *replica) {
	r.start = r.host.starts.own.Load()
	switch opened, config := r.host.opened.Load(), &r.host.config; {
	case old != nil && (old.id == r.id || old.revived):
		r.start, r.inquiry, r.served, r.floor, r.roster.told = old.start, old.inquiry, old.served, old.floor, old.roster.told
		r.returnedTo.Store(old.returnedTo.Load())
	case opened && config.Directory.MayHaveHad(r.group, r.id), !opened && config.Recovering:
		r.inquiry = newInquiry()
	}
	r.publishStanding(nil)
}

func (r *replica) publishStanding(waitingFor []ReplicaID) {
	early := r.inquiry != nil && len(waitingFor) > 0 && r.tooEarlyToTell(waitingFor)
	behind := r.inquiry != nil && r.inquiry.request != nil && r.newestOfThoseWhoAnswer().Before(r.inquiry.noted.Last)
	r.statusMu.Lock()
	defer r.statusMu.Unlock()
	r.status.BehindNotes = behind && (r.inRecovery() || r.silentTicks >= electionTicks)
	r.barred.Store(r.inRecovery())
	r.unsettled.Store(r.inquiry != nil)
	r.lacksNoted.Store(r.inquiry != nil && r.inquiry.aheadTicks >= silenceTicks)
	r.status.Recovering, r.status.WaitingFor, r.status.Early = r.inRecovery(), waitingFor, early
}

func (r *replica) inRecovery() bool { return r.inquiry != nil && !r.served }

func (r *replica) belowFloor() bool { return r.lastPosition().Before(r.floor) }

func (r *replica) barredError() error {
	if r.barred.Load() {
		return errs.New(errs.Unavailable, "this replica of group %x is in recovery, since its disk may be old", r.group)
	}
	return nil
}

// beginRecovery is for a follower that finds out by itself that its disk is old.
func (r *replica) beginRecovery() {
	_ = r.raft.ForgetLeader() // It cannot fail.
	r.inquiry = newInquiry()
	r.publishStanding(nil)
	r.review()
}

func (r *replica) endRecovery(term uint64, floor quorum.Position) {
	// Raft has no call that sets the term and spends the vote, but a request from the replica itself does both.
	self := uint64(r.id)
	r.step(&raftpb.Message{
		Type: raftpb.MsgVote.Enum(), From: &self, To: &self, Term: new(max(term, r.term, seedTerm)), LogTerm: new(uint64(math.MaxUint64)),
	})
	r.served, r.floor, r.silentTicks = true, floor, 0
	r.returnedTo.Store(&floor)
	r.inquiry.restart(r.host.loop.ticks)
	r.publishStanding(nil)
	r.begin()
}

// dropFloorIfReached leaves the rest to Raft, which now has a log as good as any that was forgotten.
func (r *replica) dropFloorIfReached() {
	if r.served && r.inquiry != nil && !r.belowFloor() {
		r.inquiry, r.floor = nil, quorum.Position{}
		r.publishStanding(nil)
	}
}

// screen takes the messages that Raft must not see, and reports whether this was one.
func (r *replica) screen(m *consensuspb.Message) bool {
	if r.inquiry != nil {
		delete(r.inquiry.givenUp, ReplicaID(m.From).Peer())
	}
	r.backing.TakeBack(ReplicaID(m.From).Peer())
	if m.Answer != nil {
		r.borrow(m)
		r.hearAnswer(ReplicaID(m.From), m.Answer)
		return true
	}
	if m.Probe != nil {
		r.hearProbe(m)
	}
	if r.inRecovery() {
		r.noteSignOfLife(m)
	}
	if m.Probe != nil || r.barred.Load() {
		return true
	}
	switch raftpb.MessageType(m.Type) {
	case raftpb.MsgVote, raftpb.MsgPreVote:
		return quorum.Position{Term: m.LogTerm, Index: m.Index}.Before(r.floor) || r.shuns(m.From)
	case raftpb.MsgApp, raftpb.MsgHeartbeat:
		return r.shuns(m.From)
	case raftpb.MsgTimeoutNow:
		return r.belowFloor()
	default:
		return false
	}
}
