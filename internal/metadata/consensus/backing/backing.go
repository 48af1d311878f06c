// Package backing decides when a leader or candidate may count what its voters have promised. It has no network, clock or goroutine:
// promises, answers and ticks come in, and out come what Raft may hear and the calls to make. All of it is for the host's loop.
//
// What a bare majority has decided is lost if some of them come back on old disks while the rest are silent. So in a group that has
// notaries, a vote, an acknowledgement or the echo of a read counts only once it is backed: a majority has given the same, and enough
// disks hold it (holders.go). Where the voters' own are too few, notaries note it, unless they know of a later start of any voter.
// The package promises that nothing is released before that. A restarted voter can then learn from the rest all that the silent
// could tell it. model/notary.pml checks this.
//
// In each turn of the loop a replica goes through these steps:
//
//	Acknowledge, Echo   a voter's promise comes, and is withheld from Raft
//	Count               what is backed by now?
//	Release             Raft hears that much
//	AskNotaries         a note or read check for the rest is queued in the host's Outbox, which sends one call to each notary
package backing

import (
	"github.com/tidewater-imaging/varve/internal/base/transport"
	"github.com/tidewater-imaging/varve/internal/metadata/consensus/quorum"
	"github.com/tidewater-imaging/varve/proto/consensuspb"
)

const (
	// StalledTicks without the notaries' word are reported as a wait for those that are missing. They last four elections.
	StalledTicks = 40
	// maxPeers is far more than a group has members.
	maxPeers = 64
)

// Replica is what a Backing needs of the replica that it serves.
type Replica interface {
	Sender
	ID() quorum.ReplicaID
	// Members are those of the last applied entry.
	Members() *consensuspb.Applied
	State() State
	// StartOf returns the latest start that is known of another node.
	StartOf(peer transport.Peer) uint64
	// IsSuspect reports whether a node seems to be down, so that its promise is not worth a wait.
	IsSuspect(peer transport.Peer) bool
	// IsGone reports whether a disk is lost for good. It takes a voter, or a notary as an ID of generation 0.
	IsGone(id quorum.ReplicaID) bool
	// DoneWithout hears that something is backed on nothing but an operator's word that the peer is gone.
	DoneWithout(peer transport.Peer)
	// Await hears of those without whom nothing can be decided, or with nil that the wait is over.
	Await(holders []quorum.ReplicaID)
}

// State is where a replica stands.
type State struct {
	Group, Term, Start uint64
	// Last is the index of its last entry.
	Last  uint64
	Leads bool
	// Reading says that fresh reads wait for their round to be backed.
	Reading bool
}

// Extent is how far promises go: to an entry, and to a round of reads. A candidate's entry is 1, which stands for a vote.
type Extent struct{ Index, Read uint64 }

func (e Extent) covers(other Extent) bool { return e.Index >= other.Index && e.Read >= other.Read }

func (e Extent) join(other Extent) Extent {
	return Extent{max(e.Index, other.Index), max(e.Read, other.Read)}
}

// Backing is one replica's.
type Backing struct {
	replica Replica
	outbox  *Outbox
	namings []naming // in the log, in order; some at the head may be applied by now

	pledges
	// waitedTicks have passed with a note out, in this term or earlier ones, since anything was backed.
	waitedTicks int
	givenUp     []transport.Peer // by an operator, for this wait
}

// pledges are for one role in one term.
type pledges struct {
	promises []promise
	backed   Extent
	// due is what a majority had when the wait for the other holders began, and overdue says that they are late.
	due     Extent
	overdue bool
	// note is the oldest that is out, or nil. noting is what it is about, or what the last one was.
	note   *Request
	noting Extent
	// notedAt is the tick at which the newest note was sent.
	notedAt    uint64
	later      []laterNote
	readChecks []readCheck // oldest first

	// presumed are the notaries of a group that has named none.
	presumed []uint64
	// promoted may not know of its vote until it has an entry after promotedAt.
	promoted   quorum.ReplicaID
	promotedAt uint64

	round uint64 // the last of fresh reads that has begun
}

// New returns a Backing that is not to be copied once it is in use.
func New(replica Replica, outbox *Outbox) Backing { return Backing{replica: replica, outbox: outbox} }

// Reset forgets all promises, for a new role or term. A leader's own entries follow its last.
func (b *Backing) Reset() {
	b.dropNotes()
	b.dropReadChecks()
	b.pledges = pledges{}
	if state := b.replica.State(); state.Leads {
		b.backed.Index = state.Last
	}
}

// Backed returns what counts.
func (b *Backing) Backed() Extent { return b.backed }

// Note returns the oldest note that is out, or nil.
func (b *Backing) Note() *Request { return b.note }

// Tally is what every voter has promised, and what a majority has.
type Tally struct{ all, most Extent }

// OfMajority returns what a majority has promised, whether or not it is backed.
func (t Tally) OfMajority() Extent { return t.most }

// Count works out what is backed by now, by the promises and the notaries' answers that have come.
func (b *Backing) Count() Tally {
	b.voidOvertakenPromises()
	tally := b.countPromises()
	// Reads need backing too: a voter's paused process may echo for a leader that the voter's next start has passed over.
	held := Extent{b.replica.State().Last, tally.most.Read}
	if b.HasNotaries() {
		held = b.backed.join(b.heldByLaterNotes())
		if !held.covers(tally.most) && !b.votersAreTooFew() {
			held = held.join(b.heldWithoutNotes(tally.most, nobody))
		}
	}
	if !held.covers(b.noting) && b.isNoted(nobody) {
		held = held.join(b.noting)
		b.outbox.needless--
		b.note.drop()
		b.note = nil
	}
	if !b.backed.covers(held) {
		b.backed = b.backed.join(held)
		b.EndWait()
	}
	if b.IsStalled() {
		b.backWithoutTheGone(tally.most)
	}
	b.countReadChecks(tally.most.Read)
	return tally
}

// AskNotaries turns to them for what a majority has promised, and is not backed. If the other voters' promises would do, or the
// answers of a few notaries, it leaves those some time, and reports so. The caller then watches Due, and calls MarkOverdue if they are late.
func (b *Backing) AskNotaries(tally Tally) (waits bool) {
	most, state := tally.most, b.replica.State()
	if !state.Reading {
		most.Read, b.due.Read = 0, 0
	}
	if b.backed.covers(b.due) {
		b.due, b.overdue = most, false
	}
	b.checkReads(state)
	if b.readChecksSuffice() {
		most.Read = 0
	}
	b.askForNote(most, tally.all)
	if b.overdue {
		b.widen()
	}
	return !b.overdue && !b.backed.covers(b.due)
}

// askForNote takes what a majority of the voters has promised, and what all have.
func (b *Backing) askForNote(most, all Extent) {
	if b.note != nil && (b.backed.covers(b.noting) || b.backed.covers(most)) {
		b.outbox.needless++
		b.note.drop()
		b.note = nil
	}
	b.takeUpLaterNote(most)
	lackedTheLastNoted := all.Index < b.noting.Index
	switch {
	case b.backed.covers(most):
	case b.note != nil:
		b.overlapNote(most)
	case b.overdue || lackedTheLastNoted || b.lacksSuspect(most) || b.votersAreTooFew():
		b.note, b.noting = b.sendNote(most), most
	}
}

// Due returns what a majority had when the wait for the other holders began, and whether that is still not backed.
func (b *Backing) Due() (due Extent, waits bool) { return b.due, !b.backed.covers(b.due) }

// MarkOverdue has all the notaries asked, in the place of the holders that are late.
func (b *Backing) MarkOverdue() { b.overdue = true }

// sendNote names only an entry that a majority holds, or a voter that passes over this one could never reach it.
func (b *Backing) sendNote(most Extent) *Request {
	state := b.replica.State()
	note := &consensuspb.Note{Group: state.Group, Term: state.Term, Starts: b.promisedStarts()}
	if state.Leads && most.Index > b.backed.Index {
		note.LastTerm, note.LastIndex = state.Term, most.Index
	}
	b.notedAt = b.outbox.ticks
	request := b.outbox.NewRequest(b.replica, note, b.sets(), func(answer *consensuspb.Note) {
		if len(answer.Starts) > 0 {
			b.dropNotes()
		}
	})
	request.Relays = b.relays()
	b.sendToFew(request, Extent{Index: b.backed.Index})
	return request
}

func (b *Backing) voters() []uint64 { return b.replica.Members().Voters }
