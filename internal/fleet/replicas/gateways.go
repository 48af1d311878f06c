package replicas

import (
	"cmp"
	"math"
	"slices"

	"github.com/tidewater-imaging/varve/internal/metadata/cluster"
	"github.com/tidewater-imaging/varve/proto/clusterpb"
)

const (
	// gatewayRate is the small requests a second that a gateway should carry for each of its cores, up to gatewayCores.
	gatewayRate  = 1000
	gatewayCores = 8
	// A home gives a gateway up only if the others could carry this many times its peak.
	narrowingSlack = 1.2
	// maxIdleGateways bounds what an idle home is given in case it wakes.
	maxIdleGateways = 16
)

// gateway is one that is up and not draining, during one pass of planning.
type gateway struct {
	*clusterpb.Node
	capacity float64
	// Its node's work for the homes that have namespaces. leadsBusy and followsHot are reasons to give it none as a gateway.
	follows, leads, followsHot, leadsBusy bool
	// given is the load of the homes that have had their turn in this pass, and promised that of those which have not.
	given, promised int
	// standsBy counts the homes whose standby it is.
	standsBy int
}

// The reasons to give a gateway no more work, the least first.
const (
	noDrawback = iota
	leadsIdleHome
	starved
	shared
	followsHotHome
	leadsBusyHome
	slow
)

// drawback is for a home that has the gateway, and so need not yield to a lighter one, or else for one that would take it.
func (g *gateway) drawback(has bool) int {
	switch {
	case cluster.SlownessOf(g.Node).AsGateway():
		return slow
	case g.leadsBusy:
		return leadsBusyHome
	case g.followsHot:
		return followsHotHome
	case g.given > 0 || !has && g.promised > 0:
		return shared
	case isStarved(g.Node):
		return starved
	case g.leads:
		return leadsIdleHome
	}
	return noDrawback
}

func (g *gateway) others() float64 { return float64(g.given + g.promised) }

func compareGateways(a, b *gateway) int {
	return cmp.Or(cmp.Compare(a.drawback(false), b.drawback(false)), cmp.Compare(a.others()/a.capacity, b.others()/b.capacity),
		compareBools(a.follows, b.follows), cmp.Compare(b.capacity, a.capacity))
}

// eachBears is never 0, so that it marks a gateway as taken.
func (at *home) eachBears() int { return 1 + int(at.peak)/max(len(at.Gateways), 1) }

// pool is all the gateways, to be shared among the homes.
type pool struct {
	all  []*gateway
	byID map[uint32]*gateway
	// idleShare is how many an idle home gets.
	idleShare int
	// scale is below 1 if the homes want more than there is. To give each all that it wants would then only shrink the batches.
	scale float64
	// dedicated says that the gateways are alike, hold no replicas, and are two or more for each of several homes.
	// A home that is short then takes one from another, instead of sharing it.
	dedicated bool
}

// assignGateways serves the busiest home first. A home keeps the gateways that it has unless there are plainly better ones.
func (h *draft) assignGateways(m *cluster.Map, review bool) {
	var lived []*home
	for _, at := range h.homes {
		if at.namespaces > 0 && len(at.members) > 0 {
			lived = append(lived, at)
		} else {
			at.Gateways, at.Standby = nil, 0
		}
	}
	slices.SortStableFunc(lived, func(a, b *home) int { return cmp.Compare(b.peak, a.peak) })
	p := newPool(m, lived)
	for _, at := range lived {
		chosen := p.choose(at, review)
		at.Gateways = nil
		for _, g := range chosen {
			at.Gateways = append(at.Gateways, g.Id)
		}
		for _, g := range chosen {
			g.given += at.eachBears()
		}
	}
	if p.dedicated {
		p.evenOut(lived)
	}
	slices.SortStableFunc(p.all, compareGateways)
	for _, at := range lived {
		if g := p.byID[at.Standby]; g != nil {
			g.standsBy++
		}
	}
	for _, at := range lived {
		if g := p.byID[at.Standby]; g != nil {
			g.standsBy--
		}
		at.Standby = p.standby(at)
	}
}

// evenOut is for when gateways are short. The homes that chose last were left few, and take from those that can best spare one.
func (p *pool) evenOut(homes []*home) {
	strain := func(at *home, fewer int) float64 {
		if len(at.Gateways) <= fewer {
			return math.Inf(1)
		}
		return at.peak / p.all[0].capacity / float64(len(at.Gateways)-fewer)
	}
	for range p.all {
		poor := slices.MaxFunc(homes, func(a, b *home) int { return cmp.Compare(strain(a, 0), strain(b, 0)) })
		rich := slices.MinFunc(homes, func(a, b *home) int { return cmp.Compare(strain(a, 1), strain(b, 1)) })
		last := len(rich.Gateways) - 1
		if strain(poor, 0) <= max(1/p.scale, narrowingSlack*strain(rich, 1)) || len(poor.Gateways) == cluster.MaxHomeGateways ||
			slices.Contains(poor.Gateways, rich.Gateways[last]) {
			return
		}
		own := slices.DeleteFunc(poor.Gateways, func(id uint32) bool {
			return slices.ContainsFunc(homes, func(other *home) bool { return other != poor && slices.Contains(other.Gateways, id) })
		})
		poor.Gateways, rich.Gateways = append(own, rich.Gateways[last]), rich.Gateways[:last]
	}
}

// standby takes the place of one that fails, at once, since clients know it beforehand. It is the best that is left,
// unless the home's other gateways would do as well. Homes share one only as far as they must, since it keeps links to all their stores.
func (p *pool) standby(at *home) uint32 {
	var best *gateway
	for _, g := range p.all {
		if best != nil && (best.standsBy == 0 || g.drawback(false) > best.drawback(false)) {
			break
		}
		if (best == nil || g.standsBy < best.standsBy) && !slices.Contains(at.Gateways, g.Id) {
			best = g
		}
	}
	if best == nil || len(at.Gateways) > 1 && best.drawback(false) >= shared {
		return 0
	}
	if old := p.byID[at.Standby]; old != nil && !slices.Contains(at.Gateways, old.Id) && old.drawback(false) <= best.drawback(false) && old.standsBy <= best.standsBy {
		best = old
	}
	best.standsBy++
	return best.Id
}

func newPool(m *cluster.Map, homes []*home) *pool {
	p := &pool{byID: map[uint32]*gateway{}}
	for _, node := range m.Nodes() {
		if node.Gateway && !node.Down && !node.Draining {
			g := &gateway{Node: node, capacity: gatewayRate * spareCores(node)}
			p.all, p.byID[node.Id] = append(p.all, g), g
		}
	}
	wanted, offered, spare := 1.0, 0.0, 0
	for _, at := range homes {
		wanted += at.peak
		p.note(at)
	}
	for _, g := range p.all {
		if g.drawback(true) < followsHotHome {
			offered += g.capacity
		}
		if !g.leads {
			spare++
		}
	}
	p.dedicated = len(homes) > 1 && len(p.all) >= 2*len(homes) &&
		!slices.ContainsFunc(p.all, func(g *gateway) bool { return g.follows || g.capacity != p.all[0].capacity })
	p.idleShare = min(max(spare/max(len(homes), 1), 1), maxIdleGateways)
	if p.scale = 1; offered > 0 {
		p.scale = min(1, offered/wanted)
	}
	return p
}

func (p *pool) note(at *home) {
	for i, on := range at.hosts() {
		if g := p.byID[on.Id]; g != nil {
			g.follows, g.leads = true, g.leads || i == 0
			g.leadsBusy = g.leadsBusy || i == 0 && at.peak >= busyRate
			// A follower applies every commit, which takes about a fifth of what a gateway spends on it.
			g.followsHot = g.followsHot || at.peak >= 5*g.capacity
		}
	}
	for _, id := range at.Gateways {
		if g := p.byID[id]; g != nil {
			g.promised += at.eachBears()
		}
	}
}

// choose widens at once, and narrows by a step at a review, once the load has lasted. An idle home has no batches to
// lose, so it has its share of all the gateways, and a load that comes all at once finds its clients spread.
func (p *pool) choose(at *home, review bool) (chosen []*gateway) {
	for _, id := range at.Gateways {
		if g := p.byID[id]; g != nil {
			g.promised -= at.eachBears()
			chosen = append(chosen, g)
		}
	}
	idle, need := at.peak < busyRate/2, at.peak*p.scale
	chosen = p.improve(chosen, idle)
	for len(chosen) < cluster.MaxHomeGateways && (len(chosen) == 0 || capacity(chosen) < need || idle && len(chosen) < p.idleShare) {
		next := p.best(chosen)
		if next == nil || len(chosen) > 0 && (p.dedicated && next.others() > 0 || !worthAdding(next, chosen, need, idle)) {
			break
		}
		chosen = append(chosen, next)
	}
	switch {
	case idle:
		return chosen[:min(len(chosen), p.idleShare)]
	case review && at.mean >= max(busyRate, at.peak/4):
		for step := (len(chosen) + 3) / 4; step > 0 && capacity(chosen[:len(chosen)-1]) >= narrowingSlack*need; step-- {
			chosen = chosen[:len(chosen)-1]
		}
	}
	return chosen
}

// improve exchanges the gateways that have a drawback for better ones, and gives up those that are not worth having.
func (p *pool) improve(chosen []*gateway, idle bool) []*gateway {
	for i, g := range chosen {
		if g.drawback(true) > leadsIdleHome || idle && g.leads {
			if other := p.best(chosen); other != nil && other.drawback(false) < g.drawback(true) {
				chosen[i] = other
			}
		}
	}
	slices.SortStableFunc(chosen, func(a, b *gateway) int { return cmp.Compare(a.drawback(true), b.drawback(true)) })
	for len(chosen) > 1 && chosen[len(chosen)-1].drawback(true) > bearable(chosen[0], idle) {
		chosen = chosen[:len(chosen)-1]
	}
	return chosen
}

// bearable is the worst drawback that a home puts up with in gateways other than its first.
func bearable(first *gateway, idle bool) int {
	if idle {
		return leadsIdleHome
	}
	return max(shared, first.drawback(true))
}

// worthAdding lets a home share a gateway only if that has much less to do than the home's own.
func worthAdding(next *gateway, chosen []*gateway, need float64, idle bool) bool {
	return next.drawback(false) <= bearable(chosen[0], idle) && (next.others() == 0 || next.others() < need/float64(len(chosen))/2)
}

func (p *pool) best(chosen []*gateway) (best *gateway) {
	for _, g := range p.all {
		if (best == nil || compareGateways(g, best) < 0) && !slices.Contains(chosen, g) {
			best = g
		}
	}
	return best
}

// capacity goes by the weakest, since clients spread evenly.
func capacity(gateways []*gateway) float64 {
	least := math.MaxFloat32
	for _, g := range gateways {
		least = min(least, g.capacity)
	}
	return least * float64(len(gateways))
}

// spareCores is what a node has for a gateway's work. Its beats cost the same whatever its load, and a core that is
// more than about half busy makes a long tail (journal 69).
func spareCores(node *clusterpb.Node) float64 {
	return float64(min(max(node.Cores, 1), gatewayCores)) - 0.6
}
