package backing

import (
	"slices"

	"github.com/tidewater-imaging/varve/internal/base/transport"
	"github.com/tidewater-imaging/varve/internal/metadata/consensus/quorum"
)

// A note that too few notaries take stops its group. The replica then says whom it waits for, so that an operator can start them,
// or give them up.

// Tick sends the notes that are out to whoever has not taken them, and counts the wait.
func (b *Backing) Tick() {
	for _, check := range b.readChecks {
		check.tick()
	}
	if b.note == nil {
		return
	}
	b.note.tick()
	for _, n := range b.later {
		n.tick()
	}
	b.waitedTicks++
	if b.IsStalled() {
		b.replica.Await(b.awaitedHolders())
	}
}

// WaitedTicks have passed with a note out, in this term or earlier ones, since anything was backed.
func (b *Backing) WaitedTicks() int { return b.waitedTicks }

// IsStalled reports whether those are StalledTicks by now.
func (b *Backing) IsStalled() bool { return b.waitedTicks >= StalledTicks }

// EndWait is called when the group has decided something, here or under another leader.
func (b *Backing) EndWait() {
	b.waitedTicks, b.givenUp = 0, nil
	b.replica.Await(nil)
}

// LacksNotaries reports whether too many have failed for the note that is out to count. Those that are only slow are waited for.
func (b *Backing) LacksNotaries() bool {
	return b.note != nil && !b.isHeld(b.noting, b.note.Sets, b.note.mayReach, nobody)
}

// MissingVoters returns those that have not promised what the note is about.
func (b *Backing) MissingVoters() []quorum.ReplicaID {
	return slices.DeleteFunc(quorum.ReplicaIDs(b.voters()), func(id quorum.ReplicaID) bool { return b.Promised(id).covers(b.noting) })
}

// awaitedHolders returns the other voters that are missing, and the members of strict sets that have failed to take the note.
func (b *Backing) awaitedHolders() []quorum.ReplicaID {
	awaited := slices.DeleteFunc(b.MissingVoters(), func(id quorum.ReplicaID) bool { return id == b.replica.ID() })
	if !b.LacksNotaries() {
		return awaited
	}
	failed := b.note.Notaries(func(peer transport.Peer) bool {
		couldHold := !b.isVoter(peer) && b.countsOn(peer)
		return couldHold && !b.note.mayReach(peer) && !b.replica.IsGone(quorum.NewReplicaID(peer, 0))
	})
	return append(awaited, failed...)
}

// GiveUp takes an operator's word that a peer is gone. It lasts for this wait.
func (b *Backing) GiveUp(peer transport.Peer) {
	if !slices.Contains(b.givenUp, peer) && len(b.givenUp) < maxPeers {
		b.givenUp = append(b.givenUp, peer)
	}
}

// TakeBack undoes GiveUp.
func (b *Backing) TakeBack(peer transport.Peer) {
	b.givenUp = slices.DeleteFunc(b.givenUp, func(gone transport.Peer) bool { return gone == peer })
}

// backWithoutTheGone is the way out for a group whose holders are too few since disks are gone for good. Such a disk is a faulty one,
// and might as well have been lost just after it took the decision. So it counts as a holder.
func (b *Backing) backWithoutTheGone(most Extent) {
	excused := func(id quorum.ReplicaID) bool {
		return b.replica.IsGone(id) || id.Peer() != b.replica.ID().Peer() && slices.Contains(b.givenUp, id.Peer())
	}
	rest := b.heldWithoutNotes(most, excused)
	if b.isNoted(excused) {
		rest = rest.join(b.noting)
	}
	if b.backed.covers(rest) {
		return
	}
	for _, peer := range b.givenUp {
		holds := b.holdsInItsLog(peer, rest) || b.note != nil && b.note.HasAgreed(peer)
		if b.countsOn(peer) && !holds {
			b.replica.DoneWithout(peer)
		}
	}
	b.backed = b.backed.join(rest)
	if b.backed.covers(most) {
		b.replica.Await(nil)
	}
}
