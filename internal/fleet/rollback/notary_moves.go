package rollback

import (
	"slices"

	"github.com/tidewater-imaging/varve/internal/base/transport"
	"github.com/tidewater-imaging/varve/internal/metadata/consensus"
)

// A fault does not wait for the naming that follows a promotion. So a group with a learner names notaries that suit it both before and after.

// betterFor is better for a group that may have learners.
func (p *notaryPool) betterFor(status consensus.Status) (set consensus.Notaries, due bool) {
	voters, learners := convert(status.Voters, consensus.ReplicaID.Peer), convert(status.Learners, consensus.ReplicaID.Peer)
	if set, due = p.better(voters, status.Notaries); !due {
		set = status.Notaries
	}
	grown := slices.Concat(voters, learners)
	if len(set) == 0 || set.Strict() || len(learners) == 0 || p.suits(set, grown) {
		return set, due
	}
	if slices.ContainsFunc(learners, func(learner transport.Peer) bool { return cannotSpare(set, learner) }) {
		set = consensus.PlainNotaries(p.spareLearners(voters, learners, convert(set, consensus.ReplicaID.Peer)))
	} else if len(grown) <= maxVoters {
		if next := p.chosenFor(grown); p.suits(next, voters) && p.suits(next, grown) {
			set = next
		}
	}
	return set, !slices.Equal(set, status.Notaries)
}

// spareLearners returns notaries that can do without a learner's word, or else those that the group has.
func (p *notaryPool) spareLearners(voters, learners, has []transport.Peer) []transport.Peer {
	// Three voters need just the same nodes with these five as with the two.
	if five := slices.Concat(voters, has); p.fiveMachines(five) {
		return five
	}
	others := slices.DeleteFunc(p.others(voters), func(peer transport.Peer) bool { return p.onMachineOf(peer, learners) > 0 })
	if peers := p.choosePlain(voters, others); len(peers) > 0 {
		return peers
	}
	// The learner is the only other node. If it takes the place of a voter that is down, the three that are left can pass over that one.
	peers := slices.DeleteFunc(slices.Concat(voters, learners), func(peer transport.Peer) bool { return !p.up(peer) })
	if len(peers) == 3 && p.apart(peers) {
		return peers
	}
	return has
}

// suits reports whether a set stops the group neither beside one silent voter, nor at the loss of a zone.
func (p *notaryPool) suits(set consensus.Notaries, voters []transport.Peer) bool {
	return passesOverAny(set, voters) && (set.Wide() || p.bearZoneLoss(voters, convert(set, consensus.ReplicaID.Peer)))
}

// passesOverAny reports whether each voter can restart while any other is silent.
func passesOverAny(set consensus.Notaries, voters []transport.Peer) bool {
	for _, self := range voters {
		for _, silent := range voters {
			if !set.CanAnswer(self, func(peer transport.Peer) bool { return peer != silent }) {
				return false
			}
		}
	}
	return true
}

// cannotSpare reports whether a peer is one of so few notaries that a restart needs them all. As a voter it could then
// pass over nobody, since its own word does not count, and nobody could pass over it.
func cannotSpare(set consensus.Notaries, peer transport.Peer) bool {
	return len(set) > 0 && !set.CanAnswer(peer, func(transport.Peer) bool { return true })
}
