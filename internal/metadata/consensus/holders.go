package consensus

import (
	"slices"

	"github.com/tidewater-imaging/varve/internal/base/transport"
	"github.com/tidewater-imaging/varve/internal/metadata/consensus/quorum"
)

// A member of a strict set holds a decision if it has noted it, or has promised it as a voter. So a restart must hear both
// the replica and the notary of a voter's node. A set of level 1 counts only notes, and asks for none if every voter has promised.

func nobody[T any](T) bool { return false }

// isHeld reports whether what a majority has promised counts in each of the sets.
func (r *replica) isHeld(wanted extent, sets [][]uint64, noted func(transport.Peer) bool, excused func(ReplicaID) bool) bool {
	holds := func(peer transport.Peer) bool {
		return noted(peer) || r.holdsInItsLog(peer, wanted) || excused(NewReplicaID(peer, 0))
	}
	lacks := func(id uint64) bool { return !r.hasGiven(ReplicaID(id), wanted) && !excused(ReplicaID(id)) }
	return !slices.ContainsFunc(sets, func(ids []uint64) bool {
		set := quorum.NotariesFromWire(ids)
		if set.Strict() {
			return !set.CanNote(holds)
		}
		return slices.ContainsFunc(r.seen.Voters, lacks) && !set.CanNote(noted)
	})
}

// hasGiven asks only for the part that is not backed yet.
func (r *replica) hasGiven(id ReplicaID, wanted extent) bool {
	return r.promised(id).join(r.backing.backed).covers(wanted)
}

// holdsInItsLog counts a voter only beside this replica, so that two logs have the entry even if a third promise is forgotten already.
// Nor does it count one that may not know of its vote, since a recovery takes no floor from that one's log.
func (r *replica) holdsInItsLog(peer transport.Peer, wanted extent) bool {
	b, id := &r.backing, r.voterOn(peer)
	return id != 0 && r.hasGiven(id, wanted) && r.hasGiven(r.id, wanted) && (id != b.promoted || r.promised(id).index > b.promotedAt)
}

// voterOn returns 0 if there is none.
func (r *replica) voterOn(peer transport.Peer) ReplicaID {
	for _, id := range r.seen.Voters {
		if ReplicaID(id).Peer() == peer {
			return ReplicaID(id)
		}
	}
	return 0
}

// heldWithoutNotes returns how much is backed, or may be, of what a majority has promised.
func (r *replica) heldWithoutNotes(most extent, excused func(ReplicaID) bool) extent {
	held := r.backing.backed
	if held.covers(most) {
		return held
	}
	sets := r.notarySets()
	for _, id := range r.seen.Voters {
		given := r.promised(ReplicaID(id))
		for _, part := range [...]extent{{index: min(given.index, most.index)}, {read: min(given.read, most.read)}} {
			if !held.covers(part) && r.isHeld(part, sets, nobody, excused) {
				held = held.join(part)
			}
		}
	}
	return held
}

// isNoted reports whether the note that is out counts by now.
func (r *replica) isNoted(excused func(ReplicaID) bool) bool {
	b := &r.backing
	return b.errand != nil && r.isHeld(b.noting, b.errand.sets, b.errand.hasAgreed, excused)
}

// votersAreTooFew reports whether a note is needed even if every voter answers.
func (r *replica) votersAreTooFew() bool {
	return slices.ContainsFunc(r.notarySets(), func(ids []uint64) bool {
		set := quorum.NotariesFromWire(ids)
		return set.Strict() && !set.CanNote(func(peer transport.Peer) bool { return r.voterOn(peer) != 0 })
	})
}

// countsOn reports whether a peer could be excused as a holder.
func (r *replica) countsOn(peer transport.Peer) bool {
	return r.voterOn(peer) != 0 || slices.ContainsFunc(slices.Concat(r.notarySets()...), func(id uint64) bool {
		return ReplicaID(id).Peer() == peer && quorum.Notaries{ReplicaID(id)}.Strict()
	})
}

// awaitedHolders returns the voters that lack what the note is about, and the members of strict sets that have failed to take it.
func (r *replica) awaitedHolders() []ReplicaID {
	b := &r.backing
	failed := b.errand.notaries(func(peer transport.Peer) bool {
		return r.voterOn(peer) == 0 && r.countsOn(peer) && !b.errand.mayReach(peer) && !r.gone(NewReplicaID(peer, 0))
	})
	if !r.lacksNotaries() {
		failed = nil
	}
	return append(slices.DeleteFunc(r.missing(b.noting), func(id ReplicaID) bool { return id == r.id }), failed...)
}
