package replicas

import (
	"cmp"
	"math"
	"slices"

	"github.com/tidewater-imaging/varve/internal/metadata/cluster"
	"github.com/tidewater-imaging/varve/proto/clusterpb"
)

const (
	// In requests a second. Below busyRate a beat seldom has two, and below hotRate no move would pay for itself.
	busyRate = 100
	hotRate  = 1000
	// A namespace moves for its load only if its home bears this many times what the other then will, so none comes back.
	leastGain = 1.5
	// movesPerReview bounds the namespaces that leave one home for its load.
	movesPerReview = 2
	// usefulCores is about what the groups of one node can keep busy.
	usefulCores = 4
	// An idle namespace moves only to a home that has two fewer, or, where homes have many, a twentieth of the mean.
	leastGap    = 2
	gapsPerMean = 20
	// A namespace of largeBytes is too dear to move for the count's sake. It moves if its home then still has leastBytesGain times the other's bytes.
	largeBytes     = 256 << 20
	leastBytesGain = 1.25
)

func (at *home) add(l load, bytes uint64, sign int) {
	at.bytes += int64(sign) * int64(bytes)
	at.namespaces, at.peak, at.mean = at.namespaces+sign, at.peak+float64(sign)*l.peak, at.mean+float64(sign)*l.mean
}

// cores are those of the home's weakest node.
func (at *home) cores() uint32 {
	cores := uint32(usefulCores)
	for _, on := range at.hosts() {
		cores = min(cores, max(on.Cores, 1))
	}
	return cores
}

// strain is the home's mean load, with some more, for each core.
func (at *home) strain(more float64) float64 { return (at.mean + more) / float64(at.cores()) }

// balance decides which home each namespace has.
func (p *planner) balance(f facts) {
	p.offer(func(g *group) bool {
		return g.home == nil && g.id != cluster.RootGroup && p.rehome(g, p.nearestHome(g), f)
	})
	steady := slices.DeleteFunc(slices.Clone(p.homes), func(at *home) bool { return !at.steady() })
	for _, at := range p.homes {
		at.Hot = at.mean >= hotRate || at.Hot && at.mean >= hotRate/2
		if at.mean >= hotRate && f.review && len(steady) > 0 {
			p.relieve(at, steady, f)
		}
	}
	cool := slices.DeleteFunc(slices.Clone(steady), func(at *home) bool { return at.Hot || f.wasHot[at.Id] })
	p.evenBytes(steady, cool, f)
	p.evenCounts(cool, f)
}

// rehome reports false, and does nothing, if `to` is nil.
func (p *planner) rehome(g *group, to *home, f facts) bool {
	if to == nil {
		return false
	}
	to.add(f.loads[g.id], f.sizes[g.id], 1)
	if g.home != nil {
		g.home.add(f.loads[g.id], f.sizes[g.id], -1)
	}
	change := g.change(clusterpb.Act_ACT_REHOME, 0)
	change.Home, g.home = to.Id, to
	p.changes = append(p.changes, change)
	return true
}

// nearestHome is the one that has most of the group's replicas already, and then the fewest namespaces.
func (p *planner) nearestHome(g *group) (best *home) {
	most := -1
	for _, at := range p.homes {
		there := 0
		for _, voter := range g.voters {
			if at.has(voter.host) {
				there++
			}
		}
		if len(at.members) > 0 && (there > most || there == most && at.namespaces < best.namespaces) {
			best, most = at, there
		}
	}
	return best
}

// relieve moves namespaces out of a home that bears much more than another. Its busiest stays undisturbed, unless
// the other has more cores. So a hot namespace is left with only those neighbours that are idle, and cost it nothing.
func (p *planner) relieve(from *home, others []*home, f facts) {
	var active []*group
	for _, g := range p.calm {
		if g.home == from && f.loads[g.id].mean > 0 {
			active = append(active, g)
		}
	}
	slices.SortStableFunc(active, func(a, b *group) int { return cmp.Compare(f.loads[b.id].mean, f.loads[a.id].mean) })
	moved := 0
	for i, g := range active {
		mean := f.loads[g.id].mean
		to := slices.MinFunc(others, func(a, b *home) int { return cmp.Compare(a.strain(mean), b.strain(mean)) })
		stronger := to.cores() > from.cores()
		if moved < movesPerReview && g.movable() && !p.full() && (i > 0 || stronger) && leastGain*to.strain(mean) < from.strain(0) {
			p.rehome(g, to, f)
			p.calm = slices.DeleteFunc(p.calm, func(other *group) bool { return other == g })
			moved++
		}
	}
}

func (l load) busy() bool { return max(l.peak, l.mean) >= busyRate }

// evenBytes moves one large namespace at a time to the cool home with the fewest bytes. It leaves a busy one where it is, so
// that is left with its home's disks to itself as it grows. It takes the largest that may go, so that few have to.
func (p *planner) evenBytes(homes, cool []*home, f facts) {
	if len(cool) == 0 || p.full() || p.largeOneMoves {
		return
	}
	to := slices.MinFunc(cool, func(a, b *home) int { return cmp.Compare(a.bytes, b.bytes) })
	var best *group
	for _, g := range p.calm {
		bytes := f.sizes[g.id]
		if bytes < largeBytes || f.loads[g.id].busy() || !slices.Contains(homes, g.home) {
			continue
		}
		gains := leastBytesGain*(float64(to.bytes)+float64(bytes)) < float64(g.home.bytes)
		if gains && g.movable() && (best == nil || bytes > f.sizes[best.id]) {
			best = g
		}
	}
	if best != nil {
		p.rehome(best, to, f)
		p.calm = slices.DeleteFunc(p.calm, func(other *group) bool { return other == best })
	}
}

// evenCounts moves namespaces from the homes with most to those with fewest. It moves only those that are neither busy nor large, and
// none into a home that has lately been hot or out of one that is, so it never undoes what was done for load.
func (p *planner) evenCounts(homes []*home, f facts) {
	if len(homes) < 2 {
		return
	}
	sum := 0
	for _, at := range homes {
		sum += at.namespaces
	}
	mean := float64(sum) / float64(len(homes))
	gap := max(leastGap, int(mean)/gapsPerMean)
	fewest := func() *home {
		return slices.MinFunc(homes, func(a, b *home) int { return cmp.Compare(a.namespaces, b.namespaces) })
	}
	to := fewest()
	// Taking from a home that is near the mean may only have to be made up again, so those come last.
	for _, above := range []float64{math.Ceil(mean), math.Floor(mean)} {
		p.offer(func(g *group) bool {
			from := g.home
			if from == nil || float64(from.namespaces) <= above || from.namespaces-to.namespaces < gap {
				return false
			}
			if from.Hot || f.loads[g.id].busy() || f.sizes[g.id] >= largeBytes || !g.movable() {
				return false
			}
			p.rehome(g, to, f)
			to = fewest()
			return true
		})
	}
}
