package rollback

import (
	"slices"

	"github.com/tidewater-imaging/varve/internal/base/transport"
	"github.com/tidewater-imaging/varve/internal/metadata/consensus"
	"github.com/tidewater-imaging/varve/internal/metadata/consensus/quorum"
)

// The more silence a restart bears, the more disks each commit needs, and the fewer losses a running group bears.
// Running comes first (journal/bug-old-voter-old-notary.md). A strict set serves whichever of its members vote, so a move needs no care.
const (
	leastHolders = quorum.FaultyDisks + 1
	usualStrict  = 12
	// A running group bears the loss of a voter and three shards, or else of a voter and two copies.
	lossesWithStripes, lossesWithCopies = 4, 3
)

// better returns the set that a group should have, and whether that is another. A lone voter that only leads in order to grow gets none.
func (p *notaryPool) better(voters []transport.Peer, named quorum.Notaries) (set quorum.Notaries, due bool) {
	if len(voters) == 0 || len(voters) == 1 && len(named) == 0 && !p.singleVoter {
		return nil, false
	}
	set = p.chosenFor(voters)
	return set, !slices.Equal(set, named)
}

func (p *notaryPool) choose(voters []transport.Peer) quorum.Notaries {
	machines := p.machinesAmong(p.able, voters)
	if len(machines) < quorum.LeastStrict {
		// Any that returns can then take the place of the next that fails.
		machines = p.oneOnEachMachine(machines, p.all, voters)
		switch {
		case len(machines) == quorum.LoneSet && len(voters) == 1 && p.singleVoter:
			return quorum.LoneNotaries(machines)
		case len(machines) < quorum.LeastStrict:
			return nil
		}
		return quorum.StrictNotaries(machines[:min(len(machines), sizeFor(0))], quorum.Silence{}, p.zone)
	}
	// Those that drain are left out only if they can be spared.
	staying := p.machinesAmong(p.fit, voters)
	if len(staying) >= leastHolders+lossesWithCopies && p.outsideAZone(staying) >= min(leastHolders, p.outsideAZone(machines)) {
		machines = staying
	}
	for _, bears := range []quorum.Silence{quorum.WidestSilence(), {Nodes: 3, Zone: true}, {Nodes: 3}, {Nodes: 2}, {Nodes: 1}} {
		for size := min(len(machines), sizeFor(bears.Nodes)); size <= len(machines); size++ {
			if set := quorum.StrictNotaries(machines[:size], bears, p.zone); p.runsOn(set) {
				return set
			}
		}
	}
	return quorum.StrictNotaries(machines[:min(len(machines), sizeFor(0))], quorum.Silence{}, p.zone)
}

// sizeFor keeps a set small if a restart can do without few of it.
func sizeFor(silent int) int { return min(leastHolders+lossesWithStripes+2*silent, usualStrict) }

func (p *notaryPool) outsideAZone(peers []transport.Peer) int {
	return len(peers) - p.mostInAZone(peers)
}

// machinesAmong returns the voters that are up, whose logs serve as notes, and then the best of the nodes that can save one.
func (p *notaryPool) machinesAmong(nodes, voters []transport.Peer) []transport.Peer {
	up := slices.DeleteFunc(slices.Clone(voters), func(peer transport.Peer) bool { return !p.up(peer) })
	saving := slices.DeleteFunc(slices.Clone(nodes), func(peer transport.Peer) bool { return slices.Contains(p.jammed, peer) })
	return p.oneOnEachMachine(p.oneOnEachMachine(nil, up, voters), saving, voters)
}

// oneOnEachMachine extends a choice as far as a set can go. An image of a machine takes back all of its nodes.
func (p *notaryPool) oneOnEachMachine(chosen, others, voters []transport.Peer) []transport.Peer {
	chosen = p.addBest(chosen, others, voters, quorum.MaxNotaries)
	for !p.apart(chosen) {
		chosen = chosen[:len(chosen)-1]
	}
	return chosen
}

// runsOn reports whether a set decides after the losses that its blocks bear, after any that a restart bears, and without any zone that leaves enough disks.
func (p *notaryPool) runsOn(set quorum.Notaries) bool {
	bears := set.Bears()
	return set.Spare(func(transport.Peer) bool { return true }) >= lossesWithStripes && !slices.ContainsFunc(set, func(lost consensus.ReplicaID) bool {
		outside := func(peer transport.Peer) bool { return p.zone(peer) != p.zone(lost.Peer()) }
		inside := slices.DeleteFunc(convert(set, consensus.ReplicaID.Peer), outside)
		return (bears.Zone || len(set)-len(inside) >= leastHolders) && set.Spare(outside) < bears.Beside
	})
}
