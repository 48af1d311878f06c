package consensus

import (
	"slices"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/tidewater-imaging/varve/internal/base/transport"
	"github.com/tidewater-imaging/varve/internal/metadata/consensus/notary"
	"github.com/tidewater-imaging/varve/internal/metadata/consensus/quorum"
	"github.com/tidewater-imaging/varve/proto/consensuspb"
)

// What a bare majority has decided is lost if some of them come back old while the rest are silent. So in a group that has notaries,
// a vote, an acknowledgement or the echo of a read counts only once it is backed: a majority has given the same, and enough disks
// hold it (holders.go). Where the voters' own are too few, notaries note it, unless they know of a later start of any voter.
//
// A restarted voter can then learn from the rest all that the silent could tell it (passover.go). model/notary.pml checks this.
const (
	// unnotedTicks without the notaries' word are reported as a wait for those that are missing.
	unnotedTicks = 4 * electionTicks
)

// extent is how far promises go: to an entry, and to a round of reads. A candidate's entry is 1, which stands for a vote.
type extent struct{ index, read uint64 }

func (e extent) covers(other extent) bool { return e.index >= other.index && e.read >= other.read }

func (e extent) join(other extent) extent {
	return extent{max(e.index, other.index), max(e.read, other.read)}
}

// promise is what one start of a member has given this leader or candidate.
type promise struct {
	extent
	from    ReplicaID
	start   uint64
	stepped uint64 // Raft has heard it as far as this entry
}

type backing struct {
	pledges
	// waitedTicks have passed with a note out, in this term or earlier ones, since anything was backed.
	waitedTicks int
	givenUp     []transport.Peer // by an operator, for this wait
	awaited     []ReplicaID
	listed      bool // in loop.late
}

// pledges are for one role in one term.
type pledges struct {
	promises []promise
	backed   extent
	// due is what a majority had when the wait for the rest began, and overdue says that they are late.
	due     extent
	overdue bool
	errand  *errand
	noting  extent // of the last errand
	// notedAt is the tick at which the newest note was sent.
	notedAt uint64
	later   []laterNote
	look    look

	// presumed are the notaries of a group that has named none.
	presumed []uint64
	// promoted may not know of its vote until it has an entry after promotedAt.
	promoted   ReplicaID
	promotedAt uint64

	round uint64 // the last of fresh reads that has begun
}

// forgetPledges is for a new role or term. A leader's entries follow the one at `last`.
func (r *replica) forgetPledges(last uint64) {
	b := &r.backing
	b.dropNotes()
	b.dropLook()
	if b.pledges = (pledges{}); r.leads() {
		b.backed.index = last
	}
	r.presumeNotaries()
}

// withholds takes a response, and reports whether Raft must not hear it yet.
func (r *replica) withholds(m *raftpb.Message, start uint64) bool {
	switch kind := m.GetType(); {
	case m.GetTerm() != r.term || m.GetReject():
		return false
	case kind == raftpb.MsgAppResp && r.leads():
		return r.withholdsUpTo(m.GetIndex(), r.promiseOf(ReplicaID(m.GetFrom()), start))
	case kind == raftpb.MsgVoteResp && r.role == raft.StateCandidate:
		return r.withholdsUpTo(1, r.promiseOf(ReplicaID(m.GetFrom()), start))
	}
	return false
}

func (r *replica) withholdsUpTo(index uint64, p *promise) bool {
	b := &r.backing
	if p.index = max(p.index, index); !r.notarised() {
		b.backed.index = max(b.backed.index, index)
	}
	if index <= b.backed.index {
		p.stepped = max(p.stepped, index)
	}
	return index > b.backed.index
}

func (r *replica) promiseOf(id ReplicaID, start uint64) *promise {
	b := &r.backing
	i := slices.IndexFunc(b.promises, func(p promise) bool { return p.from == id })
	if i < 0 {
		i, b.promises = len(b.promises), append(b.promises, promise{})
	}
	if p := &b.promises[i]; p.from != id || p.start != start {
		*p = promise{from: id, start: start}
	}
	return &b.promises[i]
}

func (r *replica) voidPromise(id ReplicaID) {
	r.backing.promises = slices.DeleteFunc(r.backing.promises, func(p promise) bool { return p.from == id })
}

// back lets Raft hear what has become backed, and turns to the notaries for what has not.
func (r *replica) back() {
	b := &r.backing
	if len(b.promises) == 0 || r.overtaken() {
		return
	}
	b.promises = slices.DeleteFunc(b.promises, func(p promise) bool {
		return p.from != r.id && (p.start < r.host.starts.of(p.from.Peer()) || len(b.promises) > maxAsked)
	})
	all, most := r.countPromises()
	// Reads need backing too: a voter's paused process may echo for a leader that the voter's next start has passed over.
	held := extent{r.last, most.read}
	if r.notarised() {
		held = r.heldWithoutNotes(most, nobody).join(r.heldByLaterNotes())
	}
	if !held.covers(b.noting) && r.isNoted(nobody) {
		held = held.join(b.noting)
		r.host.loop.late.needless--
		b.errand.succeed()
		b.errand = nil
	}
	if !b.backed.covers(held) {
		r.progress(held)
	}
	if b.waitedTicks >= unnotedTicks {
		r.backWithoutTheGone(most)
	}
	r.lookPastSlowNote(most.read)
	r.releaseBacked()
	if len(r.reads.asked) == 0 {
		most.read = 0
	}
	if b.errand != nil && (b.backed.covers(b.noting) || b.backed.covers(most)) {
		r.host.loop.late.needless++
		b.errand.drop()
		b.errand = nil
	}
	if b.takeUpLaterNote(most); b.backed.covers(b.due) {
		b.due, b.overdue = most, false
	}
	switch {
	case b.backed.covers(most):
	case b.errand != nil:
		r.overlapSlowNote(most)
	case b.overdue || all.index < b.noting.index || r.lacksSuspect(most) || r.votersAreTooFew():
		b.errand, b.noting = r.sendNote(most), most
	default:
		r.host.loop.awaitLate(r)
	}
}

func (r *replica) progress(to extent) {
	b := &r.backing
	b.backed = b.backed.join(to)
	r.endWait()
}

// promised returns what a voter has given. This replica's reads need no echo from itself.
func (r *replica) promised(id ReplicaID) (e extent) {
	for i := range r.backing.promises {
		if p := &r.backing.promises[i]; p.from == id {
			e = p.extent
		}
	}
	if id == r.id {
		e.read = r.backing.round
	}
	return e
}

// countPromises returns what every voter has given, and what a majority has.
func (r *replica) countPromises() (all, most extent) {
	if len(r.seen.Voters) == 0 {
		return all, most
	}
	var indexRoom, readRoom [8]uint64
	indexes, reads := indexRoom[:0], readRoom[:0]
	for _, id := range r.seen.Voters {
		e := r.promised(ReplicaID(id))
		switch id {
		case r.seen.Outgoing:
			continue
		case r.seen.Incoming:
			other := r.promised(ReplicaID(r.seen.Outgoing))
			e = extent{min(e.index, other.index), min(e.read, other.read)}
		}
		indexes, reads = append(indexes, e.index), append(reads, e.read)
	}
	slices.Sort(indexes)
	slices.Sort(reads)
	lastOfMost := len(indexes) - quorum.Majority(len(indexes))
	return extent{indexes[0], reads[0]}, extent{indexes[lastOfMost], reads[lastOfMost]}
}

func (r *replica) releaseBacked() {
	b := &r.backing
	for i := range b.promises {
		p := &b.promises[i]
		index := min(p.index, b.backed.index)
		if index <= p.stepped {
			continue
		}
		p.stepped = index
		r.stepResponse(r.responseFrom(p.from, index))
	}
	r.reads.confirm(b.backed.read, r.seen.Index)
}

// missing returns the voters that have given less.
func (r *replica) missing(wanted extent) []ReplicaID {
	return slices.DeleteFunc(quorum.ReplicaIDs(r.seen.Voters), func(id ReplicaID) bool { return r.promised(id).covers(wanted) })
}

func (r *replica) lacksSuspect(wanted extent) bool {
	return slices.ContainsFunc(r.seen.Voters, func(id uint64) bool {
		return r.host.loop.peer(ReplicaID(id).Peer()).suspect && !r.promised(ReplicaID(id)).covers(wanted)
	})
}

// promisedStarts has that of every voter, since what one gives later is heard too.
func (r *replica) promisedStarts() (starts []*consensuspb.Start) {
	b, h := &r.backing, r.host
	for _, id := range r.seen.Voters {
		peer, start := ReplicaID(id).Peer(), r.start
		if ReplicaID(id) != r.id {
			start = h.starts.of(peer)
		}
		// Its start may have been overtaken on another goroutine just now.
		if i := slices.IndexFunc(b.promises, func(p promise) bool { return p.from == ReplicaID(id) }); i >= 0 {
			start = b.promises[i].start
		}
		starts = append(starts, notary.StartToWire(peer, start))
	}
	return starts
}

// sendNote names only an entry that a majority holds, or a voter that passes over this one could never reach it.
func (r *replica) sendNote(most extent) *errand {
	b := &r.backing
	note := &consensuspb.Note{Term: r.term, Starts: r.promisedStarts()}
	if r.leads() && most.index > b.backed.index {
		note.LastTerm, note.LastIndex = r.term, most.index
	}
	b.notedAt = r.host.loop.ticks
	e := r.newErrand(note, r.notarySets(), func(answer *consensuspb.Note) {
		if len(answer.Starts) > 0 {
			b.dropNotes()
		}
	})
	e.relays = slices.DeleteFunc(quorum.ReplicaIDs(r.seen.Voters), func(id ReplicaID) bool { return id == r.id || r.promised(id) == extent{} })
	e.sendToFew(func(noted func(transport.Peer) bool) bool { return r.isHeld(most, e.sets, noted, nobody) })
	return e
}

// backWithoutTheGone is the way out for a group whose holders are too few since disks are gone for good. Such a disk is a faulty one,
// and might as well have been lost just after it took the decision. So it counts as a holder.
func (r *replica) backWithoutTheGone(most extent) {
	b := &r.backing
	excused := func(id ReplicaID) bool {
		return r.gone(id) || id.Peer() != r.id.Peer() && slices.Contains(b.givenUp, id.Peer())
	}
	rest := r.heldWithoutNotes(most, excused)
	if r.isNoted(excused) {
		rest = rest.join(b.noting)
	}
	if b.backed.covers(rest) {
		return
	}
	for _, peer := range b.givenUp {
		if r.countsOn(peer) && !r.holdsInItsLog(peer, rest) && (b.errand == nil || !b.errand.hasAgreed(peer)) {
			r.host.config.Directory.DoneWithout(peer)
		}
	}
	if b.backed = b.backed.join(rest); b.backed.covers(most) {
		r.publishAwaited(nil)
	}
}

// gone takes a voter, or a notary as an ID of generation 0.
func (r *replica) gone(id ReplicaID) bool {
	return id != r.id && (r.host.config.Directory.LostDisk(r.group, id) || id.Generation() > 0 && r.left(id))
}

func (b *backing) giveUp(peer transport.Peer) {
	if !slices.Contains(b.givenUp, peer) && len(b.givenUp) < maxAsked {
		b.givenUp = append(b.givenUp, peer)
	}
}

func (r *replica) tickBacking() {
	b := &r.backing
	r.askForEchoes()
	r.presumeNotaries()
	if b.look.errand != nil {
		b.look.send()
	}
	switch {
	case b.errand != nil:
		b.errand.send()
		for _, n := range b.later {
			n.send()
		}
		if b.waitedTicks++; b.waitedTicks >= unnotedTicks {
			r.publishAwaited(r.awaitedHolders())
			// Another may reach the voter that it lacks. But one that is only catching up needs this leader's snapshot to arrive.
			if r.leads() && r.lacksNotaries() && slices.ContainsFunc(r.missing(b.noting), r.awaitedInVain) {
				r.stepDown()
			}
		}
	case r.leads():
		r.publishAwaited(nil)
	case r.leader != 0:
		r.endWait()
	}
}

// lacksNotaries reports whether too many have failed for the note that is out to count. Those that are only slow are waited for.
func (r *replica) lacksNotaries() bool {
	b := &r.backing
	return b.errand != nil && !r.isHeld(b.noting, b.errand.sets, b.errand.mayReach, nobody)
}

// awaitedInVain reports whether a leader can neither do without a voter nor hear it.
func (r *replica) awaitedInVain(id ReplicaID) bool {
	f := r.followers[id]
	return f != nil && !r.gone(id) && r.isAbsent(id, f)
}

func (r *replica) endWait() {
	r.backing.waitedTicks, r.backing.givenUp = 0, nil
	r.publishAwaited(nil)
}

func (r *replica) publishAwaited(voters []ReplicaID) {
	if len(voters)+len(r.backing.awaited) > 0 {
		r.statusMu.Lock()
		defer r.statusMu.Unlock()
		r.backing.awaited = voters
	}
}
