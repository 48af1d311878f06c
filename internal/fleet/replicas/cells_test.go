package replicas

import (
	"fmt"
	"math"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"github.com/tidewater-imaging/varve/internal/metadata/cluster"
	"github.com/tidewater-imaging/varve/proto/clusterpb"
)

// fleet says how many machines of each kind a large cluster has, in four zones.
type fleet struct{ metas, stores, gateways, everyRole int }

func newFleet(t rapid.TB, f fleet) *paper {
	p := newPaper(t, "a")
	kinds := slices.Concat(
		slices.Repeat([]*clusterpb.Node{{Meta: true, Cores: 2}}, f.metas),
		slices.Repeat([]*clusterpb.Node{{Store: true, Cores: 1}}, f.stores),
		slices.Repeat([]*clusterpb.Node{{Gateway: true, Cores: 1}}, f.gateways),
		slices.Repeat([]*clusterpb.Node{{Meta: true, Store: true, Gateway: true, Cores: 1}}, f.everyRole))
	for i, kind := range kinds {
		node := kind.CloneVT()
		node.Id, node.Incarnation, node.Zone, node.FreeBytes = uint32(i+1), 1, string("abcd"[i%4]), 1<<40
		p.commit(&clusterpb.Delta{Nodes: p.m().WithCells(node)})
		p.facts.steady[node.Id] = true
	}
	p.settle()
	return p
}

// create makes namespaces one at a time, at the homes in turn.
func (p *paper) create(count int) (ids []uint64) {
	for range count {
		homes := p.m().Homes()
		ids = append(ids, p.found(1, 3, on(homes[(len(p.rafts)-1)%len(homes)].Nodes...)))
		p.decide()
	}
	p.settle()
	return ids
}

// spread returns what each store of each cell gets of some rates, and the most cells that a home has.
func (p *paper) spread(rates map[uint64]float64) (byCell []float64, widest int) {
	m := p.m()
	byCell = make([]float64, len(m.Cells()))
	for id, rate := range rates {
		cells, room := m.CellsIn(m.CellsOf(id)), 0.0
		for _, c := range cells {
			room += c.FreeBytes
		}
		for _, c := range cells {
			byCell[slices.Index(m.Cells(), c)] += rate * c.FreeBytes / room / float64(len(c.Stores))
		}
		widest = max(widest, len(cells))
	}
	return byCell, widest
}

func alike(ids []uint64) map[uint64]float64 {
	rates := map[uint64]float64{}
	for _, id := range ids {
		rates[id] = 1
	}
	return rates
}

func TestEveryCellIsUsedAboutAlikeWithFewNamespacesOrMany(t *testing.T) {
	t.Parallel()
	p := newFleet(t, fleet{metas: 60, stores: 400})
	var ids []uint64
	for _, count := range []int{1, 2, 5, 13, 20, 200} {
		ids = append(ids, p.create(count-len(ids))...)
		byCell, widest := p.spread(alike(ids))
		mean := float64(count) / 400
		t.Logf("%d namespaces: stores have %.2f to %.2f of the mean, and a home up to %d of %d cells", count, slices.Min(byCell)/mean, slices.Max(byCell)/mean, widest, len(byCell))
		if slices.Min(byCell) < mean/2 || slices.Max(byCell) > 2*mean || widest > 2+len(byCell)/count {
			t.Error("that is uneven, or too wide")
		}
	}
}

func TestOneHugeNamespaceAmongOthersFillsNoCellBeforeTheCluster(t *testing.T) {
	t.Parallel()
	p := newFleet(t, fleet{metas: 30, stores: 200})
	huge := p.create(20)[0]
	const step = 1 << 40 / 500 // for each store, if they shared it
	for steps := range 475 {
		byCell, _ := p.spread(map[uint64]float64{huge: step * 200})
		delta := &clusterpb.Delta{}
		for i, c := range p.m().Cells() {
			for _, store := range c.Stores {
				store = store.CloneVT()
				store.FreeBytes, delta.Nodes = store.FreeBytes-uint64(byCell[i]), append(delta.Nodes, store)
			}
		}
		p.commit(delta)
		p.settle()
		least, most := uint64(math.MaxUint64), uint64(0)
		for _, store := range delta.Nodes {
			least, most = min(least, store.FreeBytes), max(most, store.FreeBytes)
		}
		if mean := 1<<40 - uint64(steps+1)*step; most > 1<<40 || least < mean/2 {
			t.Fatalf("one store has %d bytes free, and another %d", least, most)
		}
	}
}

// tidewaterRates are the requests a second of workloads' whole target.
func tidewaterRates(ids []uint64) map[uint64]float64 {
	rates, sum := map[uint64]float64{}, 0.0
	for i := range ids {
		sum += math.Pow(float64(i+1), -0.8)
	}
	for i, id := range ids {
		rates[id] = 65_000 * math.Pow(float64(i+1), -0.8) / sum
	}
	rates[ids[len(ids)-1]] += 10_500
	return rates
}

func TestTidewatersLoadIsSpreadOverHomesGatewaysAndCells(t *testing.T) {
	for _, f := range []fleet{{metas: 60, stores: 400, gateways: 100}, {metas: 99, stores: 400, gateways: 200}, {everyRole: 1000}} {
		t.Run(fmt.Sprintf("%+v", f), func(t *testing.T) {
			t.Parallel()
			p := newFleet(t, f)
			ids := p.create(200)
			rates := tidewaterRates(ids)
			p.moves = 0
			p.bear(rates)
			byHome, byGateway := map[uint32]float64{}, map[uint32]float64{}
			for id, rate := range rates {
				home := p.homeOf(id)
				byHome[home.Id] += rate
				for _, g := range home.Gateways {
					byGateway[g] += rate / float64(len(home.Gateways)) / spareCores(p.m().Node(g))
				}
			}
			standsBy := map[uint32]float64{}
			for _, home := range p.m().Homes() {
				standsBy[home.Standby]++
			}
			if delete(standsBy, 0); f.gateways != 100 && most(standsBy) > 1 {
				t.Errorf("homes share standbys without need: %v", standsBy)
			}
			hot, second := p.homeOf(ids[199]).Id, p.homeOf(ids[0]).Id
			hotRate, secondRate := byHome[hot], byHome[second]
			delete(byHome, hot)
			delete(byHome, second)
			byCell, widest := p.spread(rates)
			evenShare := 75_500 / float64(f.gateways+f.everyRole) / spareCores(&clusterpb.Node{Cores: 1})
			mean := 75_500 / float64(f.stores+f.everyRole)
			t.Logf("%d namespaces moved; homes bear %.0f, %.0f and up to %.0f; %d gateways up to %.0f a core; stores %.2f to %.2f of the mean; a home has up to %d of %d cells",
				p.moves/3, hotRate, secondRate, most(byHome), len(byGateway), most(byGateway), slices.Min(byCell)/mean, slices.Max(byCell)/mean, widest, len(byCell))
			if hotRate > 1.01*rates[ids[199]] || secondRate > 1.01*rates[ids[0]] || most(byHome) > rates[ids[0]] || most(byGateway) > 1.2*max(gatewayRate, evenShare) ||
				slices.Max(byCell) > 1.35*75_500/400 || widest > 1+len(byCell)/4 {
				t.Error("that is uneven")
			}
			before := p.m()
			for id := range rates {
				rates[id] *= 0.97 + 0.06*float64(cluster.Lot(id, 0)%2)
			}
			p.bear(rates)
			changed := slices.DeleteFunc(slices.Clone(before.Homes()), func(h *clusterpb.Home) bool { return slices.Equal(h.Cells, p.m().Home(h.Id).Cells) })
			if len(changed) > 2 {
				t.Errorf("noise changed the cells of %v", changed)
			}
		})
	}
}

func most(rates map[uint32]float64) (most float64) {
	for _, rate := range rates {
		most = max(most, rate)
	}
	return most
}

func BenchmarkLargePlan(b *testing.B) {
	for _, f := range []fleet{{metas: 99, stores: 400, gateways: 200}, {everyRole: 1000}, {everyRole: 10_000}} {
		p := newFleet(b, f)
		measure := func(name string) {
			b.Run(fmt.Sprint(len(p.m().Nodes()), "/", name), func(b *testing.B) {
				for b.Loop() {
					plan(p.m(), p.facts)
				}
			})
		}
		ids := p.create(200)
		measure("200 namespaces, idle")
		p.bear(tidewaterRates(ids))
		measure("under the target's load")
		homes := p.m().Homes()
		p.found(4800, 3, func(i int) []uint32 { return homes[i%len(homes)].Nodes })
		p.settle()
		measure("5000 namespaces")
		for _, node := range p.m().Nodes() {
			if node.Zone == "d" {
				p.mark(node.Id, true, true)
			}
		}
		measure("a zone is away")
	}
}

func TestMostGatewaysOfOneCoreAreLeftWithoutReplicas(t *testing.T) {
	t.Parallel()
	for f, want := range map[fleet]int{{everyRole: 9}: 3, {everyRole: 24}: 3, {everyRole: 80}: 10, {metas: 24, gateways: 8}: 8} {
		p := newFleet(t, f)
		homes := map[uint32]bool{}
		for _, id := range p.create(30) {
			homes[p.homeOf(id).Id] = true
		}
		if len(homes) != want {
			t.Errorf("%+v has %d homes", f, len(homes))
		}
	}
}

func TestThePlanSettlesHoweverShortGatewaysAre(t *testing.T) {
	t.Parallel()
	rapid.Check(t, func(t *rapid.T) {
		p := newFleet(t, fleet{metas: 3 * rapid.IntRange(2, 5).Draw(t, "homes"), gateways: rapid.IntRange(1, 30).Draw(t, "gateways")})
		ids := p.create(6)
		for range 2 {
			rates := map[uint64]float64{}
			for _, id := range ids {
				rates[id] = rapid.SampledFrom([]float64{0, 70, 300, 900, 2500, 10_000}).Draw(t, "rate")
			}
			p.bear(rates)
		}
	})
}
