package replicas

import (
	"slices"

	"github.com/tidewater-imaging/varve/internal/metadata/cluster"
	"github.com/tidewater-imaging/varve/internal/metadata/consensus"
	"github.com/tidewater-imaging/varve/internal/metadata/consensus/quorum"
	"github.com/tidewater-imaging/varve/proto/clusterpb"
)

// host is a meta node during one pass of planning.
type host struct {
	*clusterpb.Node
	away, steady bool
	// awaited says that it is away, and that some group still waits for it (waiting.go).
	awaited bool
	// open says that it may be given replicas.
	open bool
	// homes counts those that it belongs to, and leads those in which it comes first.
	homes, leads int
	// arriving and departing count the moves under way.
	arriving, departing int
}

// absent reports whether a node's replicas take no commits. One whose disk is full still answers, but a group that counts
// on it stops at the next loss.
func absent(node *clusterpb.Node) bool { return node.Down || node.MetaFull }

func slowToLead(node *clusterpb.Node) bool { return cluster.SlownessOf(node).AsLeader() }

func isStarved(node *clusterpb.Node) bool { return cluster.SlownessOf(node)&cluster.Starved != 0 }

// draft is the meta nodes and their homes during one pass of planning.
type draft struct {
	hosts map[uint32]*host
	// open holds the open hosts, in the order of their IDs.
	open []*host
	// staying counts the hosts that are not draining, be they up or down.
	staying int
	homes   []*home
	// rootSize is how many voters the root should have.
	rootSize int
	// canGrow says that a group of one voter may be waiting for a second before it serves.
	canGrow bool
	// sizes and awaitedAbove are those of the facts.
	sizes        map[uint64]uint64
	awaitedAbove map[uint32]uint64
}

func newDraft(m *cluster.Map, f facts) *draft {
	h := &draft{hosts: map[uint32]*host{}, rootSize: m.WantedVoters(cluster.RootGroup), canGrow: m.CanGrow()}
	h.sizes, h.awaitedAbove = f.sizes, f.awaitedAbove
	someAway := false
	for _, node := range m.Nodes() {
		if !node.Meta {
			continue
		}
		on := &host{Node: node, away: absent(node) && f.away[node.Id], steady: f.steady[node.Id], open: !absent(node) && !node.Draining && !node.MetaDamaged && !f.shunned[node.Id]}
		if cluster.InMaintenance(node) {
			// It keeps its replicas, and takes no more, since it may be stopped at any moment.
			on.away, on.open = false, false
		}
		h.hosts[node.Id], someAway = on, someAway || on.away
		if on.open {
			h.open = append(h.open, on)
		}
		if !node.Draining {
			h.staying++
		}
	}
	for _, record := range m.Homes() {
		at := h.newHome(record)
		h.homes, at.occupied = append(h.homes, at), f.occupied[record.Id]
	}
	for id, replicaSet := range m.ReplicaSets {
		h.count(id, replicaSet, f.slowEpoch)
		if someAway {
			h.holdPlaces(h.group(id, replicaSet))
		}
		if at := h.home(replicaSet.Home); at != nil {
			at.add(f.loads[id], f.sizes[id], 1)
			h.countHeld(at, replicaSet)
		}
	}
	return h
}

// hostOf returns nil if the replica's incarnation is gone.
func (h *draft) hostOf(replica uint64) *host {
	peer := consensus.ReplicaID(replica).Peer()
	if on := h.hosts[peer.Node]; on != nil && on.Incarnation == peer.Incarnation {
		return on
	}
	return nil
}

func (h *draft) count(id uint64, replicaSet *clusterpb.ReplicaSet, slowEpoch uint64) {
	for _, replica := range replicaSet.Replicas {
		on := h.hostOf(replica.Id)
		if on == nil || replica.Lost || replica.Stage == cluster.Leaving {
			continue
		}
		// A move whose group has no majority takes nothing of its nodes, and must not hold up the others. One that is only slow does.
		if replica.ListedEpoch <= slowEpoch && (replica.Stage != cluster.Learner || !h.group(id, replicaSet).works()) {
			continue
		}
		if replica.Stage != cluster.Voter {
			on.arriving++
		}
		if from := h.hostOf(replica.Replaces); from != nil {
			from.departing++
		}
	}
}

func (h *draft) countHeld(at *home, replicaSet *clusterpb.ReplicaSet) {
	for _, replica := range replicaSet.Replicas {
		if on := h.hostOf(replica.Id); on != nil && replica.Stage == cluster.Voter && !replica.Lost && (on.homes > 1 || !at.has(on)) {
			at.held[on]++
		}
	}
}

func compareBools(a, b bool) int {
	switch {
	case a == b:
		return 0
	case a:
		return 1
	}
	return -1
}

// crowding is how many of a group's other voters share a host's machine and zone, as one number in which a machine
// outweighs any zone. A move that lowers it lowers its sum over the group, so such moves come to an end.
//
// A disk that is low on room counts for less than a zone. Two among three voters count for more, since the group then adds no files.
func crowding(on *host, voters []member, except *host) (sum int) {
	if on.MetaLow {
		sum += lowDisk
	}
	for _, voter := range voters {
		if voter.host == nil || voter.host == except {
			continue
		}
		if on.Machine != "" && voter.host.Machine == on.Machine {
			sum += sharedMachine
		}
		if voter.host.Zone == on.Zone {
			sum += sharedZone
		}
		if on.MetaLow && voter.host.MetaLow && len(voters) <= cluster.HomeSize {
			sum += lowMajority
		}
	}
	return sum
}

const lowDisk, sharedZone, lowMajority, sharedMachine = 1, 2, 10, 100

// best returns the open host that suits a group most once `from` has left it, or nil. A node of its home comes first.
func (h *draft) best(g *group, from *host) (best *host, least int) {
	for _, on := range g.home.hosts() {
		if crowd := crowding(on, g.voters, from); on.open && !g.sitsOn(on) && (best == nil || crowd < least) {
			best, least = on, crowd
		}
	}
	if best != nil && least == 0 {
		return best, 0
	}
	for _, on := range h.open {
		crowd := crowding(on, g.voters, from)
		if (best == nil || crowd < least || crowd == least && cluster.CompareFor(g.home.wanted(), on.Id, best.Id) < 0) && !g.sitsOn(on) {
			best, least = on, crowd
		}
	}
	return best, least
}

// member is a replica with its host, which is nil if the incarnation is gone.
type member struct {
	*clusterpb.Replica
	host *host
	// awaited says that its node is away, and that it is not to be replaced yet.
	awaited bool
}

func (m member) lost() bool { return m.host == nil || m.Lost }
func (m member) live() bool { return !m.lost() && !absent(m.host.Node) }

// unwanted reports whether the replica should be replaced, though it is not lost.
func (m member) unwanted() bool { return !m.lost() && (m.host.away && !m.awaited || m.host.Draining) }

// group is a replica set, sorted by stage.
type group struct {
	*clusterpb.ReplicaSet
	id       uint64
	home     *home // nil for the root, and until it is given one
	voters   []member
	leaving  []member
	newcomer member // a learner or an admitted replica, if its Replica is set
}

func (h *draft) group(id uint64, replicaSet *clusterpb.ReplicaSet) *group {
	g := &group{ReplicaSet: replicaSet, id: id, home: h.home(replicaSet.Home), voters: make([]member, 0, len(replicaSet.Replicas))}
	for _, replica := range replicaSet.Replicas {
		switch replica.Stage {
		case cluster.Voter:
			g.voters = append(g.voters, member{Replica: replica, host: h.hostOf(replica.Id)})
		case cluster.Learner, cluster.Admitted:
			g.newcomer = member{Replica: replica, host: h.hostOf(replica.Id)}
		case cluster.Leaving:
			g.leaving = append(g.leaving, member{Replica: replica, host: h.hostOf(replica.Id)})
		}
	}
	h.markAwaited(g)
	return g
}

func (h *draft) size(g *group) int {
	if g.id == cluster.RootGroup {
		return h.rootSize
	}
	return int(g.Size)
}

func (g *group) sitsOn(on *host) bool {
	return slices.ContainsFunc(g.Replicas, func(replica *clusterpb.Replica) bool {
		return consensus.ReplicaID(replica.Id).Peer() == cluster.Peer(on.Node)
	})
}

// margin is by how many the voters that pass a test exceed the least majority. It is negative if they are too few.
func (g *group) margin(test func(member) bool) int {
	count := 0
	for _, voter := range g.voters {
		if test(voter) {
			count++
		}
	}
	return quorum.Spare(count, len(g.voters))
}

// works reports whether the group has a live majority, be it only with replicas that it has yet to remove. One that
// was dismissed as lost may run again, just when another voter turns out to be dead.
func (g *group) works() bool {
	return g.margin(member.live) >= 0 || (&group{voters: slices.Concat(g.voters, g.leaving)}).margin(member.live) >= 0
}

func (g *group) change(act clusterpb.Act, replica uint64) *clusterpb.ReplicaChange {
	return &clusterpb.ReplicaChange{Group: g.id, SeenEpoch: g.Epoch, Replica: replica, Act: act}
}
