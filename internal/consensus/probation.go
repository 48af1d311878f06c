package consensus

import (
	"math"
	"math/rand/v2"
	"slices"
	"sync/atomic"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/tidewater-imaging/varve/internal/errs"
	"github.com/tidewater-imaging/varve/proto/consensuspb"
)

// A replica whose disk may be an older image may have forgotten its votes, its term and the entries that it
// acknowledged, while others still count on them. On probation Raft hears nothing and says nothing, so to its
// group the replica is simply down. It asks the others how they stand (probe.go), and probation ends when
//
//   - every other voter has answered, so that whoever holds one of its promises has; or
//   - a leader vouches that it has committed a new entry without it, which makes those promises moot.
//
// It then takes the highest term that it was told, with the vote of that term spent, and the newest log
// that it was told of as its floor: it acts in elections as if that log were its own. model/probation.pml checks this.
// After a clean stop it may be acquitted instead (acquittal.go).

// doubts is what the host has been told about its disk and its peers.
type doubts struct {
	opened   atomic.Bool // the replicas on the disk have been started
	held     atomic.Bool
	unproven bool // Release asked for probation; it belongs to the loop
	unsure   question
	excuse   atomic.Pointer[func(Absence) bool]
	records  atomic.Pointer[Records]
}

// question is put to the host's owner about one replica. Until the owner has said how, the answer is no.
type question struct {
	ask atomic.Pointer[func(group uint64, id ReplicaID) bool]
}

func (q *question) about(group uint64, id ReplicaID) bool {
	ask := q.ask.Load()
	return ask != nil && (*ask)(group, id)
}

// Release ends Config.Held. With probation, the replicas that were held go on probation.
func (h *Host) Release(probation bool) {
	done := make(chan struct{})
	posted := h.inbox.post(func() {
		defer close(done)
		if h.doubts.held.Swap(false) {
			h.doubts.unproven = probation
			for _, r := range h.allReplicas() {
				r.do(r.begin)
			}
		}
	})
	if posted {
		<-done
	}
}

// Unsure sets how Found and Join learn that a new replica must start on probation, since the node may have
// had this very ID in a past that its disk has forgotten. The function must not call the host.
func (h *Host) Unsure(mayHaveHad func(group uint64, id ReplicaID) bool) {
	h.doubts.unsure.ask.Store(&mayHaveHad)
}

// Absence is a voter that a replica on probation would have to hear from.
type Absence struct {
	Group uint64
	Voter ReplicaID
	// Lost says that its own node has answered that it has stopped, or is no longer there.
	Lost bool
	// Voters are all that the replica on probation knows of.
	Voters []ReplicaID
}

// Excuse sets how replicas on probation learn that a voter is gone for good, and need not answer. What only
// that voter knew is then given up. The function is asked again and again, and must not block or call the host.
func (h *Host) Excuse(gone func(Absence) bool) { h.doubts.excuse.Store(&gone) }

// Settled reports that no replica is held, on probation or below its floor. None of that is kept on the disk,
// so the next start must be on probation unless Settled is true after Close.
func (h *Host) Settled() bool {
	return !h.doubts.held.Load() && !h.log.Full() &&
		!slices.ContainsFunc(h.allReplicas(), func(r *replica) bool { return r.unsettled.Load() })
}

// standing is how far a replica can be trusted.
type standing struct {
	barred    atomic.Bool // it is held or on probation
	unsettled atomic.Bool // it is barred or below its floor
	doubted   atomic.Bool // it is so for a reason that no proof of the last stop would remove

	held    bool
	inquiry *inquiry // from the start of probation until the floor is reached
	served  bool     // it has been through probation
	floor   position
	pleas   map[ReplicaID]struct{} // on a leader: those for whom an entry is on its way
}

// position names an entry. Raft holds the log that ends at the later position to be the newer.
type position struct{ term, index uint64 }

func (p position) before(q position) bool {
	return p.term < q.term || p.term == q.term && p.index < q.index
}

// takeStanding comes before the replica is known to any other goroutine. old is its halted forerunner, or nil.
func (r *replica) takeStanding(old *replica) {
	d := &r.host.doubts
	switch {
	case old != nil && old.id == r.id:
		r.held, r.inquiry, r.served, r.floor, r.roster.told = old.held, old.inquiry, old.served, old.floor, old.roster.told
	case d.opened.Load() && d.unsure.about(r.group, r.id), !d.opened.Load() && r.host.config.Probation:
		r.inquiry = newInquiry(rand.Uint64())
	}
	r.held = r.held || d.held.Load()
	r.publishStanding(nil)
}

func (r *replica) publishStanding(waitingFor []ReplicaID) {
	r.statusMu.Lock()
	defer r.statusMu.Unlock()
	r.barred.Store(r.held || r.onProbation())
	r.unsettled.Store(r.held || r.inquiry != nil)
	r.doubted.Store(r.inquiry != nil && !r.inquiry.ofStart)
	r.status.Probation, r.status.WaitingFor = r.barred.Load(), waitingFor
	r.status.Lost = slices.DeleteFunc(slices.Clone(waitingFor), func(id ReplicaID) bool { return !r.inquiry.lost[id] })
}

func (r *replica) onProbation() bool { return r.inquiry != nil && !r.served }

func (r *replica) belowFloor() bool { return position{r.lastTerm, r.last}.before(r.floor) }

func (r *replica) barredError() error {
	if r.barred.Load() && (r.doubted.Load() || !r.host.proven()) {
		return errs.New(errs.Unavailable, "this replica of group %x is on probation, since its disk may be old", r.group)
	}
	return nil
}

// stillHeld lets the replica go if the host has been released.
func (r *replica) stillHeld() bool {
	d := &r.host.doubts
	if r.held && !d.held.Load() {
		if r.held = false; d.unproven && r.inquiry == nil {
			r.inquiry = newInquiry(rand.Uint64())
			r.inquiry.ofStart, r.inquiry.logEnd = true, position{r.lastTerm, r.last}
		}
		r.publishStanding(nil)
	}
	return r.held
}

// beginProbation is for a follower that finds out by itself that its disk is old.
func (r *replica) beginProbation() {
	_ = r.raft.ForgetLeader() // It cannot fail.
	r.inquiry = newInquiry(rand.Uint64())
	r.publishStanding(nil)
	r.review()
}

func (r *replica) endProbation(term uint64, floor position) {
	// Raft has no call that sets the term and spends the vote, but a request from the replica itself does both.
	self := uint64(r.id)
	r.step(&raftpb.Message{
		Type: raftpb.MsgVote.Enum(), From: &self, To: &self, Term: new(max(term, r.term, seedTerm)), LogTerm: new(uint64(math.MaxUint64)),
	})
	r.served, r.floor, r.silentTicks = true, floor, 0
	r.inquiry.restart(r.host.loop.ticks)
	r.publishStanding(nil)
	r.begin()
}

// dropFloorIfReached leaves the rest to Raft, which now has a log as good as any that was forgotten.
func (r *replica) dropFloorIfReached() {
	if r.served && r.inquiry != nil && !r.belowFloor() {
		r.inquiry, r.floor = nil, position{}
		r.publishStanding(nil)
	}
}

// screen takes the messages that Raft must not see, and reports whether this was one.
func (r *replica) screen(m *consensuspb.Message) bool {
	if m.Answer != nil {
		r.hearAnswer(ReplicaID(m.From), m.Answer)
		return true
	}
	if m.Probe != nil {
		r.hearProbe(ReplicaID(m.From), m.Probe)
	}
	if r.onProbation() && !r.held {
		r.noteSignOfLife(m)
	}
	if m.Probe != nil || r.barred.Load() {
		return true
	}
	switch raftpb.MessageType(m.Type) {
	case raftpb.MsgVote, raftpb.MsgPreVote:
		return position{m.LogTerm, m.Index}.before(r.floor) || r.shuns(m.From)
	case raftpb.MsgApp, raftpb.MsgHeartbeat:
		return r.shuns(m.From)
	case raftpb.MsgTimeoutNow:
		return r.belowFloor()
	default:
		return false
	}
}
