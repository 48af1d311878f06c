package membership

import (
	"cmp"
	"slices"

	"github.com/tidewater-imaging/varve/internal/metadata/cluster"
	"github.com/tidewater-imaging/varve/proto/clusterpb"
)

const (
	ringCount = 3
	// lookAhead is how far along a ring a node looks for a peer in another zone.
	// It also bounds how many can pick the same node.
	lookAhead = 6
)

// graph says who watches whom. The members stand in a few rings, each in its own hashed order, and each node
// is the peer of one that follows it in each ring. Peers watch each other and pass the map on to each other.
//
// In the first ring a node picks the very next, which keeps the graph in one piece. In the others it prefers
// another zone. The rings close over nodes that are down, so the dead are not left to watch the dead.
type graph struct {
	rings [ringCount][]*clusterpb.Node
}

func newGraph(nodes []*clusterpb.Node) *graph {
	g := &graph{}
	nodes = slices.DeleteFunc(slices.Clone(nodes), (*clusterpb.Node).GetRemoved)
	for r := range g.rings {
		g.rings[r] = newRing(r, nodes)
	}
	return g
}

// newRing sorts in linear time, since every node does so at every mark. The lots are even, so counting
// them into as many buckets leaves each node within a few steps of its place.
func newRing(r int, nodes []*clusterpb.Node) []*clusterpb.Node {
	bucket := func(lot uint64) uint64 { return (lot >> 32) * uint64(len(nodes)) >> 32 }
	next, lots, ring := make([]int32, len(nodes)+1), make([]uint64, len(nodes)), make([]*clusterpb.Node, len(nodes))
	for _, node := range nodes {
		next[bucket(cluster.Lot(uint64(r), node.Id))+1]++
	}
	for i := range nodes {
		next[i+1] += next[i]
	}
	for _, node := range nodes {
		lot := cluster.Lot(uint64(r), node.Id)
		at := next[bucket(lot)]
		next[bucket(lot)]++
		for ; at > 0 && lots[at-1] > lot; at-- {
			lots[at], ring[at] = lots[at-1], ring[at-1]
		}
		lots[at], ring[at] = lot, node
	}
	return ring
}

// Watchers returns the nodes that watch a node, by a map. It takes time in proportion to the cluster.
func Watchers(m *cluster.Map, node uint32) []*clusterpb.Node { return newGraph(m.Nodes()).peers(node) }

// AllWatchers is Watchers for one who asks about many nodes, and takes that time once.
func AllWatchers(m *cluster.Map) func(node uint32) []*clusterpb.Node {
	return newGraph(m.Nodes()).peers
}

func ringOrder(ring int, a *clusterpb.Node, b uint32) int {
	return cmp.Compare(cluster.Lot(uint64(ring), a.Id), cluster.Lot(uint64(ring), b))
}

func (g *graph) position(ring int, node uint32) (int, bool) {
	return slices.BinarySearchFunc(g.rings[ring], node, func(a *clusterpb.Node, b uint32) int { return ringOrder(ring, a, b) })
}

// peers returns the nodes that watch a node. One that is down gets the peers that it would have if it were up,
// so the same watchers decide both marks, and a node that most of them cannot reach stays down.
func (g *graph) peers(node uint32) []*clusterpb.Node {
	var peers []*clusterpb.Node
	for r, ring := range g.rings {
		at, found := g.position(r, node)
		if !found {
			return nil
		}
		reach := lookAhead
		if r == 0 {
			reach = 1
		}
		w := walk{ring: ring, self: at, reach: reach}
		linked := []int{w.pick(at)}
		for _, behind := range w.near(at, -1) {
			if w.pick(behind) == at {
				linked = append(linked, behind)
			}
		}
		for _, i := range linked {
			if i != at && !slices.Contains(peers, ring[i]) {
				peers = append(peers, ring[i])
			}
		}
	}
	return peers
}

// absent returns the run of down nodes that follows a node in the first ring. Each down node is in one such run.
func (g *graph) absent(node uint32) []*clusterpb.Node {
	ring := g.rings[0]
	at, found := g.position(0, node)
	var run []*clusterpb.Node
	for step := 1; found && step < len(ring) && ring[(at+step)%len(ring)].Down; step++ {
		run = append(run, ring[(at+step)%len(ring)])
	}
	return run
}

// walk moves along one ring, over the nodes that are up and the one at `self`.
type walk struct {
	ring  []*clusterpb.Node
	self  int
	reach int
}

// near returns the positions within reach of `from`, nearest first, in direction 1 or -1.
func (w walk) near(from, direction int) []int {
	var near []int
	for step := 1; step < len(w.ring) && len(near) < w.reach; step++ {
		if i := (from + direction*step + len(w.ring)) % len(w.ring); i == w.self || !w.ring[i].Down {
			near = append(near, i)
		}
	}
	return near
}

// pick returns the position that the node at `from` links to, which is its own if it is alone.
func (w walk) pick(from int) int {
	ahead := w.near(from, 1)
	for _, i := range ahead {
		if w.ring[i].Zone != w.ring[from].Zone {
			return i
		}
	}
	if len(ahead) == 0 {
		return from
	}
	return ahead[0]
}
