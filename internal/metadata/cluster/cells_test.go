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

// joined returns the stores once they have joined in this order, with new IDs and their cells.
func joined(stores []*clusterpb.Node) []*clusterpb.Node {
	cache := cluster.NewCache()
	for i, store := range changed(stores, nil) {
		store.Id = uint32(i + 1)
		cache.Merge(&clusterpb.Delta{Epoch: uint64(i + 1), Nodes: cache.Map().WithCells(store)})
	}
	return cache.Map().Nodes()
}

func shuffled(stores []*clusterpb.Node) []*clusterpb.Node {
	rand.New(rand.NewPCG(1, 2)).Shuffle(len(stores), func(i, j int) { stores[i], stores[j] = stores[j], stores[i] })
	return stores
}

func cellsOf(stores []*clusterpb.Node) []uint32 {
	var cells []uint32
	for _, store := range stores {
		cells = append(cells, store.Cell)
	}
	slices.Sort(cells)
	return slices.Compact(cells)
}

func TestCellsAreSmallAndCanWriteWithoutAnyOneZoneWhateverTheOrderOfJoining(t *testing.T) {
	t.Parallel()
	for _, each := range []int{16, 25, 100, 250} {
		for _, stores := range [][]*clusterpb.Node{storesInZones(each, each, each, each), shuffled(storesInZones(each, each, each, each))} {
			m := mapOfStores(joined(stores))
			for _, cell := range m.Cells() {
				byZone := cluster.MachinesByZone(cell.Stores, cluster.InService)
				if size := len(cell.Stores); size < 20 || size >= 40 || len(byZone) != 4 || slices.Min(slices.Collect(maps.Values(byZone))) < 3 {
					t.Errorf("of %d stores, cell %d has %v", 4*each, cell.ID, byZone)
				}
			}
		}
	}
}

func TestOnlyASplitOrADissolutionMovesStoresAndAMachinesStayTogether(t *testing.T) {
	t.Parallel()
	r := newRoot(t)
	for i := range 200 {
		node, before := describe(fmt.Sprint("s", i), fmt.Sprint("z", i%100%4), fmt.Sprint("disk", i)), r.cache.Map()
		node.Machine = fmt.Sprint("m", i%100)
		r.expect("", r.join(node))
		m := r.cache.Map()
		if moved := m.Since(before.Epoch()).Nodes; (len(moved) > 1) != (len(m.Cells()) > len(before.Cells())) || i < 62 && len(m.Cells()) > 1 {
			t.Fatalf("join %d changed %d records, and there are %d cells", i, len(moved), len(m.Cells()))
		}
	}
	for i := range 100 {
		if m := r.cache.Map(); m.NodeNamed(fmt.Sprint("s", i)).Cell != m.NodeNamed(fmt.Sprint("s", i+100)).Cell {
			t.Fatalf("machine %d is in two cells", i)
		}
	}
	for _, node := range slices.Backward(r.cache.Map().Nodes()[1:]) {
		removal := &clusterpb.RemoveNode{Id: node.Id, Incarnation: 1, SeenEpoch: r.cache.Map().Node(node.Id).Epoch}
		r.expect("", &clusterpb.Command{Op: &clusterpb.Command_RemoveNode{RemoveNode: removal}})
		cells := r.cache.Map().Cells()
		if len(cells) > 1 && slices.ContainsFunc(cells, func(c *cluster.Cell) bool { return len(c.Stores) < 16 }) {
			t.Fatalf("without node %d a cell is too small", node.Id)
		}
	}
}

func TestAPackAndItsSubstitutesAndSparesStayInTheCellForAsLongAsItCanServe(t *testing.T) {
	t.Parallel()
	nodes := joined(shuffled(storesInZones(25, 25, 25, 25)))
	m, own := mapOfStores(nodes), []uint32{1}
	p := m.PlaceIn(own, sixPlusThree(), 1000, nil)
	pack := packOn(sixPlusThree(), p.Chosen)
	for p.Substitute(0) != nil {
		if !slices.Equal(cellsOf(p.Chosen), own) {
			t.Fatalf("it lies in %v", cellsOf(p.Chosen))
		}
	}
	if !p.Widen() || p.Substitute(0).GetCell() == 1 || len(cellsOf(p.Chosen)) != 2 {
		t.Fatal("there is no substitute elsewhere")
	}
	if spares, err := m.Spares(pack, []uint32{0, 1, 2}, nil); err != nil || !slices.Equal(cellsOf(spares), own) {
		t.Fatalf("the spares are %v: %v", spares, err)
	}
	others := func(node uint32) bool { return m.Node(node).Cell != 1 }
	if spares, err := m.Spares(pack, []uint32{0}, others); err != nil || spares[0].Cell == 1 || m.PlaceIn(own, sixPlusThree(), 1000, others) != nil {
		t.Fatalf("without the cell, the spares are %v: %v", spares, err)
	}
}

func TestCellsNeverCostALayoutNorMakeOneThatTheGateRefuses(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		nodes, s := drawFates(t, drawMachines(t)), drawScheme(t)
		for _, node := range nodes {
			node.Cell = rapid.Uint32Range(0, 2).Draw(t, "cell")
		}
		m := mapOfStores(nodes)
		limit := block.ZoneLimit(s, m.StoresByZone())
		p, err := m.Place(s, 1000, nil)
		if possible := roomBeside(nil, nodes, limit, takesShards) >= block.Width(s); possible != (err == nil) || errs.Is(err, errs.Invalid) {
			t.Fatalf("a layout exists: %v; got %v", possible, err)
		}
		for i := 0; err == nil && i < block.Width(s); i++ {
			if spares, err := m.Spares(packOn(s, p.Chosen), []uint32{uint32(i)}, nil); err != nil ||
				roomBeside(nil, slices.Replace(slices.Clone(p.Chosen), i, i+1, spares[0]), limit, takesShards) != block.Width(s) {
				t.Fatalf("with a limit of %d, the spare for %d of %v is %v: %v", limit, i, p.Chosen, spares, err)
			}
			if p.Substitute(i); roomBeside(nil, p.Chosen, limit, takesShards) != block.Width(s) {
				t.Fatalf("invalid layout, with a limit of %d: %v", limit, p.Chosen)
			}
		}
	})
}

// scatterWidths returns the least, the median and the most of how many others a store shares a set with.
func scatterWidths(sets map[storeSet]bool) [3]int {
	partners := map[uint32]map[uint32]bool{}
	for set := range sets {
		for _, a := range set {
			if partners[a] == nil {
				partners[a] = map[uint32]bool{}
			}
			for _, b := range set {
				partners[a][b] = true
			}
		}
	}
	delete(partners, 0)
	var widths []int
	for _, others := range partners {
		delete(others, 0)
		widths = append(widths, len(others)-1)
	}
	slices.Sort(widths)
	return [3]int{widths[0], widths[len(widths)/2], widths[len(widths)-1]}
}

func TestCellsKeepFourLossesAmongFourHundredStoresAsHarmless(t *testing.T) {
	t.Parallel()
	nodes := joined(shuffled(storesInZones(100, 100, 100, 100)))
	m := mapOfStores(nodes)
	copies, sets := drawSets(t, m, threeCopies(), 30_000), drawSets(t, m, sixPlusThree(), 20_000)
	plain := fatalShare(sets)
	t.Logf("%d cells; %d sets of copies, which three losses hit %.4f%% of the time; scatter widths %v", len(m.Cells()), len(copies), 100*float64(len(copies))/(400*399*398/6), scatterWidths(copies))
	t.Logf("%d sets of stripes, which four losses hit %.4f%% of the time; scatter widths %v", len(sets), 100*plain, scatterWidths(sets))
	var packs []*blockpb.Pack
	for range 30_000 {
		p := mustPlace(t, m, sixPlusThree())
		packs = append(packs, packOn(sixPlusThree(), p.Chosen))
		p.Substitute(0)
		sets[setOfStores(p.Chosen)] = true
	}
	for lost := uint32(5); lost < 400; lost += 10 {
		nodes = changed(nodes, declareDead, lost)
		repaired(t, mapOfStores(nodes), packs, lost)
	}
	spared, mended := fatalShare(sets), fatalShare(setsOfPacks(packs))
	t.Logf("with substitutes %.4f%%; after the repair of a tenth of the stores %.4f%%", 100*spared, 100*mended)
	if plain > 0.00006 || spared > 2.5*plain || mended > 5*plain || scatterWidths(sets)[2] >= 39 {
		t.Error("want about 0.005%, little more with spares, and no partner outside the cell")
	}
}

func BenchmarkLargeMap(b *testing.B) {
	for _, each := range []int{250, 2500} {
		nodes := joined(shuffled(storesInZones(each, each, each, each)))
		cache, own := cluster.NewCache(), []uint32{1}
		cache.Merge(&clusterpb.Delta{Epoch: 1, Nodes: nodes})
		m, mark := cache.Map(), func() *cluster.Map {
			cache.Merge(&clusterpb.Delta{Epoch: cache.Map().Epoch() + 1, Nodes: nodes[:1]})
			return cache.Map()
		}
		pack := packOn(sixPlusThree(), m.PlaceIn(own, sixPlusThree(), 1000, nil).Chosen)
		for _, step := range []struct {
			name string
			do   func()
		}{
			{"choose a newcomer's cell", func() { m.WithCells(&clusterpb.Node{Id: 1 << 20, Zone: "z0", Store: true}) }},
			{"take in a change", func() { mark() }},
			{"and place the first stripe", func() { mark().PlaceIn(own, sixPlusThree(), 1000, nil) }},
			{"place a stripe", func() { m.PlaceIn(own, sixPlusThree(), 1000, nil) }},
			{"choose a spare", func() { _, _ = m.Spares(pack, []uint32{0}, nil) }},
		} {
			b.Run(fmt.Sprint(len(nodes), "/", step.name), func(b *testing.B) {
				for b.Loop() {
					step.do()
				}
			})
		}
	}
}
