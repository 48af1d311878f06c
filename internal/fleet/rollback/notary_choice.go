package rollback

import (
	"cmp"
	"slices"

	"github.com/tidewater-imaging/varve/internal/base/transport"
	"github.com/tidewater-imaging/varve/internal/metadata/cluster"
	"github.com/tidewater-imaging/varve/internal/metadata/consensus"
	"github.com/tidewater-imaging/varve/internal/metadata/consensus/quorum"
	"github.com/tidewater-imaging/varve/proto/clusterpb"
)

// Which nodes are a group's notaries is only policy: the group's log records the choice, and any is safe.

// notaryPool is the nodes that are fit to be notaries, and the choices that have been made from them.
type notaryPool struct {
	m      *cluster.Map
	fit    []transport.Peer
	jammed []transport.Peer
	chosen map[votersKey]quorum.Notaries
	// fit are a part of able, which has those that drain too, and that of all.
	able, all []transport.Peer
	// singleVoter says that a lone voter serves, and so needs notaries too.
	singleVoter bool
}

type votersKey [quorum.MaxNotaries]transport.Peer

// follow returns the same pool unless other nodes are fit. A gateway alone keeps nothing that must last.
func (p *notaryPool) follow(m *cluster.Map, jammed []transport.Peer) *notaryPool {
	next := &notaryPool{m: m, jammed: jammed}
	alike := p != nil && slices.Equal(p.jammed, jammed) && slices.Equal(p.m.Root(), m.Root())
	if alike && p.m.NodesEpoch() == m.NodesEpoch() {
		return p
	}
	for _, node := range m.Members() {
		if !node.Meta && !node.Store {
			continue
		}
		next.all = append(next.all, cluster.Peer(node))
		if node.Down || node.StoreDead {
			continue
		}
		next.able = append(next.able, cluster.Peer(node))
		if !node.Draining {
			next.fit = append(next.fit, cluster.Peer(node))
		}
	}
	if alike && slices.Equal(p.fit, next.fit) && slices.Equal(p.able, next.able) && slices.Equal(p.all, next.all) {
		p.m = m
		return p
	}
	next.chosen = map[votersKey]quorum.Notaries{}
	return next
}

// apart reports whether no two share a machine.
func (p *notaryPool) apart(peers []transport.Peer) bool {
	return !slices.ContainsFunc(peers, func(peer transport.Peer) bool { return p.onMachineOf(peer, peers) > 1 })
}

// chosenFor gives groups with the same voters the same notaries, so that their notes share messages and syncs.
func (p *notaryPool) chosenFor(voters []transport.Peer) quorum.Notaries {
	var key votersKey
	copy(key[:], voters)
	set, known := p.chosen[key]
	if !known {
		set = p.choose(voters)
		p.chosen[key] = set
	}
	return set
}

// addBest extends a choice by the best of the others, one by one, until it has so many.
func (p *notaryPool) addBest(chosen, others, voters []transport.Peer, most int) []transport.Peer {
	chosen, others = slices.Clone(chosen), slices.Clone(others)
	for len(chosen) < most && len(others) > 0 {
		best := slices.MinFunc(others, func(a, b transport.Peer) int {
			return slices.Compare(p.drawbacks(a, voters, chosen), p.drawbacks(b, voters, chosen))
		})
		chosen, others = append(chosen, best), slices.DeleteFunc(others, func(peer transport.Peer) bool { return peer == best })
	}
	return chosen
}

func (p *notaryPool) up(peer transport.Peer) bool {
	node := p.m.Current(peer)
	return node != nil && !node.Down
}

func (p *notaryPool) zone(peer transport.Peer) string { return p.m.Node(peer.Node).GetZone() }

// onMachineOf counts those of the peers that are on the same machine as one.
func (p *notaryPool) onMachineOf(one transport.Peer, peers []transport.Peer) (count uint64) {
	node := p.m.Node(one.Node)
	for _, peer := range peers {
		if other := p.m.Node(peer.Node); node != nil && other != nil && cluster.SameMachine(node, other) {
			count++
		}
	}
	return count
}

// drawbacks are in the order of their weight. A namespace must go on while the root's voters are down, and a meta node's
// disk is the likelier to sync fast.
func (p *notaryPool) drawbacks(peer transport.Peer, voters, chosen []transport.Peer) []uint64 {
	node := p.m.Node(peer.Node)
	count := func(peers []transport.Peer, test func(*clusterpb.Node) bool) (n uint64) {
		for _, other := range peers {
			if other := p.m.Node(other.Node); other != nil && test(other) {
				n++
			}
		}
		return n
	}
	return []uint64{
		p.onMachineOf(peer, chosen),
		count(chosen, func(other *clusterpb.Node) bool { return other.Zone == node.Zone }),
		p.rootVoters(peer),
		count([]transport.Peer{peer}, func(self *clusterpb.Node) bool { return !self.Meta }),
		cluster.Lot(uint64(slices.MinFunc(voters, func(a, b transport.Peer) int { return cmp.Compare(a.Node, b.Node) }).Node), node.Id),
	}
}

func (p *notaryPool) rootVoters(peers ...transport.Peer) (count uint64) {
	for _, id := range p.m.Root() {
		if slices.Contains(peers, consensus.ReplicaID(id).Peer()) {
			count++
		}
	}
	return count
}

func (p *notaryPool) mostInAZone(peers []transport.Peer) (most int) {
	byZone := map[string]int{}
	for _, peer := range peers {
		zone := p.zone(peer)
		byZone[zone]++
		most = max(most, byZone[zone])
	}
	return most
}
