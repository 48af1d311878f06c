package cluster

import (
	"cmp"
	"slices"

	"github.com/tidewater-imaging/varve/internal/base/block"
	"github.com/tidewater-imaging/varve/proto/blockpb"
	"github.com/tidewater-imaging/varve/proto/clusterpb"
)

// New packs go where there is most room, but a pack needs all its stores. So once some are full, the room on the others is of no use,
// as after a zone has come back empty. Balancing moves shards from fuller stores to emptier ones. Every choice here follows from the
// map and from a pack's set of stores, so packs that lay together move together, in all namespaces (journal 411).

const (
	// evenWithin is how far apart in fullness two stores of a cell may stay, and so may two cells. Any two stores come within twice that.
	evenWithin = 0.05
	// A store reports what it holds once that has changed by one part in reportParts of its capacity.
	reportParts = 64
)

// ReportStepBytes is by how much the map may be wrong about what a store holds.
func ReportStepBytes(store *clusterpb.Node) uint64 { return CapacityBytes(store) / reportParts }

// Fullness is the part of a store's capacity that shards take, without those in its trash.
func Fullness(store *clusterpb.Node) float64 { return fullnessOf([]*clusterpb.Node{store}) }

func fullnessOf(stores []*clusterpb.Node) float64 {
	var held, capacity float64
	for _, store := range stores {
		held, capacity = held+float64(store.GetRoom().GetHeldBytes()), capacity+float64(CapacityBytes(store))
	}
	return held / max(1, capacity)
}

// cellBalance is how full the parts of a cell are.
type cellBalance struct {
	mean, least, most float64
	byZone            map[string]float64
	// calm says that no store is away, or about to be. Otherwise repair may soon change everything.
	calm bool
}

func balanceOf(stores []*clusterpb.Node) cellBalance {
	b := cellBalance{mean: fullnessOf(stores), least: 1, byZone: map[string]float64{}, calm: true}
	zones := map[string][]*clusterpb.Node{}
	for _, store := range stores {
		b.least, b.most = min(b.least, Fullness(store)), max(b.most, Fullness(store))
		b.calm = b.calm && !store.Down && !InMaintenance(store)
		zones[store.Zone] = append(zones[store.Zone], store)
	}
	for zone, members := range zones {
		b.byZone[zone] = fullnessOf(members)
	}
	return b
}

// isFullerThan reports whether packs should go from one cell to another. Their means may be close enough while their
// extremes are not, if most stores of the one are near its emptiest, and most of the other near its fullest.
func (b cellBalance) isFullerThan(other cellBalance) bool {
	extremesAreApart := b.least > other.most && b.most-other.least > 2*evenWithin
	return b.mean-other.mean > evenWithin || extremesAreApart
}

// Balance is how evenly the stores in service are filled.
type Balance struct {
	// Least and Most are the fullness of the emptiest store and of the fullest.
	Least, Most float64
	// ExcessBytes is about how much is to be moved. It is 0 if the disks count as even.
	ExcessBytes uint64
}

// Balance takes time for each store.
func (m *Map) Balance() Balance {
	cells := m.Cells()
	if len(cells) == 0 {
		return Balance{}
	}
	var stores []*clusterpb.Node
	var balances []cellBalance
	all := Balance{Least: 1}
	for _, cell := range cells {
		b := cell.balance()
		all.Least, all.Most = min(all.Least, b.least), max(all.Most, b.most)
		stores, balances = append(stores, cell.Stores...), append(balances, b)
		if b.most-b.least > evenWithin {
			all.ExcessBytes += bytesAbove(cell.Stores, b.mean)
		}
	}
	if slices.ContainsFunc(balances, func(b cellBalance) bool { return slices.ContainsFunc(balances, b.isFullerThan) }) {
		all.ExcessBytes = bytesAbove(stores, fullnessOf(stores))
	}
	return all
}

func bytesAbove(stores []*clusterpb.Node, fullness float64) (bytes uint64) {
	for _, store := range stores {
		bytes += uint64(max(0, Fullness(store)-fullness) * float64(CapacityBytes(store)))
	}
	return bytes
}

// Move takes a pack's shard from one store to another.
type Move struct{ From, To *clusterpb.Node }

// Rebalance returns the moves of a pack's shards that would make the disks more even, or none. That is one move within a cell, or else
// all the shards to a copyset of an emptier cell. After each of them the pack survives whatever it does now. Only usable stores take a shard.
func (m *Map) Rebalance(pack *blockpb.Pack, usable func(node uint32) bool) []Move {
	r := rebalancing{m: m, scheme: pack.GetScheme(), shardBytes: uint64(block.ShardBytes(pack.GetScheme(), int(pack.Size))), usable: usable}
	for _, shard := range pack.Shards {
		holder := m.Node(shard.Node)
		if holder.GetIncarnation() != shard.Incarnation || !InService(holder) || !m.Cell(holder.Cell).balance().calm {
			return nil
		}
		r.holders, r.seed = append(r.holders, holder), r.seed+mix(uint64(holder.Id), 0)
	}
	r.perZone = max(mostInAZone(r.holders), min(zoneGoal(r.scheme, m.StoresByZone()), int(r.scheme.Parity)))
	if move := r.withinCell(m.copysetsOf(pack).forScheme(r.scheme).dealt()); move.To != nil {
		return []Move{move}
	}
	return r.toEmptierCell()
}

// rebalancing is the search for one pack's moves.
type rebalancing struct {
	m          *Map
	scheme     *block.Scheme
	shardBytes uint64
	usable     func(node uint32) bool
	holders    []*clusterpb.Node
	// seed does not depend on the holders' order, since packs start anywhere in their copyset.
	seed uint64
	// perZone is how many shards a zone may come to have.
	perZone int
}

func mostInAZone(stores []*clusterpb.Node) (most int) {
	counts := map[string]int{}
	for _, store := range stores {
		counts[store.Zone]++
		most = max(most, counts[store.Zone])
	}
	return most
}

// withinCell prefers a move towards the nearest copyset. So the layouts that a zone's repair has made come together again.
func (r *rebalancing) withinCell(sets *schemeCopysets) (best Move) {
	nearest := sets.nearest(r.holders)
	var bestRank []uint64
	for place, from := range r.holders {
		cell := r.m.Cell(from.Cell)
		for _, to := range cell.Stores {
			if !r.evens(cell.balance(), from, to) || !r.canTake(to) || !fits(to, r.holders, place, r.perZone) {
				continue
			}
			strays := uint64(1)
			if slices.Contains(nearest, from) {
				strays++
			}
			if slices.Contains(nearest, to) {
				strays--
			}
			rank := []uint64{strays, mix(uint64(from.Id)<<32|uint64(to.Id), r.seed)}
			if bestRank == nil || slices.Compare(rank, bestRank) < 0 {
				best, bestRank = Move{from, to}, rank
			}
		}
	}
	return best
}

// evens lets shards cross only the cell's mean, so that none moves twice. A zone that has to stay fuller than the rest has a mean of its own.
// The shard's size counts, or one that is large for its disks would go to and fro.
func (r *rebalancing) evens(b cellBalance, from, to *clusterpb.Node) bool {
	higher, lower := Fullness(from), Fullness(to)
	shift := float64(r.shardBytes) * (1/float64(max(1, CapacityBytes(from))) + 1/float64(max(1, CapacityBytes(to))))
	crosses := func(mean float64) bool { return higher > mean && lower < mean }
	return higher-lower > max(evenWithin, shift) && (crosses(b.mean) || from.Zone == to.Zone && crosses(b.byZone[to.Zone]))
}

// canTake leaves alone the room that is kept for repair.
func (r *rebalancing) canTake(store *clusterpb.Node) bool {
	return store.FreeBytes >= r.shardBytes && !SlownessOf(store).AsStore() && !slices.Contains(r.holders, store) && r.usable(store.Id)
}

// nearest returns the copyset that has most of some stores, or nil if there are no copysets.
func (c *schemeCopysets) nearest(stores []*clusterpb.Node) (best []*clusterpb.Node) {
	most := 0
	for set := range slices.Chunk(c.members, c.width) {
		shared := 0
		for _, store := range stores {
			if slices.Contains(set, store) {
				shared++
			}
		}
		if shared > most {
			best, most = set, shared
		}
	}
	return best
}

// toEmptierCell moves all the shards, since a pack that spanned two cells would make their repairs depend on each other.
func (r *rebalancing) toEmptierCell() []Move {
	here, mean := cellBalance{least: 1}, 0.0 // A pack that is on its way lies in two cells.
	for _, holder := range r.holders {
		b := r.m.Cell(holder.Cell).balance()
		here.mean += b.mean / float64(len(r.holders))
		here.least, here.most = min(here.least, b.least), max(here.most, b.most)
	}
	for _, cell := range r.m.Cells() {
		mean += cell.balance().mean / float64(len(r.m.Cells()))
	}
	emptier := slices.DeleteFunc(slices.Clone(r.m.Cells()), func(cell *Cell) bool {
		b := cell.balance()
		return !b.calm || !here.isFullerThan(b) || here.mean <= mean || b.mean >= mean
	})
	slices.SortFunc(emptier, func(a, b *Cell) int { return cmp.Compare(mix(uint64(a.ID), r.seed), mix(uint64(b.ID), r.seed)) })
	for _, cell := range emptier {
		sets := cell.copysets.forScheme(r.scheme).dealt()
		count := uint64(len(sets.weightSums))
		for i := range count {
			if set := sets.set(int((r.seed%count + i) % count)); r.canTakeAll(set, here.mean) {
				return r.movesTo(set)
			}
		}
	}
	return nil
}

func (r *rebalancing) canTakeAll(set []*clusterpb.Node, fullerThanAll float64) bool {
	unfit := func(store *clusterpb.Node) bool { return !r.canTake(store) || Fullness(store) >= fullerThanAll }
	return mostInAZone(set) <= r.perZone && !slices.ContainsFunc(set, unfit)
}

// movesTo has each store relieve one of its own machine or zone, if one is left. So the pack may stop after any of the moves.
func (r *rebalancing) movesTo(set []*clusterpb.Node) (moves []Move) {
	left := slices.Clone(r.holders)
	for _, to := range set {
		place := slices.IndexFunc(left, func(from *clusterpb.Node) bool { return SameMachine(from, to) })
		if place < 0 {
			place = max(0, slices.IndexFunc(left, func(from *clusterpb.Node) bool { return from.Zone == to.Zone }))
		}
		moves = append(moves, Move{left[place], to})
		left = slices.Delete(left, place, place+1)
	}
	return moves
}
