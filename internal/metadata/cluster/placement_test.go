package cluster_test

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"github.com/tidewater-imaging/varve/internal/base/block"
	"github.com/tidewater-imaging/varve/internal/base/errs"
	"github.com/tidewater-imaging/varve/internal/metadata/cluster"
	"github.com/tidewater-imaging/varve/proto/clusterpb"
)

func sixPlusThree() *block.Scheme { return &block.Scheme{Data: 6, Parity: 3} }
func threeCopies() *block.Scheme  { return &block.Scheme{Data: 1, Parity: 2} }

// storesInZones numbers the stores from 1, a zone after another.
func storesInZones(sizes ...int) (nodes []*clusterpb.Node) {
	for zone, size := range sizes {
		for range size {
			nodes = append(nodes, &clusterpb.Node{
				Id: uint32(len(nodes) + 1), Zone: fmt.Sprint("z", zone), Store: true, Incarnation: 1, FreeBytes: 1 << 40,
			})
		}
	}
	return nodes
}

func mapOfStores(nodes []*clusterpb.Node) *cluster.Map {
	return cluster.NewMap(&clusterpb.Delta{ClusterId: "c", Epoch: 1, Nodes: nodes})
}

func mustPlace(t testing.TB, m *cluster.Map, s *block.Scheme) *cluster.Placement {
	p, err := m.Place(s, 1000, nil)
	if err != nil {
		t.Fatal(err)
	}
	return p
}

// storeSet is the sorted IDs of up to nine stores, after zeros.
type storeSet [9]uint32

func setOfStores(nodes []*clusterpb.Node) (set storeSet) {
	for i, node := range nodes {
		set[i] = node.Id
	}
	slices.Sort(set[:])
	return set
}

func drawSets(t testing.TB, m *cluster.Map, s *block.Scheme, draws int) map[storeSet]bool {
	sets := map[storeSet]bool{}
	for range draws {
		sets[setOfStores(mustPlace(t, m, s).Chosen)] = true
	}
	return sets
}

func mostInAZone(nodes []*clusterpb.Node) (most int) {
	counts := map[string]int{}
	for _, node := range nodes {
		counts[node.Zone]++
		most = max(most, counts[node.Zone])
	}
	return most
}

// layoutRoom returns how many shards fit on the stores that pass, within the limit for a zone.
func layoutRoom(nodes []*clusterpb.Node, limit int, pass func(*clusterpb.Node) bool) (room int) {
	counts := map[string]int{}
	for _, node := range nodes {
		if pass(node) && counts[node.Zone] < limit {
			counts[node.Zone]++
			room++
		}
	}
	return room
}

func TestPlacementIsValidAndFailsOnlyWhenNoLayoutExists(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		nodes := storesInZones(rapid.SliceOfN(rapid.IntRange(1, 14), 1, 6).Draw(t, "zones")...)
		unusable := map[uint32]bool{}
		for _, node := range nodes {
			fault := rapid.IntRange(0, 20).Draw(t, "fault")
			node.Down, node.Store, unusable[node.Id] = fault == 5, fault != 6, fault == 7
			if fault == 8 || fault == 9 {
				node.FreeBytes = 999
			}
		}
		s := &block.Scheme{Data: rapid.Uint32Range(1, 8).Draw(t, "data"), Parity: rapid.Uint32Range(0, 4).Draw(t, "parity")}
		m := mapOfStores(nodes)
		limit := block.ZoneLimit(s, m.StoresByZone())
		alive := func(n *clusterpb.Node) bool { return n.Store && !n.Down && !unusable[n.Id] }
		fit := func(n *clusterpb.Node) bool { return alive(n) && n.FreeBytes >= 1000 }
		want := ""
		if layoutRoom(nodes, limit, alive) < block.Width(s) {
			want = errs.Unavailable
		} else if layoutRoom(nodes, limit, fit) < block.Width(s) {
			want = errs.Full
		}
		p, err := m.Place(s, 1000, func(node uint32) bool { return !unusable[node] })
		if errs.Code(err) != want {
			t.Fatalf("got %v, want %q", err, want)
		}
		if err == nil {
			substituteAtRandom(t, p, block.Width(s), limit, nodes, fit)
		}
	})
}

func substituteAtRandom(t *rapid.T, p *cluster.Placement, width, limit int, nodes []*clusterpb.Node, fit func(*clusterpb.Node) bool) {
	had := map[*clusterpb.Node]int{}
	for range 40 {
		for i, node := range p.Chosen {
			if !fit(node) || slices.Index(p.Chosen, node) != i || len(p.Chosen) != width || mostInAZone(p.Chosen) > limit {
				t.Fatalf("invalid layout, with a limit of %d: %v", limit, p.Chosen)
			}
			had[node] = i
		}
		node := rapid.SampledFrom(nodes).Draw(t, "node")
		if i, ok := had[node]; ok && rapid.Bool().Draw(t, "restore") {
			if p.Restore(i, node) != (p.Chosen[i] == node) {
				t.Fatal("Restore misreported what it did")
			}
			continue
		}
		i := rapid.IntRange(0, width-1).Draw(t, "shard")
		possible := slices.ContainsFunc(nodes, func(n *clusterpb.Node) bool {
			_, old := had[n]
			return !old && fit(n) && mostInAZone(slices.Replace(slices.Clone(p.Chosen), i, i+1, n)) <= limit
		})
		got := p.Substitute(i)
		if _, old := had[got]; old || (got != nil) != possible || got != nil && p.Chosen[i] != got {
			t.Fatalf("the substitute is %v; had before: %v; one exists: %v", got, old, possible)
		}
	}
}

func TestCopiesLieInDistinctZonesAlsoAfterASubstitution(t *testing.T) {
	for _, zones := range [][]int{{3, 3, 3, 3}, {5, 4, 3}, {40, 20, 12}} {
		m := mapOfStores(storesInZones(zones...))
		for range 500 {
			p := mustPlace(t, m, threeCopies())
			before := mostInAZone(p.Chosen)
			if p.Substitute(0); before > 1 || mostInAZone(p.Chosen) > 1 {
				t.Fatalf("zones of %v: two copies share one", zones)
			}
		}
	}
}

func shardsByStore(t *testing.T, m *cluster.Map, s *block.Scheme, draws int) (all, first map[uint32]int) {
	all, first = map[uint32]int{}, map[uint32]int{}
	for range draws {
		p := mustPlace(t, m, s)
		first[p.Chosen[0].Id]++
		for _, node := range p.Chosen {
			all[node.Id]++
		}
	}
	return all, first
}

func TestEqualStoresGetAboutEqualSharesOfDataAndParity(t *testing.T) {
	const draws = 60_000
	for _, c := range []struct {
		scheme *block.Scheme
		zones  []int
	}{
		{sixPlusThree(), []int{3, 3, 3, 3}}, {sixPlusThree(), []int{25, 25, 25, 25}}, {sixPlusThree(), []int{30, 30, 20, 10, 10}},
		{threeCopies(), []int{3, 3, 3, 3}}, {threeCopies(), []int{50, 50, 1}},
	} {
		nodes := storesInZones(c.zones...)
		all, first := shardsByStore(t, mapOfStores(nodes), c.scheme, draws)
		least, most, fair := math.Inf(1), 0.0, float64(draws)/float64(len(nodes))
		for _, node := range nodes {
			share := float64(all[node.Id]) / float64(block.Width(c.scheme)) / fair
			least, most = min(least, share), max(most, share)
			if share < 0.7 || share > 1.5 || float64(first[node.Id]) < fair/2 {
				t.Errorf("zones of %v: node %d has %.2f of a fair share, and %d first shards", c.zones, node.Id, share, first[node.Id])
			}
		}
		t.Logf("%s in zones of %v: from %.2f to %.2f of a fair share", block.FormatScheme(c.scheme), c.zones, least, most)
	}
}

func TestAFullerStoreGetsFewerShards(t *testing.T) {
	nodes := storesInZones(10, 10, 10, 10)
	nodes[0].FreeBytes /= 10
	all, _ := shardsByStore(t, mapOfStores(nodes), sixPlusThree(), 20_000)
	if fair := 20_000 * 9 / 40; all[1] == 0 || all[1] > fair/4 {
		t.Errorf("it got %d shards, where a fair share is %d", all[1], fair)
	}
}

// fatalShare returns the share of all choices of four of 400 stores that lie within one of the sets.
func fatalShare(sets map[storeSet]bool) float64 {
	fatal := map[[4]uint32]bool{}
	for set := range sets {
		for a := range 9 {
			for b := range a {
				for c := range b {
					for d := range c {
						fatal[[4]uint32{set[a], set[b], set[c], set[d]}] = true
					}
				}
			}
		}
	}
	return float64(len(fatal)) / (400 * 399 * 398 * 397 / 24)
}

func TestFourLossesAmongFourHundredStoresRarelyShareAPack(t *testing.T) {
	m := mapOfStores(storesInZones(100, 100, 100, 100))
	sets := drawSets(t, m, sixPlusThree(), 20_000)
	plain := fatalShare(sets)
	t.Logf("%d copysets; four losses destroy a pack %.4f%% of the time", len(sets), 100*plain)
	if len(sets) != 450 || plain > 0.000055 {
		t.Error("want 450 copysets, and about 0.005%")
	}
	for range 60_000 {
		p := mustPlace(t, m, sixPlusThree())
		p.Substitute(0)
		sets[setOfStores(p.Chosen)] = true
	}
	spared := fatalShare(sets)
	t.Logf("%d sets with a substitute; %.4f%%", len(sets), 100*spared)
	if spared > 2*plain {
		t.Error("substitutes should less than double it")
	}
}

func TestAStoreThatIsAwayMakesNoNewCopysets(t *testing.T) {
	nodes := storesInZones(100, 100, 100, 100)
	m := mapOfStores(nodes)
	before := drawSets(t, m, sixPlusThree(), 20_000)
	nodes = storesInZones(100, 100, 100, 100)
	nodes[6].Down = true
	for _, node := range nodes {
		node.FreeBytes -= rand.Uint64N(1 << 39)
	}
	m = mapOfStores(nodes)
	for range 20_000 {
		p, err := m.Place(sixPlusThree(), 1000, func(node uint32) bool { return node != 200 })
		if err != nil || !before[setOfStores(p.Chosen)] {
			t.Fatalf("placed outside the copysets: %v", err)
		}
	}
}

func TestAJoiningStoreDisturbsFewCopysets(t *testing.T) {
	nodes := storesInZones(100, 100, 100, 100)
	before := drawSets(t, mapOfStores(nodes), sixPlusThree(), 20_000)
	for id := uint32(401); id <= 406; id++ {
		nodes = append(nodes, &clusterpb.Node{Id: id, Zone: fmt.Sprint("z", id%3), Store: true, FreeBytes: 1 << 40})
		after, changed := drawSets(t, mapOfStores(nodes), sixPlusThree(), 20_000), 0
		for set := range after {
			if !before[set] {
				changed++
			}
		}
		t.Logf("store %d: %d of %d copysets are new", id, changed, len(after))
		if changed == 0 || changed > 30 {
			t.Error("want one to three in each shuffle")
		}
		before = after
	}
}

func BenchmarkPlace(b *testing.B) {
	for _, stores := range []int{12, 400, 1000} {
		nodes := storesInZones(stores/4, stores/4, stores/4, stores/4)
		m := mapOfStores(nodes)
		for _, s := range []*block.Scheme{threeCopies(), sixPlusThree()} {
			b.Run(fmt.Sprint(stores, "/", block.FormatScheme(s)), func(b *testing.B) {
				for b.Loop() {
					mustPlace(b, m, s)
				}
			})
		}
		b.Run(fmt.Sprint(stores, "/new-map"), func(b *testing.B) {
			for b.Loop() {
				mustPlace(b, mapOfStores(nodes), sixPlusThree())
			}
		})
	}
}
