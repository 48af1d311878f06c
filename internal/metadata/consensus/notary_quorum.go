package consensus

import (
	"slices"

	"github.com/tidewater-imaging/varve/internal/base/transport"
)

// Whichever nodes may decide behind a cut, a restart must wait for while they are silent, since it cannot tell that
// cut from their death. So a wide set of notaries says which losses a restart must bear, and lets any nodes decide that
// are more than such a loss. model/quorum.pml checks that a restart then hears of every note.
const (
	// MaxNotaries is the size of the widest set.
	MaxNotaries = 15
	// A restart bears the silence of any three nodes, as a 6+3 stripe does, or of a whole zone and one node more.
	bearableNodes, bearableBesideAZone = 3, 1

	zoneBits = 4
)

// Notaries is a set that a group has named, in the order of its IDs. A plain set goes by halves. A wide one has the
// group's voters in it too, and each ID holds, in place of a generation, a number for its zone and how many old disks the set bears.
type Notaries []ReplicaID

// PlainNotaries is for a group with too few nodes around it for a wide set.
func PlainNotaries(peers []transport.Peer) (set Notaries) {
	for _, peer := range peers {
		set = append(set, NewReplicaID(peer, 0))
	}
	slices.Sort(set)
	return set
}

// WideNotaries takes up to MaxNotaries peers, of which oldDisks, at least one, may go back unnoticed.
func WideNotaries(peers []transport.Peer, oldDisks int, zoneOf func(transport.Peer) string) Notaries {
	set := PlainNotaries(peers)
	for i, id := range set {
		zone := slices.IndexFunc(set, func(other ReplicaID) bool { return zoneOf(other.Peer()) == zoneOf(id.Peer()) })
		set[i] = NewReplicaID(id.Peer(), uint32(oldDisks<<zoneBits|zone))
	}
	return set
}

// NotariesFromWire reads a set as rows and messages hold it.
func NotariesFromWire(ids []uint64) Notaries { return replicaIDs(ids) }

// Wide reports whether WideNotaries made the set.
func (n Notaries) Wide() bool { return n.oldDisks() > 0 }

func (n Notaries) oldDisks() int {
	if len(n) == 0 {
		return 0
	}
	return int(n[0].Generation() >> zoneBits)
}

// CanNote reports whether a note counts once these have it.
func (n Notaries) CanNote(has func(transport.Peer) bool) bool {
	count, besideAZone := n.count(has)
	if !n.Wide() {
		return 2*count >= len(n)
	}
	return !bearable(count-n.oldDisks(), besideAZone-n.oldDisks())
}

// CanAnswer reports whether one of those who answer a restarted voter has each note that counts. Its own disk may be old.
func (n Notaries) CanAnswer(self transport.Peer, answers func(transport.Peer) bool) bool {
	if !n.Wide() {
		count, _ := n.count(func(peer transport.Peer) bool { return peer != self && answers(peer) })
		return 2*count > len(n)
	}
	return bearable(n.count(func(peer transport.Peer) bool { return peer != self && !answers(peer) }))
}

func bearable(count, besideAZone int) bool {
	return count <= bearableNodes || besideAZone <= bearableBesideAZone
}

// count returns how many pass the test, and how many of those are not in the zone that has most of them.
func (n Notaries) count(test func(transport.Peer) bool) (count, besideAZone int) {
	var byZone [1 << zoneBits]int
	for _, id := range n {
		if test(id.Peer()) {
			byZone[id.Generation()%(1<<zoneBits)]++
			count++
		}
	}
	return count, count - slices.Max(byZone[:])
}
