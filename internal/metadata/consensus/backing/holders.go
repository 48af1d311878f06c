package backing

import (
	"slices"

	"github.com/tidewater-imaging/varve/internal/base/transport"
	"github.com/tidewater-imaging/varve/internal/metadata/consensus/quorum"
)

// A member of a strict set holds a decision if it has noted it, or has promised it as a voter. So a restart must hear both
// the replica and the notary of a voter's node. A set of level 1 counts only notes, and asks for none if every voter has promised.

func nobody[T any](T) bool { return false }

// isHeld reports whether what a majority has promised counts in each of the sets.
func (b *Backing) isHeld(wanted Extent, sets [][]uint64, noted func(transport.Peer) bool, excused func(quorum.ReplicaID) bool) bool {
	holds := func(peer transport.Peer) bool {
		return noted(peer) || b.holdsInItsLog(peer, wanted) || excused(quorum.NewReplicaID(peer, 0))
	}
	lacks := func(id uint64) bool {
		return !b.hasGiven(quorum.ReplicaID(id), wanted) && !excused(quorum.ReplicaID(id))
	}
	return !slices.ContainsFunc(sets, func(ids []uint64) bool {
		set := quorum.NotariesFromWire(ids)
		if set.Strict() {
			return !set.CanNote(holds)
		}
		return slices.ContainsFunc(b.voters(), lacks) && !set.CanNote(noted)
	})
}

// hasGiven asks only for the part that is not backed yet.
func (b *Backing) hasGiven(id quorum.ReplicaID, wanted Extent) bool {
	return b.Promised(id).join(b.backed).covers(wanted)
}

// holdsInItsLog counts a voter only beside this replica, so that two logs have the entry even if a third promise is forgotten already.
// Nor does it count one that may not know of its vote, since a recovery takes no floor from that one's log.
func (b *Backing) holdsInItsLog(peer transport.Peer, wanted Extent) bool {
	id := b.voterOn(peer)
	if id == 0 {
		return false
	}
	knowsOfItsVote := id != b.promoted || b.Promised(id).Index > b.promotedAt
	return knowsOfItsVote && b.hasGiven(id, wanted) && b.hasGiven(b.replica.ID(), wanted)
}

// voterOn returns 0 if there is none.
func (b *Backing) voterOn(peer transport.Peer) quorum.ReplicaID {
	for _, id := range b.voters() {
		if quorum.ReplicaID(id).Peer() == peer {
			return quorum.ReplicaID(id)
		}
	}
	return 0
}

func (b *Backing) isVoter(peer transport.Peer) bool { return b.voterOn(peer) != 0 }

// heldWithoutNotes returns how much is backed, or may be, of what a majority has promised.
func (b *Backing) heldWithoutNotes(most Extent, excused func(quorum.ReplicaID) bool) Extent {
	held := b.backed
	if held.covers(most) {
		return held
	}
	sets := b.sets()
	for _, id := range b.voters() {
		given := b.Promised(quorum.ReplicaID(id))
		for _, part := range [...]Extent{{Index: min(given.Index, most.Index)}, {Read: min(given.Read, most.Read)}} {
			if !held.covers(part) && b.isHeld(part, sets, nobody, excused) {
				held = held.join(part)
			}
		}
	}
	return held
}

// isNoted reports whether the note that is out counts by now.
func (b *Backing) isNoted(excused func(quorum.ReplicaID) bool) bool {
	return b.note != nil && b.isHeld(b.noting, b.note.Sets, b.note.HasAgreed, excused)
}

// votersAreTooFew reports whether a note is needed even if every voter answers.
func (b *Backing) votersAreTooFew() bool {
	return slices.ContainsFunc(b.sets(), func(ids []uint64) bool {
		set := quorum.NotariesFromWire(ids)
		return set.Strict() && !set.CanNote(b.isVoter)
	})
}

// countsOn reports whether a peer could be excused as a holder.
func (b *Backing) countsOn(peer transport.Peer) bool {
	return b.isVoter(peer) || slices.ContainsFunc(slices.Concat(b.sets()...), func(id uint64) bool {
		return quorum.ReplicaID(id).Peer() == peer && quorum.Notaries{quorum.ReplicaID(id)}.Strict()
	})
}
