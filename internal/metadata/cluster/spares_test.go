package cluster_test

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"github.com/tidewater-imaging/varve/internal/base/block"
	"github.com/tidewater-imaging/varve/internal/base/errs"
	"github.com/tidewater-imaging/varve/internal/metadata/cluster"
	"github.com/tidewater-imaging/varve/proto/blockpb"
	"github.com/tidewater-imaging/varve/proto/clusterpb"
)

func packOn(s *block.Scheme, stores []*clusterpb.Node) *blockpb.Pack {
	pack := &blockpb.Pack{Id: &blockpb.PackId{Lease: 7, Writer: 9, Number: rand.Uint64()}, Scheme: s, Size: 1000 * s.Data}
	for _, store := range stores {
		pack.Shards = append(pack.Shards, &blockpb.Shard{Node: store.Id, Incarnation: store.Incarnation})
	}
	return pack
}

// changed returns a copy of the nodes in which those with the IDs have been changed.
func changed(nodes []*clusterpb.Node, change func(*clusterpb.Node), ids ...uint32) (copied []*clusterpb.Node) {
	for _, node := range nodes {
		if copied = append(copied, node.CloneVT()); slices.Contains(ids, node.Id) {
			change(copied[len(copied)-1])
		}
	}
	return copied
}

func declareDead(node *clusterpb.Node) { node.Down, node.DeclaredDead = true, true }

func machineOf(node *clusterpb.Node) string {
	if node.Machine == "" {
		return fmt.Sprint("own ", node.Id)
	}
	return node.Machine
}

// roomBeside returns how many more shards fit on the stores that pass, beside those that stay.
func roomBeside(stay, nodes []*clusterpb.Node, limit int, pass func(*clusterpb.Node) bool) (room int) {
	inZone, taken := map[string]int{}, map[string]bool{}
	for i, node := range slices.Concat(stay, nodes) {
		if i >= len(stay) {
			if !pass(node) || taken[machineOf(node)] || inZone[node.Zone] >= limit {
				continue
			}
			room++
		}
		inZone[node.Zone]++
		taken[machineOf(node)] = true
	}
	return room
}

func drawMachines(t *rapid.T) []*clusterpb.Node {
	nodes := storesInZones(rapid.SliceOfN(rapid.IntRange(1, 9), 1, 5).Draw(t, "zones")...)
	for _, node := range nodes {
		if machine := rapid.IntRange(0, 5).Draw(t, "machine"); machine > 2 {
			node.Machine = fmt.Sprint(node.Zone, "m", machine)
		}
	}
	return nodes
}

func drawFates(t *rapid.T, nodes []*clusterpb.Node) []*clusterpb.Node {
	nodes = changed(nodes, nil)
	for _, node := range nodes {
		switch rapid.IntRange(0, 20).Draw(t, "fate") {
		case 5:
			node.Down = true
		case 6:
			declareDead(node)
		case 7:
			node.Draining = true
		case 8:
			node.Store, node.WasStore, node.Removed, node.Down, node.Incarnation = false, true, true, true, 2
		case 9:
			node.FreeBytes = 999
		case 10:
			node.Incarnation = 2
		}
	}
	return nodes
}

func takesShards(n *clusterpb.Node) bool {
	return n.Store && !n.Down && !n.Draining && n.FreeBytes >= 1000
}

func drawScheme(t *rapid.T) *block.Scheme {
	return &block.Scheme{Data: rapid.Uint32Range(1, 6).Draw(t, "data"), Parity: rapid.Uint32Range(1, 3).Draw(t, "parity")}
}

func TestPacksLieOnDistinctMachinesInServiceWheneverThereAreEnough(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		nodes, s := drawFates(t, drawMachines(t)), drawScheme(t)
		m := mapOfStores(nodes)
		limit := block.ZoneLimit(s, m.StoresByZone())
		p, err := m.Place(s, 1000, nil)
		if possible := roomBeside(nil, nodes, limit, takesShards) >= block.Width(s); possible != (err == nil) {
			t.Fatalf("a layout exists: %v; got %v", possible, err)
		}
		for i := 0; err == nil && i < block.Width(s); i++ {
			if roomBeside(nil, p.Chosen, limit, takesShards) != block.Width(s) {
				t.Fatalf("invalid layout, with a limit of %d: %v", limit, p.Chosen)
			}
			p.Substitute(i)
		}
	})
}

func TestSparesAreLegalAndFixedAndFoundWheneverTheyExist(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		before, s := drawMachines(t), drawScheme(t)
		p, err := mapOfStores(before).Place(s, 1000, nil)
		if err != nil {
			return
		}
		pack, nodes := packOn(s, p.Chosen), drawFates(t, before)
		m := mapOfStores(nodes)
		var replace []uint32
		var stay []*clusterpb.Node
		named := map[uint32]bool{}
		free := func(n *clusterpb.Node) bool { return takesShards(n) && !named[n.Id] }
		for i, shard := range pack.Shards {
			if rapid.IntRange(0, 3).Draw(t, "replace") == 0 {
				replace = append(replace, uint32(i))
			} else if node := m.Node(shard.Node); node.Incarnation == shard.Incarnation {
				stay = append(stay, node)
			} else {
				named[node.Id] = true
			}
		}
		limit := block.ZoneLimit(s, m.StoresByZone())
		spares, err := m.Spares(pack, replace, nil)
		if possible := roomBeside(stay, nodes, limit, free) >= len(replace); possible != (err == nil) {
			t.Fatalf("spares exist: %v; got %v", possible, err)
		}
		if err == nil && (len(spares) != len(replace) || roomBeside(stay, spares, limit, free) != len(replace)) {
			t.Fatalf("with a limit of %d, %v do not fit beside %v", limit, spares, stay)
		}
		if again, _ := mapOfStores(nodes).Spares(pack, replace, nil); !slices.Equal(again, spares) {
			t.Fatalf("the spares were %v, and then %v", spares, again)
		}
	})
}

func TestAShardStaysOnItsOwnStoreOnlyIfNoOtherFits(t *testing.T) {
	nodes := storesInZones(1, 1, 1, 1)
	pack := packOn(threeCopies(), nodes[:3])
	if spares, err := mapOfStores(nodes).Spares(pack, []uint32{0}, nil); err != nil || spares[0].Id != 4 {
		t.Errorf("with a store to spare: %v, %v", spares, err)
	}
	lost := mapOfStores(changed(nodes, declareDead, 2))
	if spares, err := lost.Spares(pack, []uint32{0, 1}, nil); err != nil || spares[0].Id != 1 || spares[1].Id != 4 {
		t.Errorf("when a lost shard needs that store: %v, %v", spares, err)
	}
	full := mapOfStores(changed(lost.Nodes(), func(n *clusterpb.Node) { n.FreeBytes = 0 }, 4))
	if _, err := full.Spares(pack, []uint32{1}, nil); !errs.Is(err, errs.Full) {
		t.Errorf("when that store is full: %v", err)
	}
}

// The layout is that of simulation seed 103851: node 2 is down, node 4 has a new disk, and no other store is free.
func TestANodesNewDiskIsNoSpareWhileThePackNamesItsOldOne(t *testing.T) {
	nodes := storesInZones(1, 1, 1, 1)
	pack := packOn(&block.Scheme{Data: 2, Parity: 2}, nodes)
	m := mapOfStores(changed(changed(nodes, declareDead, 2), func(n *clusterpb.Node) { n.Incarnation = 2 }, 4))
	if spares, err := m.Spares(pack, []uint32{1}, nil); !errs.Is(err, errs.Unavailable) {
		t.Errorf("for another node's place: %v, %v", spares, err)
	}
	if spares, err := m.Spares(pack, []uint32{3}, nil); err != nil || spares[0].Id != 4 {
		t.Errorf("for its own place: %v, %v", spares, err)
	}
}

// repaired moves the packs' shards off a store, and counts what each target takes.
func repaired(t *testing.T, m *cluster.Map, packs []*blockpb.Pack, lost uint32) (taken map[uint32]int) {
	taken = map[uint32]int{}
	for _, pack := range packs {
		if i := slices.IndexFunc(pack.Shards, func(shard *blockpb.Shard) bool { return shard.Node == lost }); i >= 0 {
			spares, err := m.Spares(pack, []uint32{uint32(i)}, nil)
			must(t, err)
			pack.Shards[i] = &blockpb.Shard{Node: spares[0].Id, Incarnation: 1}
			taken[spares[0].Id]++
		}
	}
	return taken
}

func placeMany(t *testing.T, nodes []*clusterpb.Node, s *block.Scheme, count int) (packs []*blockpb.Pack) {
	m := mapOfStores(nodes)
	for range count {
		packs = append(packs, packOn(s, mustPlace(t, m, s).Chosen))
	}
	return packs
}

// busiestShare returns the part of a lost store's shards that the busiest target takes: the mean over some lost stores.
func busiestShare(t *testing.T, stores int, s *block.Scheme) (mean float64) {
	const trials, shardsEach = 4, 1500
	nodes := storesInZones(stores/4, stores/4, stores/4, stores/4)
	for trial := range trials {
		lost := uint32(1 + trial*stores/trials)
		packs := placeMany(t, nodes, s, shardsEach*stores/block.Width(s))
		taken, all := repaired(t, mapOfStores(changed(nodes, declareDead, lost)), packs, lost), 0
		for _, shards := range taken {
			all += shards
		}
		mean += float64(slices.Max(slices.Collect(maps.Values(taken)))) / float64(all) / trials
	}
	return mean
}

func TestTheRepairOfAStoreSpreadsTwiceAsThinOverFourTimesTheStores(t *testing.T) {
	for _, s := range []*block.Scheme{sixPlusThree(), threeCopies()} {
		few, many := busiestShare(t, 12, s), busiestShare(t, 48, s)
		t.Logf("%s: the busiest target takes %.1f%% of 12 and %.1f%% of 48: %.2f times", block.FormatScheme(s), 100*few, 100*many, few/many)
		if few < 2*many {
			t.Error("want at least twice")
		}
	}
}

func setsOfPacks(packs []*blockpb.Pack) map[storeSet]bool {
	sets := map[storeSet]bool{}
	for _, pack := range packs {
		var set storeSet
		for i, shard := range pack.Shards {
			set[i] = shard.Node
		}
		slices.Sort(set[:])
		sets[set] = true
	}
	return sets
}

func TestRepairAfterRepairSplitsACopysetOnlyOnce(t *testing.T) {
	nodes := storesInZones(12, 12, 12, 12)
	packs := placeMany(t, nodes, sixPlusThree(), 4000)
	first := len(setsOfPacks(packs))
	for _, at := range rand.Perm(48)[:20] {
		nodes = changed(nodes, declareDead, uint32(at+1))
		repaired(t, mapOfStores(nodes), packs, uint32(at+1))
	}
	if sets := len(setsOfPacks(packs)); sets > 16*first {
		t.Errorf("%d sets have become %d", first, sets)
	}
}

func TestWritesStayEvenOnSixteenStoresWithThreeGone(t *testing.T) {
	const draws = 30_000
	for _, gone := range [][]uint32{{1, 2, 3}, {1, 5, 9}} {
		for _, s := range []*block.Scheme{sixPlusThree(), threeCopies()} {
			m := mapOfStores(changed(storesInZones(4, 4, 4, 4), declareDead, gone...))
			all, _ := shardsByStore(t, m, s, draws)
			shares, fair := slices.Collect(maps.Values(all)), float64(draws*block.Width(s))/13
			least, most := float64(slices.Min(shares))/fair, float64(slices.Max(shares))/fair
			sets := len(drawSets(t, m, s, 5000))
			t.Logf("%s without %v: from %.2f to %.2f of a fair share, in %d sets", block.FormatScheme(s), gone, least, most, sets)
			if len(all) != 13 || least < 0.75 || most > 1.25 || sets > 60 {
				t.Error("want all 13 within a quarter of a fair share, and no more sets than before")
			}
		}
	}
}

func TestAStoreThatLeavesChangesOnlyItsOwnCopysets(t *testing.T) {
	nodes := storesInZones(100, 100, 100, 100)
	before := drawSets(t, mapOfStores(nodes), sixPlusThree(), 20_000)
	remove := func(n *clusterpb.Node) { n.Store, n.WasStore, n.Removed, n.Down = false, true, true, true }
	var first map[storeSet]bool
	for _, leave := range []func(*clusterpb.Node){func(n *clusterpb.Node) { n.Draining = true }, declareDead, remove} {
		after := drawSets(t, mapOfStores(changed(nodes, leave, 7)), sixPlusThree(), 20_000)
		for set := range before {
			if after[set] == slices.Contains(set[:], 7) {
				t.Fatalf("the set %v is still drawn: %v", set, after[set])
			}
		}
		if first == nil {
			first = after
		}
		if len(after) != len(before) || !maps.Equal(after, first) {
			t.Errorf("%d sets have become %d, or the stand-ins depend on how the store left", len(before), len(after))
		}
	}
}
