package consensus

import (
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/tidewater-imaging/varve/internal/base/stages"
	"github.com/tidewater-imaging/varve/internal/base/transport"
	"github.com/tidewater-imaging/varve/internal/metadata/consensus/backing"
	"github.com/tidewater-imaging/varve/internal/metadata/consensus/notary"
	"github.com/tidewater-imaging/varve/proto/consensuspb"
)

// This joins package backing, which says when a vote, an acknowledgement or an echo may count, to Raft, the clock and the network.

// forgetPledges is for a new role or term.
func (r *replica) forgetPledges() {
	r.backing.Reset()
	r.presumeNotaries()
}

// withholds takes a response, and reports whether Raft must not hear it yet.
func (r *replica) withholds(m *raftpb.Message, start uint64) bool {
	switch kind := m.GetType(); {
	case m.GetTerm() != r.term || m.GetReject():
		return false
	case kind == raftpb.MsgAppResp && r.leads():
		return r.backing.Acknowledge(ReplicaID(m.GetFrom()), start, m.GetIndex())
	case kind == raftpb.MsgVoteResp && r.role == raft.StateCandidate:
		return r.backing.Acknowledge(ReplicaID(m.GetFrom()), start, 1)
	}
	return false
}

// back lets Raft hear what has become backed, and turns to the notaries for what has not.
func (r *replica) back() {
	b := &r.backing
	if !b.HasPromises() || r.overtaken() {
		return
	}
	tally := b.Count()
	r.endStage(stages.LogAppend, tally.OfMajority().Index)
	b.Release(func(from ReplicaID, index uint64) { r.stepResponse(r.responseFrom(from, index)) })
	r.reads.confirm(b.Backed().Read, r.seen.Index)
	waits := b.AskNotaries(tally)
	if waits {
		r.host.loop.awaitLate(r)
	}
}

func (r *replica) tickBacking() {
	b := &r.backing
	r.askForEchoes()
	r.presumeNotaries()
	b.Tick()
	switch {
	case b.Note() != nil:
		// Another may reach the voter that it lacks. But one that is only catching up needs this leader's snapshot to arrive.
		isStuck := r.leads() && b.IsStalled() && b.LacksNotaries()
		if isStuck && slices.ContainsFunc(b.MissingVoters(), r.awaitedInVain) {
			r.stepDown()
		}
	case r.leads():
		r.publishAwaited(nil)
	case r.leader != 0:
		b.EndWait()
	}
}

// awaitedInVain reports whether a leader can neither do without a voter nor hear it.
func (r *replica) awaitedInVain(id ReplicaID) bool {
	f := r.followers[id]
	return f != nil && !r.gone(id) && r.isAbsent(id, f)
}

// gone takes a voter, or a notary as an ID of generation 0.
func (r *replica) gone(id ReplicaID) bool {
	return id != r.id && (r.host.config.Directory.LostDisk(r.group, id) || id.Generation() > 0 && r.left(id))
}

func (r *replica) publishAwaited(holders []ReplicaID) {
	if len(holders)+len(r.awaited) > 0 {
		r.statusMu.Lock()
		defer r.statusMu.Unlock()
		r.awaited = holders
	}
}

func (l *loop) callNotary(call *backing.Call) {
	h := l.host
	h.notesSent.Add(1)
	sent := time.Now()
	h.config.Net.Go(call.To, transport.Control, call.Kind, call.Notes, notary.CallTimeout, func(response []byte, err error) {
		answers, took := &consensuspb.Notes{}, time.Since(sent)
		if err != nil || answers.UnmarshalVT(response) != nil {
			answers.Notes = nil
		}
		h.inbox.post(func() { l.outbox.Hear(call, answers.Notes, took) })
	})
}

// NotesSent returns how many calls the replicas here have made to notaries.
func (h *Host) NotesSent() uint64 { return h.notesSent.Load() }

// backingView is a replica as a backing.Replica.
type backingView struct{ r *replica }

func (v backingView) ID() ReplicaID                      { return v.r.id }
func (v backingView) Members() *consensuspb.Applied      { return v.r.seen }
func (v backingView) StartOf(peer transport.Peer) uint64 { return v.r.host.starts.of(peer) }
func (v backingView) IsSuspect(peer transport.Peer) bool { return v.r.host.loop.peer(peer).suspect }
func (v backingView) IsGone(id ReplicaID) bool           { return v.r.gone(id) }
func (v backingView) DoneWithout(peer transport.Peer)    { v.r.host.config.Directory.DoneWithout(peer) }
func (v backingView) Await(holders []ReplicaID)          { v.r.publishAwaited(holders) }
func (v backingView) HasStopped() bool                   { return v.r.stopped() != nil }
func (v backingView) Do(step func())                     { v.r.do(step) }

func (v backingView) IsFencedOut(answer *consensuspb.Note) bool { return v.r.fencedOut(answer) }

func (v backingView) State() backing.State {
	r := v.r
	return backing.State{Group: r.group, Term: r.term, Start: r.start, Last: r.last, Leads: r.leads(), Reading: len(r.reads.asked) > 0}
}

func (v backingView) LearnStarts(later []*consensuspb.Start) {
	h := v.r.host
	h.learnStarts(later)
	for _, start := range later {
		if notary.PeerOf(start) == h.config.Net.Self() {
			h.loop.overtake(start.Number)
		}
	}
}
