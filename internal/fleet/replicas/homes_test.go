package replicas

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"pgregory.net/rapid"

	"github.com/tidewater-imaging/varve/internal/metadata/cluster"
	"github.com/tidewater-imaging/varve/proto/clusterpb"
)

// newHomes has a node with every role for each letter, and namespaces that were made at the homes in turn.
func newHomes(t rapid.TB, zones string, namespaces int) (p *paper, ids []uint64) {
	p = newPaper(t, zones)
	for _, node := range p.m().Nodes() {
		p.alter(node.Id, func(n *clusterpb.Node) { n.Gateway, n.Cores = true, 2 })
	}
	p.settle()
	homes := p.m().Homes()
	last := p.found(namespaces, 3, func(i int) []uint32 { return homes[i%len(homes)].Nodes })
	for i := range namespaces {
		ids = append(ids, last+1-uint64(namespaces-i))
	}
	p.settle()
	p.moves = 0
	return p, ids
}

func (p *paper) homeOf(group uint64) *clusterpb.Home { return p.m().Home(p.m().ReplicaSet(group).Home) }

// census checks that every group is at its home, in three zones. It counts the namespaces of each home, and the homes of each node.
func (p *paper) census() (namespaces, homes map[uint32]int) {
	p.t.Helper()
	namespaces, homes = map[uint32]int{}, map[uint32]int{}
	for _, group := range p.groups()[1:] {
		home := p.homeOf(group)
		if !slices.Equal(p.nodes(group), slices.Sorted(slices.Values(home.Nodes))) || len(slices.Compact([]byte(p.zones(group)))) != 3 ||
			p.m().PreferredLeader(group).Peer().Node != home.Nodes[0] {
			p.t.Fatalf("group %d is on %v in %s, and its home is %v", group, p.nodes(group), p.zones(group), home)
		}
		if namespaces[home.Id]++; namespaces[home.Id] == 1 {
			for _, node := range home.Nodes {
				homes[node]++
			}
		}
	}
	return namespaces, homes
}

func gap(counts map[uint32]int) int {
	values := slices.Collect(maps.Values(counts))
	return slices.Max(values) - slices.Min(values)
}

func TestEveryNodeHasOneHomeWhateverTheOrderOfJoining(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		zones := rapid.Permutation([]byte(strings.Repeat(rapid.SampledFrom([]string{"abc", "abcd"}).Draw(t, "zones"), 6))).Draw(t, "order")
		p := newPaper(t, string(zones[:3]))
		p.found(24, 3, on(1, 2, 3))
		for _, zone := range zones[3:] {
			p.join(string(zone), "")
			p.settle()
		}
		if namespaces, homes := p.census(); len(namespaces) != len(zones)/3 || len(homes) != len(zones) || gap(namespaces) > 1 {
			t.Fatalf("the homes %v have %v namespaces", p.m().Homes(), namespaces)
		}
	})
}

func TestNodesThatJoinLeaveOrReturnMoveOnlyWhatTheyMustAndGently(t *testing.T) {
	p, _ := newHomes(t, strings.Repeat("abcd", 3), 200)
	for _, event := range []struct {
		name                string
		happen              func()
		moves, homes, nodes int
	}{
		{"one is down for a while", func() { p.mark(2, true, false); p.settle(); p.mark(2, false, false) }, 0, 4, 12},
		{"it stays away", func() { p.mark(2, true, true) }, 50, 4, 11},
		{"it returns", func() { p.mark(2, false, false) }, 50, 4, 12},
		{"one joins", func() { p.join("a", "") }, 0, 4, 12},
		{"one drains", func() { p.alter(5, func(n *clusterpb.Node) { n.Draining = true }) }, 50, 4, 12},
		{"three join", func() { p.join("a", ""); p.join("b", ""); p.join("c", "") }, 120, 5, 15},
	} {
		p.moves = 0
		event.happen()
		for p.round() {
			for _, on := range newDraft(p.m(), p.facts).hosts {
				if urgent := p.m().Node(2).Down || event.name == "one drains"; on.arriving > maxArriving || on.arriving > maxGentle && !urgent {
					t.Fatalf("%s: %d replicas are on their way to node %d", event.name, on.arriving, on.Id)
				}
			}
		}
		const rootMoves = 1
		if namespaces, homes := p.census(); len(namespaces) != event.homes || len(homes) != event.nodes || gap(namespaces) > 1 || p.moves > event.moves+rootMoves {
			t.Fatalf("%s: after %d moves, the homes %v have %v namespaces", event.name, p.moves, p.m().Homes(), namespaces)
		}
	}
}

func TestAClusterThatShrinksGivesHomesUp(t *testing.T) {
	p, _ := newHomes(t, strings.Repeat("abc", 4), 40)
	for node := range uint32(6) {
		p.alter(7+node, func(n *clusterpb.Node) { n.Draining = true })
		p.settle()
	}
	if namespaces, homes := p.census(); len(namespaces) != 2 || len(homes) != 6 || gap(namespaces) > 1 {
		t.Fatalf("the homes %v have %v namespaces", p.m().Homes(), namespaces)
	}
}

func TestNodesThatHaveJustComeUpAreGivenNothingThatCanWait(t *testing.T) {
	p, _ := newHomes(t, strings.Repeat("abcd", 3), 50)
	for _, zone := range "abc" {
		p.facts.steady[p.join(string(zone), "")] = false
	}
	if p.settle(); p.moves > 0 {
		t.Fatal("something moved")
	}
}

func TestAHomeChangesItsLeaderOnceForAnOutageAndNeverKeepsOneThatDrains(t *testing.T) {
	p, ids := newHomes(t, "abc", 1)
	leader := func() uint32 { p.settle(); return p.m().PreferredLeader(ids[0]).Peer().Node }
	first := leader()
	p.mark(first, true, false)
	second := leader()
	if p.mark(first, false, false); second == first || leader() != second {
		t.Fatalf("the leaders were %d, %d and %d", first, second, leader())
	}
	if p.alter(second, func(n *clusterpb.Node) { n.Draining = true }); leader() == second {
		t.Fatal("a draining node leads on")
	}
}

func TestGroupsOfFiveShareTheirTwoOtherNodes(t *testing.T) {
	p, ids := newHomes(t, strings.Repeat("abcd", 6), 1)
	p.found(4, 5, on(p.homeOf(ids[0]).Nodes...))
	clear(p.facts.steady)
	p.decide()
	p.settle()
	sets := map[string]bool{}
	for _, group := range p.groups()[2:] {
		sets[fmt.Sprint(p.nodes(group))] = len(p.nodes(group)) == 5
	}
	if len(sets) != 1 || !slices.Collect(maps.Values(sets))[0] {
		t.Fatalf("they are on %v", sets)
	}
}

// bear has the cluster settle under a steady load, and then stay as it is.
func (p *paper) bear(rates map[uint64]float64) {
	p.facts.loads, p.facts.review = map[uint64]load{}, true
	for group, rate := range rates {
		p.facts.loads[group] = load{rate, rate}
	}
	p.settle()
}

func TestAHotNamespaceStaysAndItsActiveNeighboursLeaveForGood(t *testing.T) {
	p, ids := newHomes(t, strings.Repeat("abcd", 3), 16)
	hot, before := ids[0], p.nodes(ids[0])
	p.bear(map[uint64]float64{hot: 10_000, ids[4]: 250, ids[8]: 5})
	if p.census(); !slices.Equal(p.nodes(hot), before) || p.homeOf(ids[4]) == p.homeOf(hot) || p.homeOf(ids[8]) == p.homeOf(hot) || p.moves != 6 {
		t.Fatalf("after %d moves the hot one is on %v, and its neighbours on %v and %v", p.moves, p.nodes(hot), p.nodes(ids[4]), p.nodes(ids[8]))
	}
}

func TestNeighboursDoNotComeBackWhileALoadPauses(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p, ids := newHomes(t, strings.Repeat("abcd", 3), 16)
		clocks := newClocks(time.Second, time.Second)
		idleFor := func(pause time.Duration) (moves int) {
			time.Sleep(pause)
			p.facts.wasHot, p.moves = clocks.facts().wasHot, 0
			p.bear(nil)
			clocks.see(p.m())
			return p.moves
		}
		p.bear(map[uint64]float64{ids[0]: 10_000, ids[4]: 250, ids[8]: 250, ids[12]: 250})
		clocks.see(p.m())
		if moves := idleFor(time.Minute) + idleFor(hotMemory/2); moves > 0 {
			t.Errorf("%d replicas moved in a pause", moves)
		}
		if idleFor(hotMemory) == 0 {
			t.Error("the home was never filled again")
		}
	})
}

func TestAHotNamespaceMovesOnlyToNodesWithMoreCores(t *testing.T) {
	p, ids := newHomes(t, strings.Repeat("abc", 3), 3)
	strong := p.homeOf(ids[1])
	for _, node := range strong.Nodes {
		p.alter(node, func(n *clusterpb.Node) { n.Cores = 4 })
	}
	if p.bear(map[uint64]float64{ids[0]: 10_000}); p.homeOf(ids[0]).Id != strong.Id {
		t.Fatalf("it is at %v", p.homeOf(ids[0]))
	}
}

func TestAnyLoadSettlesEvenlyAndNoiseThenMovesNothing(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		p, ids := newHomes(t, strings.Repeat("abcd", 3), 24)
		rates, byHome, most := map[uint64]float64{}, map[uint32]int{}, 0.0
		for _, id := range ids {
			rates[id] = rapid.SampledFrom([]float64{0, 10, 10, 200, 400, 1500}).Draw(t, "rate")
			most = max(most, rates[id])
		}
		p.bear(rates)
		for _, home := range p.m().Homes() {
			byHome[home.Id] = 0
		}
		for id, rate := range rates {
			byHome[p.homeOf(id).Id] += int(rate)
		}
		loads := slices.Sorted(maps.Values(byHome))
		if float64(loads[3]) > max(hotRate, leastGain*(float64(loads[0])+most)) {
			t.Fatalf("the homes bear %v", loads)
		}
		// A load at a threshold may cost a move when it crosses it, but none when it goes back and forth.
		for round := range 6 {
			noisy := maps.Clone(rates)
			for i, id := range ids {
				noisy[id] *= 0.9 + 0.2*float64((i/4+i+round)%2)
			}
			if round == 4 {
				p.moves = 0
			}
			p.bear(noisy)
		}
		if p.moves > 0 {
			t.Fatalf("%d replicas moved for noise", p.moves)
		}
	})
}

func TestAHomesGatewaysWidenAtOnceNarrowSlowlyAndKeepOffBusyNodes(t *testing.T) {
	p, ids := newHomes(t, strings.Repeat("abcd", 12), 16)
	gateways := func(rate float64, review bool) []uint32 {
		p.facts.loads, p.facts.review = map[uint64]load{ids[0]: {rate, rate}, ids[1]: {250, 250}}, review
		p.decide()
		return p.homeOf(ids[0]).Gateways
	}
	idle := p.homeOf(ids[0]).Gateways
	wide := gateways(14_700, false) // Each of these nodes should carry 1,400.
	if len(idle) != 2 || len(wide) != 11 {
		t.Fatalf("idle it has %v, and hot %v", idle, wide)
	}
	p.settle()
	for _, home := range p.m().Homes() {
		for _, g := range home.Gateways {
			if slices.Contains(wide, g) != (home == p.homeOf(ids[0])) || slices.Contains(p.homeOf(ids[0]).Nodes, g) || g == p.homeOf(ids[1]).Nodes[0] {
				t.Fatalf("gateway %d serves %v, among %v", g, home, p.m().Homes())
			}
		}
	}
	var widths []int
	for i := range 8 {
		now := gateways(2100, i > 0)
		if widths = append(widths, len(now)); !slices.Equal(now, wide[:len(now)]) {
			t.Fatalf("%v became %v", wide, now)
		}
	}
	if !slices.Equal(widths, []int{11, 8, 6, 4, 3, 2, 2, 2}) {
		t.Fatalf("it narrows by %v", widths)
	}
	if standby := p.homeOf(ids[0]).Standby; standby == 0 || slices.ContainsFunc(p.m().Homes(), func(h *clusterpb.Home) bool { return slices.Contains(h.Gateways, standby) }) {
		t.Fatalf("its standby is %d, among %v", standby, p.m().Homes())
	}
	if p.mark(wide[0], true, false); len(gateways(2100, false)) != 2 || slices.Contains(gateways(2100, false), wide[0]) {
		t.Fatalf("with node %d down it has %v", wide[0], gateways(2100, false))
	}
}

func TestEveryHomeHasAGatewayHoweverFewThereAre(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		p, ids := newHomes(t, strings.Repeat("abc", rapid.IntRange(1, 5).Draw(t, "homes")), 8)
		for _, node := range p.m().Nodes()[1:] {
			p.alter(node.Id, func(n *clusterpb.Node) {
				n.Gateway, n.Cores = rapid.Bool().Draw(t, "gateway"), rapid.SampledFrom([]uint32{1, 1, 2, 32}).Draw(t, "cores")
			})
		}
		rates := map[uint64]float64{}
		for _, id := range ids {
			rates[id] = rapid.SampledFrom([]float64{0, 70, 300, 2500, 90_000}).Draw(t, "rate")
		}
		p.bear(rates)
		for _, id := range ids {
			gateways := p.homeOf(id).Gateways
			if len(gateways) == 0 || len(gateways) > cluster.MaxHomeGateways || slices.ContainsFunc(gateways, func(g uint32) bool { return !p.m().Node(g).Gateway }) {
				t.Fatalf("the homes are %v", p.m().Homes())
			}
		}
	})
}

func TestTheQuickestNodeOfAHomeLeads(t *testing.T) {
	p, ids := newHomes(t, "abc", 1)
	nodes := p.homeOf(ids[0]).Nodes
	for _, id := range nodes[:2] {
		p.alter(id, func(n *clusterpb.Node) { n.Slow = uint32(cluster.Outpaced) })
	}
	if p.settle(); p.m().PreferredLeader(ids[0]).Peer().Node != nodes[2] {
		t.Fatalf("the home %v has become %v", nodes, p.homeOf(ids[0]).Nodes)
	}
}

func TestAStarvedNodeYieldsOnlyToOneThatIsNot(t *testing.T) {
	p, ids := newHomes(t, "abcabcabc", 1)
	p.bear(map[uint64]float64{ids[0]: 1000})
	starve := func(nodes ...uint32) *clusterpb.Home {
		for _, id := range nodes {
			p.alter(id, func(n *clusterpb.Node) { n.Slow = uint32(cluster.Starved) })
		}
		p.settle()
		return p.homeOf(ids[0])
	}
	before := starve()
	leader, gateway := before.Nodes[0], before.Gateways[0]
	if home := starve(leader, gateway); home.Nodes[0] == leader || slices.Contains(home.Gateways, gateway) {
		t.Fatalf("with %d and %d starved it is %v", leader, gateway, home)
	}
	for _, node := range p.m().Nodes() {
		if home := starve(node.Id); len(home.Gateways) != len(before.Gateways) {
			t.Fatalf("%v has become %v", before, home)
		}
	}
}

func TestASlowNodeLosesItsHomeAndItsClientsAndIsNotHandedTheLeadBack(t *testing.T) {
	p, ids := newHomes(t, "abcabcabc", 3)
	p.bear(map[uint64]float64{ids[0]: 2000})
	leader, gateway := p.homeOf(ids[0]).Nodes[0], p.homeOf(ids[0]).Gateways[0]
	mark := func(slowness cluster.Slowness) *clusterpb.Home {
		for _, id := range []uint32{leader, gateway} {
			p.alter(id, func(n *clusterpb.Node) { n.Slow = uint32(slowness) })
		}
		p.settle()
		return p.homeOf(ids[0])
	}
	if home := mark(cluster.SlowStoreDisk); home.Nodes[0] != leader || !slices.Contains(home.Gateways, gateway) {
		t.Fatalf("slow stores on %d and %d have made it %v", leader, gateway, home)
	}
	if home := mark(cluster.SlowProcess); home.Nodes[0] == leader || slices.Contains(home.Gateways, gateway) || home.Standby == gateway {
		t.Fatalf("with %d and %d slow it is %v", leader, gateway, home)
	}
	if home := mark(0); home.Nodes[0] == leader {
		t.Fatalf("node %d leads again", leader)
	}
}
