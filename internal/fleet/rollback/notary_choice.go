package rollback

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/tidewater-imaging/varve/internal/base/transport"
	"github.com/tidewater-imaging/varve/internal/metadata/cluster"
	"github.com/tidewater-imaging/varve/internal/metadata/consensus"
	"github.com/tidewater-imaging/varve/internal/metadata/level"
	"github.com/tidewater-imaging/varve/proto/clusterpb"
)

// Which nodes are a group's notaries is only policy: the group's log records the choice, and any is safe. From level 2 on sets are strict
// (notary_strict.go). The plain and wide ones here are for a cluster whose upgrade is not finished.

const (
	maxVoters, maxPlain = 5, 5
	// A wide set has this many nodes beside the voters. With more, a cut stops fewer groups, and a power cut more (journal 164).
	minWide, maxWide = 6, 9
)

// notaryPool is the nodes that are fit to be notaries, and the choices that have been made from them.
type notaryPool struct {
	m      *cluster.Map
	fit    []transport.Peer
	jammed []transport.Peer
	chosen map[votersKey]consensus.Notaries
	// fit are a part of able, which has those that drain too, and that of all.
	able, all []transport.Peer
	strict    bool
	// singleVoter says that a lone voter serves, and so needs notaries too.
	singleVoter bool
}

type votersKey [consensus.MaxNotaries]transport.Peer

// follow returns the same pool unless other nodes are fit. A gateway alone keeps nothing that must last.
func (p *notaryPool) follow(m *cluster.Map, jammed []transport.Peer) *notaryPool {
	next := &notaryPool{m: m, jammed: jammed, strict: m.ClusterLevel() >= level.Two}
	alike := p != nil && p.strict == next.strict && slices.Equal(p.jammed, jammed) && slices.Equal(p.m.Root(), m.Root())
	if alike && p.m.NodesEpoch() == m.NodesEpoch() {
		return p
	}
	for _, node := range m.Members() {
		if !node.Meta && !node.Store {
			continue
		}
		if next.all = append(next.all, cluster.Peer(node)); node.Down || node.StoreDead {
			continue
		}
		if next.able = append(next.able, cluster.Peer(node)); !node.Draining {
			next.fit = append(next.fit, cluster.Peer(node))
		}
	}
	if alike && slices.Equal(p.fit, next.fit) && slices.Equal(p.able, next.able) && slices.Equal(p.all, next.all) {
		p.m = m
		return p
	}
	next.chosen = map[votersKey]consensus.Notaries{}
	return next
}

// better returns other notaries, if those that a group has are unfit or too few. Four voters are mostly three of which one
// is moving, so they keep what they have for as long as that is fit, and suits them as well as any.
func (p *notaryPool) better(voters []transport.Peer, named consensus.Notaries) (set consensus.Notaries, due bool) {
	if p.strict || named.Strict() {
		return p.betterStrict(voters, named)
	}
	has := convert(named, consensus.ReplicaID.Peer)
	lapsed := func(peer transport.Peer) bool {
		return (!slices.Contains(p.fit, peer) || slices.Contains(p.jammed, peer)) && (!named.Wide() || !slices.Contains(voters, peer))
	}
	if len(voters) < 3 || len(voters) > maxVoters {
		return nil, false
	}
	if len(voters) == 4 && len(has) > 0 && !slices.ContainsFunc(has, lapsed) && (p.suits(named, voters) || !p.suits(p.chosenFor(voters), voters)) {
		return nil, false
	}
	if set = p.chosenFor(voters); set.Wide() || named.Wide() {
		return set, !slices.Equal(set, named)
	}
	peers := convert(set, consensus.ReplicaID.Peer)
	unfit := func(peer transport.Peer) bool {
		return !slices.Contains(peers, peer) && (lapsed(peer) || p.onMachineOf(peer, voters) > 0)
	}
	return set, len(has) != len(peers) || slices.ContainsFunc(has, unfit) || !p.bearZoneLoss(voters, has) ||
		p.mostInAZone(has) > p.mostInAZone(peers) || p.rootVoters(has...) > p.rootVoters(peers...)
}

// fiveMachines reports whether these can be notaries whichever of them vote: any three can note, and any four can restart.
func (p *notaryPool) fiveMachines(peers []transport.Peer) bool {
	return len(peers) == 5 && p.apart(peers)
}

// apart reports whether no two share a machine.
func (p *notaryPool) apart(peers []transport.Peer) bool {
	return !slices.ContainsFunc(peers, func(peer transport.Peer) bool { return p.onMachineOf(peer, peers) > 1 })
}

// chosenFor remembers what choose returns.
func (p *notaryPool) chosenFor(voters []transport.Peer) consensus.Notaries {
	var key votersKey
	copy(key[:], voters)
	set, known := p.chosen[key]
	if !known {
		set = p.choose(voters)
		p.chosen[key] = set
	}
	return set
}

// choose gives groups with the same voters the same notaries, so that their notes share messages and syncs.
func (p *notaryPool) choose(voters []transport.Peer) consensus.Notaries {
	if p.strict {
		return p.chooseStrict(voters)
	}
	others := p.others(voters)
	if wide := p.chooseWide(voters, others); wide != nil {
		return wide
	}
	return consensus.PlainNotaries(p.choosePlain(voters, others))
}

// others leaves out the voters' machines, since an image of one would take back both a promise and its note.
func (p *notaryPool) others(voters []transport.Peer) []transport.Peer {
	others := slices.DeleteFunc(slices.Clone(p.fit), func(peer transport.Peer) bool { return p.onMachineOf(peer, voters) > 0 })
	if able := slices.DeleteFunc(slices.Clone(others), func(peer transport.Peer) bool { return slices.Contains(p.jammed, peer) }); len(able) > 0 {
		return able
	}
	return others // They may soon save again, which is better than none.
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

// chooseWide returns nil if there are too few machines, or if a zone would weigh too much. Where the nodes that outlast a zone
// and one more are too few to decide, it gives each node a zone of its own, and takes no more from a true one than a restart bears.
func (p *notaryPool) chooseWide(voters, others []transport.Peer) consensus.Notaries {
	oldDisks := (len(voters) - 1) / 2
	chosen := p.addBest(voters, others, voters, len(voters)+maxWide+oldDisks-1)
	for ; len(chosen) >= len(voters)+minWide; chosen = chosen[:len(chosen)-1] {
		if !p.apart(chosen) {
			continue
		}
		zoned := consensus.WideNotaries(chosen, oldDisks, p.zone)
		if 2*p.mostInAZone(chosen) < len(chosen) && !slices.ContainsFunc(chosen, func(also transport.Peer) bool { return !p.outlastZones(zoned, voters, also) }) {
			return zoned
		}
		if flat := consensus.WideNotaries(chosen, oldDisks, func(peer transport.Peer) string { return fmt.Sprint(peer) }); p.outlastZones(flat, voters, transport.Peer{}) {
			return flat
		}
	}
	return nil
}

// outlastZones reports whether a group commits and restarts without any zone that its voters outlast, and also without one node.
func (p *notaryPool) outlastZones(set consensus.Notaries, voters []transport.Peer, also transport.Peer) bool {
	return !slices.ContainsFunc(set, func(lost consensus.ReplicaID) bool {
		inZone := func(peer transport.Peer) bool { return p.zone(peer) == p.zone(lost.Peer()) }
		left := func(peer transport.Peer) bool { return !inZone(peer) && peer != also }
		return 2*len(slices.DeleteFunc(slices.Clone(voters), inZone)) > len(voters) && (!set.CanNote(left) || !set.CanAnswer(transport.Peer{}, left))
	})
}

// choosePlain is for a small cluster. Three voters with no node beside them can have no notaries. Five can be their own, which
// bears one old disk beside a silent voter and not two. They do that rather than depend on a single other node, and four join that node.
func (p *notaryPool) choosePlain(voters, others []transport.Peer) []transport.Peer {
	chosen := p.addBest(nil, others, voters, maxPlain)
	// Fewer are better if only so a voter can restart beside a lost zone, or else if only so the group outlasts the loss.
	for n := len(chosen); n >= 3; n-- {
		if 2*p.mostInAZone(chosen[:n]) < n {
			return chosen[:n]
		}
	}
	for n := len(chosen); n > 1; n-- {
		if p.bearZoneLoss(voters, chosen[:n]) {
			return chosen[:n]
		}
	}
	if all := slices.Concat(voters, chosen); len(voters) >= 4 && len(all) >= 5 && p.fiveMachines(all[:5]) {
		return all[:5]
	}
	if len(voters) == 5 || len(chosen) == 0 {
		return nil
	}
	if p.bearZoneLoss(voters, chosen[:1]) {
		return chosen[:1]
	}
	return p.chooseAmongVoters(voters, chosen)
}

// chooseAmongVoters is for a group with all the nodes beside it in a zone that it must be able to lose.
// Two voters outside that zone then join one of them. A restart can pass over the voter in that zone, and no other.
func (p *notaryPool) chooseAmongVoters(voters, others []transport.Peer) []transport.Peer {
	chosen := others[:1:1]
	for _, voter := range voters {
		if len(chosen) < 3 && p.up(voter) && p.zone(voter) != p.zone(others[0]) && p.onMachineOf(voter, voters) == 1 {
			chosen = append(chosen, voter)
		}
	}
	if len(chosen) < 3 || !p.bearZoneLoss(voters, chosen) {
		return nil
	}
	return chosen
}

// bearZoneLoss reports whether each zone that a majority of the voters would outlast leaves enough notaries to stand in for the rest.
func (p *notaryPool) bearZoneLoss(voters, notaries []transport.Peer) bool {
	outside := func(zone string, peers []transport.Peer) int {
		return len(slices.DeleteFunc(slices.Clone(peers), func(peer transport.Peer) bool { return !p.up(peer) || p.zone(peer) == zone }))
	}
	return !slices.ContainsFunc(notaries, func(notary transport.Peer) bool {
		working := outside(p.zone(notary), voters)
		return 2*working > len(voters) && working < len(voters) && 2*outside(p.zone(notary), notaries) < len(notaries)
	})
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
