package cluster

import (
	"cmp"
	"hash/fnv"
	"math"
	"math/rand/v2"
	"slices"
	"sort"
	"sync"

	"github.com/tidewater-imaging/varve/internal/base/block"
	"github.com/tidewater-imaging/varve/proto/clusterpb"
)

const (
	// Each shuffle puts every store in one more copyset. More of them spread the work of a repair, and
	// raise the chance that some pack lies on exactly the nodes that fail together.
	shuffles = 10
	// One spare from each zone of a usual cluster, so that one of them fits the zone limit.
	sparesPerCopyset = 4
	// A zone with less than this part of the largest one's stores cannot take a copy of everything.
	smallZoneDivisor = 4
)

// copysets holds the sets that packs are placed on, among the stores of one cell or of the whole cluster, for one version of their records.
// Which stores make a set follows from their IDs, zones, machines and which are in service, so that all gateways agree.
type copysets struct {
	nodes []*clusterpb.Node // in the order of their IDs
	// clusterByZone counts the machines of the whole cluster, which is what the gate goes by.
	clusterByZone func() map[string]int
	byScheme      sync.Map // [2]uint32{data, parity} to *schemeCopysets
	// deals is shared with other maps, in which these stores are `among`.
	deals *deals
	among int64
}

// forScheme has the stores and the limits. The sets themselves are made only once they are dealt.
func (c *copysets) forScheme(s *block.Scheme) *schemeCopysets {
	key := [2]uint32{s.GetData(), s.GetParity()}
	cached, ok := c.byScheme.Load(key)
	if !ok {
		cached, _ = c.byScheme.LoadOrStore(key, &schemeCopysets{})
	}
	sets := cached.(*schemeCopysets)
	sets.once.Do(func() { sets.build(s, c) })
	return sets
}

// schemeCopysets are the copysets of one scheme. There are none if the stores are too few, or in too few zones.
type schemeCopysets struct {
	once          sync.Once
	stores        []*clusterpb.Node // those in service
	machines      int               // that they are on
	width, parity int
	// No zone may have more than zoneLimit of a pack's shards, and none should have more than zoneGoal.
	zoneLimit, zoneGoal int
	// possible is false if there can be no sets.
	possible bool

	of         *copysets
	scheme     *block.Scheme
	dealOnce   sync.Once
	members    []*clusterpb.Node // the copysets, end to end
	weightSums []float64         // of each copyset and those before it

	usableOnce  sync.Once
	usableBytes float64
}

// zone is one zone's part in a shuffle.
type zone struct {
	seed   uint64
	stores []*clusterpb.Node
	weight int

	shuffled     []*clusterpb.Node
	dealt, inSet int
}

func (c *schemeCopysets) build(s *block.Scheme, of *copysets) {
	c.of, c.scheme, c.width, c.parity = of, s.CloneVT(), block.Width(s), int(s.GetParity())
	c.stores = slices.DeleteFunc(slices.Clone(of.nodes), func(node *clusterpb.Node) bool { return !InService(node) })
	byZone := of.clusterByZone()
	if of.among != wholeCluster {
		byZone = MachinesByZone(c.stores, InService)
	}
	for _, machines := range byZone {
		c.machines += machines
	}
	c.zoneLimit = block.ZoneLimit(s, of.clusterByZone())
	goal := zoneGoal(s, byZone)
	c.zoneGoal, c.possible = min(goal, c.zoneLimit), c.machines >= c.width && goal <= c.zoneLimit
}

// dealt makes the sets and weighs them, and returns c.
func (c *schemeCopysets) dealt() *schemeCopysets {
	c.dealOnce.Do(func() {
		if !c.possible {
			return
		}
		c.members = c.of.deals.membersOf(dealKey{c.of.among, c.width, c.parity}, c.of.nodes, c.dealAnew)
		sum := 0.0
		for set := range slices.Chunk(c.members, c.width) {
			sum += leastFreeBytes(set)
			c.weightSums = append(c.weightSums, sum)
		}
	})
	return c
}

// dealAnew deals from every store that there has ever been, and then finds stand-ins for those that cannot
// take their place. So a store that leaves changes only the sets that it was in.
func (c *schemeCopysets) dealAnew() []*clusterpb.Node {
	ever := slices.DeleteFunc(slices.Clone(c.of.nodes), func(node *clusterpb.Node) bool { return !everStored(node) })
	zones, largest := groupByZone(ever)
	for _, z := range zones {
		z.weight = coarseWeight(len(z.stores), largest)
	}
	perZone := zoneGoal(c.scheme, MachinesByZone(ever, everStored))
	for shuffle := range uint64(shuffles) {
		c.deal(zones, len(ever), perZone, shuffle)
	}
	c.fillVacancies()
	return c.members
}

func everStored(node *clusterpb.Node) bool { return node.Store || node.WasStore }

// zoneGoal is how many of a pack's shards a zone should have at most. Copies get a zone each where they can.
func zoneGoal(s *block.Scheme, machinesByZone map[string]int) int {
	largest, sizable := 0, 0
	for _, machines := range machinesByZone {
		largest = max(largest, machines)
	}
	for _, machines := range machinesByZone {
		if machines*smallZoneDivisor >= largest {
			sizable++
		}
	}
	if s.GetData() == 1 && sizable >= block.Width(s) {
		return 1
	}
	return block.ZoneLimit(s, machinesByZone)
}

// fillVacancies takes out of each set the stores that are out of service or crowd it. Each vacancy goes to the
// store that fits and is in the fewest sets so far, which keeps the shares even.
func (c *schemeCopysets) fillVacancies() {
	inSets := make(map[*clusterpb.Node]int, len(c.stores))
	for set := range slices.Chunk(c.members, c.width) {
		for i, store := range set {
			if InService(store) && fits(store, set[:i], i, c.zoneGoal) {
				inSets[store]++
			} else {
				set[i] = nil
			}
		}
	}
	counts := make([]uint64, len(c.stores))
	for i, store := range c.stores {
		counts[i] = uint64(inSets[store])
	}
	for at, member := range c.members {
		if member != nil {
			continue
		}
		// The zone goal always leaves room for a whole set.
		best, bestRank := -1, uint64(math.MaxUint64)
		for i, store := range c.stores {
			if counts[i] > bestRank>>32 {
				continue
			}
			rank := counts[i]<<32 | mix(uint64(store.Id), uint64(at))>>32
			if rank < bestRank && fits(store, c.set(at/c.width), at%c.width, c.zoneGoal) {
				best, bestRank = i, rank
			}
		}
		c.members[at] = c.stores[best]
		counts[best]++
	}
}

func groupByZone(stores []*clusterpb.Node) (zones []*zone, largest int) {
	byName := map[string]*zone{}
	for _, store := range stores {
		z := byName[store.Zone]
		if z == nil {
			hash := fnv.New64a()
			_, _ = hash.Write([]byte(store.Zone)) // never fails
			z = &zone{seed: hash.Sum64()}
			byName[store.Zone] = z
			zones = append(zones, z)
		}
		z.stores = append(z.stores, store)
		largest = max(largest, len(z.stores))
	}
	return zones, largest
}

// coarseWeight is a zone's size relative to the largest, to within a sixth. Any change of a weight deals
// all the copysets anew, so the exact size would do that whenever a store joined.
func coarseWeight(stores, largest int) int {
	const full = 1 << 24
	weight := full
	for weight*largest*6 > stores*full*7 {
		weight = weight * 3 / 4
	}
	return weight
}

// deal shuffles each zone, and deals from the zones in turn, by weight, until every store is in a copyset.
// A zone that runs out early starts again from its top.
func (c *schemeCopysets) deal(zones []*zone, stores, perZone int, shuffle uint64) {
	slices.SortStableFunc(zones, func(a, b *zone) int { return cmp.Compare(mix(a.seed, shuffle), mix(b.seed, shuffle)) })
	for _, z := range zones {
		z.shuffle(shuffle)
	}
	for undealt := stores; undealt > 0; {
		for _, z := range zones {
			z.inSet = 0
		}
		for range c.width {
			z := nextZone(zones, perZone)
			c.members = append(c.members, z.shuffled[z.dealt%len(z.shuffled)])
			if z.dealt < len(z.shuffled) {
				undealt--
			}
			z.dealt++
			z.inSet++
		}
	}
}

// shuffle lets each store, oldest first, take a place picked by hash, whose holder moves to the end. So a
// store that joins changes two places, where sorting by hash would shift half of them.
func (z *zone) shuffle(shuffle uint64) {
	z.shuffled, z.dealt = z.shuffled[:0], 0
	for last, store := range z.stores {
		z.shuffled = append(z.shuffled, store)
		place := mix(uint64(store.Id), shuffle) % uint64(last+1)
		z.shuffled[last], z.shuffled[place] = z.shuffled[place], store
	}
}

// nextZone returns the zone that is furthest behind its weight, of those with room in this copyset.
// The zone goal always leaves room for a whole copyset.
func nextZone(zones []*zone, zoneGoal int) *zone {
	var next *zone
	for _, z := range zones {
		if z.inSet < min(zoneGoal, len(z.stores)) && (next == nil || (z.dealt+1)*next.weight < (next.dealt+1)*z.weight) {
			next = z
		}
	}
	return next
}

// mix is a hash that is the same in every process: multiply and fold, three times over.
func mix(value, shuffle uint64) uint64 {
	const odd = 0x9e3779b97f4a7c15
	for range 3 {
		value = (value + shuffle + 1) * odd
		value ^= value >> 29
	}
	return value
}

// leastFreeBytes weighs a copyset: all its stores fill at the same rate, so the fullest is its limit.
func leastFreeBytes(set []*clusterpb.Node) float64 {
	least := uint64(math.MaxUint64)
	for _, store := range set {
		if store.Down {
			return 0
		}
		least = min(least, store.FreeBytes)
	}
	return float64(least)
}

// draw picks a copyset by weight.
func (c *schemeCopysets) draw() int {
	sets := len(c.weightSums)
	total := c.weightSums[sets-1]
	if total == 0 {
		return rand.IntN(sets)
	}
	return sort.SearchFloat64s(c.weightSums, total*(1-rand.Float64()))
}

func (c *schemeCopysets) set(i int) []*clusterpb.Node { return c.members[i*c.width : (i+1)*c.width] }

// spares returns the first stores that were dealt after a copyset and are not in it.
func (c *schemeCopysets) spares(i int) []*clusterpb.Node {
	want := min(sparesPerCopyset, len(c.stores)-c.width)
	spares := make([]*clusterpb.Node, 0, want)
	for at := (i + 1) * c.width; len(spares) < want && at < i*c.width+len(c.members); at++ {
		store := c.members[at%len(c.members)]
		if !slices.Contains(c.set(i), store) && !slices.Contains(spares, store) {
			spares = append(spares, store)
		}
	}
	return spares
}
