package backing

import (
	"slices"

	"github.com/tidewater-imaging/varve/internal/base/prefetch"
	"github.com/tidewater-imaging/varve/internal/metadata/consensus/notary"
	"github.com/tidewater-imaging/varve/internal/metadata/consensus/quorum"
	"github.com/tidewater-imaging/varve/proto/consensuspb"
)

// promise is what one start of a member has given this leader or candidate.
type promise struct {
	Extent
	from     quorum.ReplicaID
	start    uint64
	released uint64 // Raft has heard it as far as this entry
}

// Acknowledge takes a member's word that it has the entries up to an index, or with 1 its vote.
// It reports whether Raft must not hear of that until Release.
func (b *Backing) Acknowledge(from quorum.ReplicaID, start, index uint64) (withheld bool) {
	p := b.promiseOf(from, start)
	p.Index = max(p.Index, index)
	if !b.HasNotaries() {
		b.backed.Index = max(b.backed.Index, index)
	}
	if index <= b.backed.Index {
		p.released = max(p.released, index)
	}
	return index > b.backed.Index
}

// BeginRound returns the number of a new round of fresh reads.
func (b *Backing) BeginRound() uint64 {
	b.round++
	return b.round
}

// Round returns the last that has begun.
func (b *Backing) Round() uint64 { return b.round }

// Echo takes a voter's word that the term was still its own after a round had begun.
func (b *Backing) Echo(from quorum.ReplicaID, start, round uint64) {
	p := b.promiseOf(from, start)
	p.Read = max(p.Read, round)
}

func (b *Backing) promiseOf(id quorum.ReplicaID, start uint64) *promise {
	i := slices.IndexFunc(b.promises, func(p promise) bool { return p.from == id })
	if i < 0 {
		i, b.promises = len(b.promises), append(b.promises, promise{})
	}
	p := &b.promises[i]
	if p.from != id || p.start != start {
		*p = promise{from: id, start: start}
	}
	return p
}

// HasPromises reports whether there is anything to Count.
func (b *Backing) HasPromises() bool { return len(b.promises) > 0 }

// Prefetch asks the CPU for the memory that a turn will read.
func (b *Backing) Prefetch() { prefetch.Slice(b.promises) }

// Void forgets what a member has promised, since it has left, or has forgotten that itself.
func (b *Backing) Void(id quorum.ReplicaID) {
	b.promises = slices.DeleteFunc(b.promises, func(p promise) bool { return p.from == id })
}

// Promote hears that a learner has become a voter.
func (b *Backing) Promote(id quorum.ReplicaID) { b.promoted, b.promotedAt = id, b.replica.State().Last }

// voidOvertakenPromises forgets what a voter had promised before it restarted, since its disk may have gone back.
func (b *Backing) voidOvertakenPromises() {
	self := b.replica.ID()
	b.promises = slices.DeleteFunc(b.promises, func(p promise) bool {
		return p.from != self && (p.start < b.replica.StartOf(p.from.Peer()) || len(b.promises) > maxPeers)
	})
}

// Promised returns what a voter has given. This replica's reads need no echo from itself.
func (b *Backing) Promised(id quorum.ReplicaID) (e Extent) {
	for i := range b.promises {
		if p := &b.promises[i]; p.from == id {
			e = p.Extent
		}
	}
	if id == b.replica.ID() {
		e.Read = b.round
	}
	return e
}

// countPromises takes a voter and its successor for one, which has given only what both have.
func (b *Backing) countPromises() Tally {
	members := b.replica.Members()
	if len(members.Voters) == 0 {
		return Tally{}
	}
	var indexRoom, readRoom [8]uint64
	indexes, reads := indexRoom[:0], readRoom[:0]
	for _, id := range members.Voters {
		e := b.Promised(quorum.ReplicaID(id))
		switch id {
		case members.Outgoing:
			continue
		case members.Incoming:
			other := b.Promised(quorum.ReplicaID(members.Outgoing))
			e = Extent{min(e.Index, other.Index), min(e.Read, other.Read)}
		}
		indexes, reads = append(indexes, e.Index), append(reads, e.Read)
	}
	slices.Sort(indexes)
	slices.Sort(reads)
	lastOfMost := len(indexes) - quorum.Majority(len(indexes))
	return Tally{all: Extent{indexes[0], reads[0]}, most: Extent{indexes[lastOfMost], reads[lastOfMost]}}
}

// Release has Raft hear each withheld promise, as far as that is backed.
func (b *Backing) Release(hear func(from quorum.ReplicaID, index uint64)) {
	for i := range b.promises {
		p := &b.promises[i]
		index := min(p.Index, b.backed.Index)
		if index > p.released {
			p.released = index
			hear(p.from, index)
		}
	}
}

func (b *Backing) lacksSuspect(wanted Extent) bool {
	return slices.ContainsFunc(b.voters(), func(id uint64) bool {
		return b.replica.IsSuspect(quorum.ReplicaID(id).Peer()) && !b.Promised(quorum.ReplicaID(id)).covers(wanted)
	})
}

// promisedStarts has that of every voter, since what one gives later is heard too.
func (b *Backing) promisedStarts() []*consensuspb.Start {
	voters := b.voters()
	starts, room := make([]*consensuspb.Start, len(voters)), make([]consensuspb.Start, len(voters))
	for i, voter := range voters {
		peer := quorum.ReplicaID(voter).Peer()
		starts[i] = &room[i]
		starts[i].Node, starts[i].Incarnation, starts[i].Number = peer.Node, peer.Incarnation, b.promisedStart(quorum.ReplicaID(voter))
	}
	return starts
}

func (b *Backing) promisedStart(id quorum.ReplicaID) uint64 {
	// Its start may have been overtaken on another goroutine just now.
	if i := slices.IndexFunc(b.promises, func(p promise) bool { return p.from == id }); i >= 0 {
		return b.promises[i].start
	}
	if id == b.replica.ID() {
		return b.replica.State().Start
	}
	return b.replica.StartOf(id.Peer())
}

// namesThePromisedStarts reports whether a question that was asked before the promises came was about just those voters and starts.
func (b *Backing) namesThePromisedStarts(question *consensuspb.Note) bool {
	return slices.EqualFunc(question.Starts, b.voters(), func(start *consensuspb.Start, voter uint64) bool {
		id := quorum.ReplicaID(voter)
		return notary.PeerOf(start) == id.Peer() && start.Number == b.promisedStart(id)
	})
}

// relays are the other voters that have been heard from.
func (b *Backing) relays() []quorum.ReplicaID {
	self := b.replica.ID()
	return slices.DeleteFunc(quorum.ReplicaIDs(b.voters()), func(id quorum.ReplicaID) bool { return id == self || b.Promised(id) == Extent{} })
}

// OfMajority returns what a majority has promised, whether or not it is backed.
func (b *Backing) OfMajority() Extent { return b.countPromises().most }
