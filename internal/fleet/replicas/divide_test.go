package replicas

import (
	"fmt"
	"maps"
	"math"
	"slices"
	"strings"
	"testing"

	"github.com/tidewater-imaging/varve/proto/clusterpb"
	"github.com/tidewater-imaging/varve/proto/varvepb"
)

func TestABusyHomesNamespacesKeepToOneGatewayEachWhileThatIsEven(t *testing.T) {
	p, ids := newHomes(t, strings.Repeat("abcd", 3), 200)
	for _, node := range p.m().Nodes() {
		p.alter(node.Id, func(n *clusterpb.Node) { n.Address = fmt.Sprint("n", n.Id) })
	}
	home := p.homeOf(ids[0]).Id
	ids = slices.DeleteFunc(ids, func(id uint64) bool { return p.homeOf(id).Id != home })
	// offer returns how many namespaces clients are given one gateway for.
	offer := func(rate func(rank float64) float64) (pinned int) {
		p.facts.loads = map[uint64]load{}
		for i, id := range ids {
			p.facts.loads[id] = load{peak: rate(float64(i + 1))}
		}
		p.decide()
		borne, all := map[string]float64{}, 0.0
		for _, id := range ids {
			own, standby, _ := strings.Cut(p.m().GatewaysOf(p.m().NamespaceByID(id).Name)[0], varvepb.StandbyMark)
			named := strings.Fields(own)
			for _, address := range named {
				borne[address] += p.facts.loads[id].peak / float64(len(named))
			}
			if all += p.facts.loads[id].peak; len(named) == 1 && standby != "" && standby != named[0] {
				pinned++
			}
		}
		if even := all / float64(len(p.homeOf(ids[0]).Gateways)); len(borne) < 2 || slices.Max(slices.Collect(maps.Values(borne))) > standingImbalance*even {
			t.Fatalf("the gateways bear %v", borne)
		}
		return pinned
	}
	zipf := func(rank float64) float64 { return 400 / math.Pow(rank, 0.8) }
	if pinned := offer(zipf); pinned < len(ids)*3/4 {
		t.Errorf("%d of %d are pinned", pinned, len(ids))
	}
	before := p.homeOf(ids[0]).Pinned
	if offer(func(rank float64) float64 { return zipf(rank) * (1 + 0.1*math.Sin(rank)) }); p.homeOf(ids[0]).Pinned != before {
		t.Error("noise has moved clients")
	}
	if pinned := offer(func(rank float64) float64 { return map[bool]float64{true: 3000, false: 5}[rank == 30] }); pinned == len(ids) {
		t.Error("a namespace that has become hot is still pinned")
	}
	if pinned := offer(func(float64) float64 { return 0.5 }); pinned > 0 {
		t.Errorf("%d of an idle home's are pinned", pinned)
	}
}
