package membership

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/tidewater-imaging/varve/proto/clusterpb"
)

// members puts nodes 1 to count round robin in the zones, one letter each.
func members(count int, zones string) []*clusterpb.Node {
	nodes := make([]*clusterpb.Node, count)
	for i := range nodes {
		nodes[i] = &clusterpb.Node{
			Id: uint32(i + 1), Incarnation: 1, Zone: string(zones[i%len(zones)]), Meta: true, Address: fmt.Sprintf("n%d:1", i+1),
		}
	}
	return nodes
}

// links returns the peers of every node that is up.
func links(nodes []*clusterpb.Node) map[uint32][]uint32 {
	g, all := newGraph(nodes), map[uint32][]uint32{}
	for _, node := range nodes {
		if !node.Down {
			all[node.Id] = ids(g.peers(node.Id))
		}
	}
	return all
}

func ids(nodes []*clusterpb.Node) []uint32 {
	var ids []uint32
	for _, node := range nodes {
		ids = append(ids, node.Id)
	}
	slices.Sort(ids)
	return ids
}

// diameter also checks that every link goes both ways, and that the graph is in one piece.
func diameter(t testing.TB, all map[uint32][]uint32) int {
	t.Helper()
	longest := 0
	for from, peers := range all {
		for _, peer := range peers {
			if !slices.Contains(all[peer], from) {
				t.Fatalf("%d watches %d, which does not watch it", from, peer)
			}
		}
		hops := map[uint32]int{from: 0}
		for queue := []uint32{from}; len(queue) > 0; queue = queue[1:] {
			for _, peer := range all[queue[0]] {
				if _, seen := hops[peer]; !seen {
					hops[peer] = hops[queue[0]] + 1
					longest = max(longest, hops[peer])
					queue = append(queue, peer)
				}
			}
		}
		if len(hops) != len(all) {
			t.Fatalf("%d reaches %d of %d nodes", from, len(hops), len(all))
		}
	}
	return longest
}

func TestEveryNodeHasFewPeersInOtherZonesAndIsFewHopsFromAll(t *testing.T) {
	for _, count := range []int{12, 400, 1000} {
		nodes := members(count, "abcd")
		all := links(nodes)
		fewest, most, total, abroad := count, 0, 0, 0
		for id, peers := range all {
			fewest, most, total = min(fewest, len(peers)), max(most, len(peers)), total+len(peers)
			others := slices.DeleteFunc(slices.Clone(peers), func(peer uint32) bool { return nodes[peer-1].Zone == nodes[id-1].Zone })
			if abroad += len(others); len(others) == 0 {
				t.Errorf("of %d nodes, %d is watched only from its own zone", count, id)
			}
		}
		hops := diameter(t, all)
		t.Logf("%d nodes: %d to %d peers, %.1f on average, %d%% in other zones, %d hops at most",
			count, fewest, most, float64(total)/float64(count), 100*abroad/total, hops)
		if fewest < 3 || most > 14 || total > 2*ringCount*count || hops > 8 {
			t.Errorf("the graph of %d nodes is out of bounds", count)
		}
	}
}

func TestALoneNodeOfAZoneIsNotSwamped(t *testing.T) {
	nodes := members(1000, "a")
	nodes[500].Zone = "b"
	if peers := newGraph(nodes).peers(501); len(peers) > 2+(ringCount-1)*(lookAhead+1) {
		t.Fatalf("it has %d peers", len(peers))
	}
}

func TestTinyClustersAreInOnePiece(t *testing.T) {
	for count := 1; count < 12; count++ {
		all := links(members(count, "ab"))
		diameter(t, all)
		for id, peers := range all {
			if slices.Contains(peers, id) || len(peers) < min(2, count-1) {
				t.Errorf("of %d nodes, %d has the peers %v", count, id, peers)
			}
		}
	}
}

func TestAJoinChangesThePeersOfFewNodes(t *testing.T) {
	nodes := members(1000, "abcd")
	before, after := links(nodes[:999]), links(nodes)
	changed := 0
	for id, peers := range before {
		if !slices.Equal(peers, after[id]) {
			changed++
		}
	}
	if changed == 0 || changed > 16 {
		t.Fatalf("%d nodes got other peers", changed)
	}
}

func TestTheSameWatchersDecideBothMarks(t *testing.T) {
	nodes := members(400, "abcd")
	for id, up := range links(nodes) {
		nodes[id-1].Down = true
		if down := ids(newGraph(nodes).peers(id)); !slices.Equal(down, up) {
			t.Fatalf("node %d is watched by %v, but judged by %v once it is down", id, up, down)
		}
		nodes[id-1].Down = false
	}
}

func TestTheRingsCloseOverTheDeadUntilAllAreMarked(t *testing.T) {
	for _, deadPercent := range []int{25, 50, 90} {
		nodes, dead := members(1000, "abcd"), map[uint32]bool{}
		for _, i := range rand.New(rand.NewPCG(1, 2)).Perm(len(nodes))[:10*deadPercent] {
			dead[nodes[i].Id] = true
		}
		waves := 0
		for unmarked := len(dead); unmarked > 0; waves++ {
			if waves == 5 {
				t.Fatalf("with %d%% dead, %d still have no living watcher", deadPercent, unmarked)
			}
			for id, peers := range links(nodes) {
				if dead[id] && slices.ContainsFunc(peers, func(peer uint32) bool { return !dead[peer] }) {
					nodes[id-1].Down = true
					unmarked--
				}
			}
		}
		g, living, calledOn := newGraph(nodes), links(nodes), 0
		for id := range living {
			calledOn += len(g.absent(id))
		}
		t.Logf("%d%% dead: marked in %d waves, the rest %d hops apart at most", deadPercent, waves, diameter(t, living))
		if calledOn != len(dead) {
			t.Errorf("%d of %d down nodes are called on", calledOn, len(dead))
		}
	}
}

func TestEachRingIsInTheOrderOfItsLots(t *testing.T) {
	for _, count := range []int{0, 1, 2, 1000} {
		for r, ring := range newGraph(members(count, "a")).rings {
			if len(ring) != count || !slices.IsSortedFunc(ring, func(a, b *clusterpb.Node) int { return ringOrder(r, a, b.Id) }) {
				t.Errorf("ring %d of %d nodes is %v", r, count, ids(ring))
			}
		}
	}
}

// BenchmarkLargeGraph times what each node does at a mark, and counts the hops that the news takes.
func BenchmarkLargeGraph(b *testing.B) {
	for _, count := range []int{1000, 10_000} {
		b.Run(fmt.Sprint(count), func(b *testing.B) {
			nodes, most := members(count, "abcd"), 0
			all := links(nodes)
			for _, peers := range all {
				most = max(most, len(peers))
			}
			hops := diameter(b, all)
			for b.Loop() {
				newGraph(nodes).peers(1)
			}
			b.ReportMetric(float64(most), "most-watchers")
			b.ReportMetric(float64(hops), "most-hops")
		})
	}
}
