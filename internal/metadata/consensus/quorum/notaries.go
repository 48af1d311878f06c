package quorum

import (
	"slices"

	"github.com/tidewater-imaging/varve/internal/base/transport"
)

// Whichever nodes may decide behind a cut, a restart must wait for while they are silent, since it cannot tell that
// cut from their death. So a set of notaries says which silence a restart must bear, and lets any nodes decide that
// are more than that, even without the disks that may go back. model/quorum.pml checks that a restart then hears of every decision.
const (
	// MaxNotaries is the size of the widest set.
	MaxNotaries = 15
	// FaultyDisks of a strict set may be old, emptied or damaged, and hide nothing.
	FaultyDisks = 2
	// LeastStrict machines can lose one, and still hold a commit on more disks than that. Fewer have no notaries, but for a lone voter.
	LeastStrict = FaultyDisks + 2
	// LoneSet machines can lose one, and still hold a commit beside the disk of a lone voter.
	LoneSet = 3

	// The generation of each ID in a set has these fields.
	zoneField, oldDisksField, nodesField, zoneAndField, strictField = 0, 1, 2, 3, 4
	fieldBits                                                       = 4
)

// Notaries is a set that a group has named, in the order of its IDs. Each ID holds, in place of a generation, a number for its zone and the set's rule.
//
// Sets are strict: nothing is decided unless enough of the set hold it. A group that has had no leader since level 1 still has
// a set of that level, which is needed only in the place of a voter. Of these a plain one goes by halves, and a wide one bears WidestSilence.
type Notaries []ReplicaID

// Silence is the part of a set that a restart can do without.
type Silence struct {
	// Nodes may be silent, wherever they are.
	Nodes int
	// With Zone, so may a whole zone instead, and Beside more nodes.
	Zone   bool
	Beside int
}

// WidestSilence is that of any three nodes, which a 6+3 stripe bears too, or of a zone and one node more.
func WidestSilence() Silence { return Silence{Nodes: 3, Zone: true, Beside: 1} }

// exceededBy says by how many nodes some are too many.
func (s Silence) exceededBy(count, besideAZone int) int {
	if s.Zone {
		return min(count-s.Nodes, besideAZone-s.Beside)
	}
	return count - s.Nodes
}

// StrictNotaries takes up to MaxNotaries peers, each on a machine of its own.
func StrictNotaries(peers []transport.Peer, bears Silence, zoneOf func(transport.Peer) string) Notaries {
	rule := 1<<(strictField*fieldBits) | FaultyDisks<<(oldDisksField*fieldBits) | bears.Nodes<<(nodesField*fieldBits)
	if bears.Zone {
		rule |= (bears.Beside + 1) << (zoneAndField * fieldBits)
	}
	return ruledNotaries(peers, rule, zoneOf)
}

// LoneNotaries is a strict set that bears only one faulty disk, such as a copy of the voter's. It takes LoneSet peers.
func LoneNotaries(peers []transport.Peer) Notaries {
	return ruledNotaries(peers, 1<<(strictField*fieldBits)|1<<(oldDisksField*fieldBits), OneZone)
}

// OneZone is the zoneOf a set that pays no heed to zones.
func OneZone(transport.Peer) string { return "" }

// PlainNotaries returns the peers in order, with no rule.
func PlainNotaries(peers []transport.Peer) (set Notaries) {
	for _, peer := range peers {
		set = append(set, NewReplicaID(peer, 0))
	}
	slices.Sort(set)
	return set
}

func ruledNotaries(peers []transport.Peer, rule int, zoneOf func(transport.Peer) string) Notaries {
	set := PlainNotaries(peers)
	for i, id := range set {
		zone := slices.IndexFunc(set, func(other ReplicaID) bool { return zoneOf(other.Peer()) == zoneOf(id.Peer()) })
		set[i] = NewReplicaID(id.Peer(), uint32(rule|zone))
	}
	return set
}

// NotariesFromWire reads a set as rows and messages hold it.
func NotariesFromWire(ids []uint64) Notaries {
	set := make(Notaries, 0, MaxNotaries) // This can stay on the caller's stack.
	for _, id := range ids {
		set = append(set, ReplicaID(id))
	}
	return set
}

// Peers returns where the members are.
func (n Notaries) Peers() (peers []transport.Peer) {
	for _, id := range n {
		peers = append(peers, id.Peer())
	}
	return peers
}

// ToWire undoes NotariesFromWire.
func (n Notaries) ToWire() (ids []uint64) {
	for _, id := range n {
		ids = append(ids, uint64(id))
	}
	return ids
}

func (r ReplicaID) field(number int) int {
	return int(r.Generation()) >> (number * fieldBits) % (1 << fieldBits)
}

func (n Notaries) field(number int) int {
	if len(n) == 0 {
		return 0
	}
	return n[0].field(number)
}

// Strict reports whether StrictNotaries or LoneNotaries made the set.
func (n Notaries) Strict() bool { return n.field(strictField) > 0 }

// IsStrict is Strict for a set as rows and messages hold it.
func IsStrict(set []uint64) bool { return NotariesFromWire(set).Strict() }

// Wide reports whether the set is not a plain one.
func (n Notaries) Wide() bool { return n.field(oldDisksField) > 0 }

// Bears is for a set that is not plain.
func (n Notaries) Bears() Silence {
	if !n.Strict() {
		return WidestSilence()
	}
	return Silence{Nodes: n.field(nodesField), Zone: n.field(zoneAndField) > 0, Beside: max(n.field(zoneAndField)-1, 0)}
}

// CanNote reports whether a decision counts once these hold it.
func (n Notaries) CanNote(has func(transport.Peer) bool) bool { return n.Spare(has) >= 0 }

// Spare returns how many of these, whichever they are, a decision can do without. It is negative if they are too few.
func (n Notaries) Spare(has func(transport.Peer) bool) int {
	count, besideAZone := n.count(has)
	if !n.Wide() {
		// A plain set decides by half of it, which every majority that answers meets.
		return count - (len(n) + 1 - Majority(len(n)))
	}
	return n.Bears().exceededBy(count, besideAZone) - n.field(oldDisksField) - 1
}

// CanAnswer reports whether one of those who answer a restarted voter has each note that counts. Its own disk may be old.
func (n Notaries) CanAnswer(self transport.Peer, answers func(transport.Peer) bool) bool {
	if !n.Wide() {
		count, _ := n.count(func(peer transport.Peer) bool { return peer != self && answers(peer) })
		return IsMajority(count, len(n))
	}
	return n.Bears().exceededBy(n.count(func(peer transport.Peer) bool { return peer != self && !answers(peer) })) <= 0
}

// FenceHolds reports whether a group with these sets could decide nothing more once some nodes are fenced, even if two of them forgot that.
func FenceHolds(sets []Notaries, fenced func(transport.Peer) bool) bool {
	escapes := func(set Notaries) bool { return !set.Strict() || !set.CanAnswer(transport.Peer{}, fenced) }
	return len(sets) > 0 && !slices.ContainsFunc(sets, escapes)
}

// count returns how many pass the test, and how many of those are not in the zone that has most of them.
func (n Notaries) count(test func(transport.Peer) bool) (count, besideAZone int) {
	var byZone [1 << fieldBits]int
	for _, id := range n {
		if test(id.Peer()) {
			byZone[id.field(zoneField)]++
			count++
		}
	}
	return count, count - slices.Max(byZone[:])
}
