package blocks

import (
	"bytes"
	"cmp"
	"slices"

	"github.com/tidewater-imaging/varve/internal/base/block"
	"github.com/tidewater-imaging/varve/internal/metadata/tables"
	"github.com/tidewater-imaging/varve/proto/blockpb"
	pb "github.com/tidewater-imaging/varve/proto/namespacepb"
)

// RankOutage is added to the rank of a pack that lacks only shards in a zone where many nodes have just gone down together.
// That is the network or the power, and not their disks, so they will most likely be back before much could be rebuilt.
const RankOutage = 50

// outageStores is how many those are.
const outageStores = 8

// Ranks order needs. Those below RankDrain are of packs that have lost shards, and say how many more they could lose.
const (
	// RankDrain is for a whole pack with a shard on a node that is being emptied.
	RankDrain = 100 + iota
	// RankCrowded is for one with more shards in a zone than the cluster calls for.
	RankCrowded
	// RankShare is for one that owes a shard to a new node. It may be left undone.
	RankShare
	// RankBalance is no need, but that of a move which only evens the disks out.
	RankBalance
)

const (
	maxInspectedBlocks = 100_000
	// A page ends once it has passed over this many packs.
	maxPassedPacks = 2048
)

// Inspect derives what packs need from their layouts and what the log has been told of nodes. No queue is kept, so none can
// miss a pack, outlive a node's return, or be lost with a leader.
func Inspect(rows *tables.Reader, h *pb.Header, q *pb.Inspect) *pb.Inspection {
	found := &pb.Inspection{Counts: map[uint32]uint64{}, TroubleIndex: h.TroubleIndex}
	in := newInspector(LoadStores(rows), h)
	switch q.GetSettled() {
	case pb.Inspect_SETTLED_LAYOUTS:
		in.listSettledLayouts(rows, q, found)
		return found
	case pb.Inspect_SETTLED_PACKS:
		in.listSettledPacks(rows, q, found)
		return found
	}
	if len(q.GetFrom()) == 0 {
		in.countNeeds(rows, q.GetFaulty(), found)
	}
	if q.GetLimit() > 0 {
		in.listNeeds(rows, q, found)
	}
	return found
}

// countNeeds sees all layouts in one state, since a pack may move from one to another between two pages.
func (in *inspector) countNeeds(rows *tables.Reader, onlyFaulty bool, found *pb.Inspection) {
	for l := range layouts(rows, nil) {
		if onlyFaulty && !l.names(faulty) {
			continue
		}
		if need := in.layoutNeed(rows, l); need != nil {
			found.Counts[need.Rank] += l.Packs
		} else if !in.Whole(&l.sample) {
			found.Waiting += l.Packs
		}
	}
}

// layoutNeed is that of all its packs, except that those which are younger than a new node owe it nothing.
func (in *inspector) layoutNeed(rows *tables.Reader, l *layout) *pb.Need {
	need := in.need(&l.sample)
	if need.GetRank() == RankShare {
		l.sample.Id = l.oldest(rows)
		need = in.need(&l.sample)
	}
	return need
}

func (in *inspector) listNeeds(rows *tables.Reader, q *pb.Inspect, found *pb.Inspection) {
	var packBytes uint64
	blocks, passed := 0, 0
	for l := range layouts(rows, q.From) {
		if need := in.need(&l.sample); need == nil || need.Rank > q.MostRank || q.Faulty && !l.names(faulty) {
			continue
		}
		for key := range l.members(rows, q.From) {
			if len(found.Needs) >= min(int(q.Limit), MaxReplacements) || q.MostBytes > 0 && packBytes >= q.MostBytes || blocks >= maxInspectedBlocks || passed > maxPassedPacks ||
				len(found.Needs)+passed > 0 && rows.Overdue() {
				found.Next = bytes.Clone(key)
				return
			}
			l.sample.Id = packOfKey(key)
			if in.need(&l.sample) == nil {
				passed++
			} else if need := in.packNeed(rows, l.sample.Id); need != nil {
				found.Needs, packBytes, blocks = append(found.Needs, need), packBytes+uint64(need.Pack.Size), blocks+len(need.Pack.Blocks)
			}
		}
	}
}

// packNeed has all that a worker must know.
func (in *inspector) packNeed(rows *tables.Reader, id *blockpb.PackId) *pb.Need {
	row := ReadPack(rows, id)
	if rows.Err() != nil {
		return nil
	}
	need := in.need(row.Pack)
	if need != nil {
		need.Pack, row.Pack.Blocks = row.Pack, ReadContents(rows, row).Blocks
		if need.Lost {
			need.Live = liveIn(rows, row.Pack)
		}
	}
	return need
}

func liveIn(rows *tables.Reader, pack *blockpb.Pack) (live []bool) {
	known, offset := Cache{}, uint32(0)
	for _, b := range pack.Blocks {
		row := known.Get(rows, b.Sha256)
		live, offset = append(live, row != nil && SamePack(row.Pack, pack.Id) && row.Offset == offset), offset+b.Size
	}
	return live
}

type inspector struct {
	Stores
	// newcomers have joined since all was last mended, and may be owed their shares. The first to join comes first.
	newcomers  []*pb.Store
	zoneLimits map[[2]uint32]int
	// awaitedIn counts, by zone, the stores that are down and expected back.
	awaitedIn map[string]int
}

func newInspector(s Stores, h *pb.Header) *inspector {
	in := &inspector{Stores: s, zoneLimits: map[[2]uint32]int{}, awaitedIn: map[string]int{}}
	for _, store := range s.ByNode {
		if store.Down && !store.DeclaredDead && !store.Absent {
			in.awaitedIn[store.Zone]++
		}
		if staying(store) && !store.Down && store.JoinedIndex > h.MendedIndex && store.JoinedAmong > 0 {
			in.newcomers = append(in.newcomers, store)
		}
	}
	slices.SortFunc(in.newcomers, compareJoins)
	return in
}

func compareJoins(a, b *pb.Store) int {
	return cmp.Or(cmp.Compare(a.JoinedIndex, b.JoinedIndex), cmp.Compare(a.Node, b.Node))
}

// need returns the most urgent thing that can be done for a pack now, or nil.
func (in *inspector) need(pack *blockpb.Pack) *pb.Need {
	leaving := placesOf(pack, func(shard *blockpb.Shard) bool { return in.ByNode[shard.Node].Draining && !in.missing(shard) })
	if missing := placesOf(pack, in.missing); len(missing) > 0 {
		return in.repairNeed(pack, missing, leaving)
	}
	if len(leaving) > 0 {
		return &pb.Need{Shards: leaving, Rank: RankDrain}
	}
	place, crowd := in.crowd(pack)
	if crowd > in.zoneLimit(pack.Scheme) {
		return &pb.Need{Shards: []uint32{place}, Rank: RankCrowded}
	}
	for _, newcomer := range in.newcomers {
		if place, owed := in.share(pack, newcomer, crowd); owed {
			return &pb.Need{Shards: []uint32{place}, Rank: RankShare, To: newcomer.Node}
		}
	}
	return nil
}

func (in *inspector) zoneLimit(scheme *block.Scheme) int {
	key := [2]uint32{scheme.Data, scheme.Parity}
	if in.zoneLimits[key] == 0 {
		in.zoneLimits[key] = block.ZoneLimit(scheme, in.ByZone)
	}
	return in.zoneLimits[key]
}

// repairNeed takes in the shards that are leaving too, or a missing one with no place to go would hold a drain up.
func (in *inspector) repairNeed(pack *blockpb.Pack, missing, leaving []uint32) *pb.Need {
	count, parity, first := uint32(len(missing)), pack.Scheme.Parity, pack.Shards[missing[0]]
	switch {
	case BeyondParity(pack, in.awaited):
		return nil
	case count > parity:
		return &pb.Need{Shards: missing, Lost: true}
	case countShards(pack, in.excused) == count:
		// An operator has said that they will be back. Should the pack lose anything else, all of them are rebuilt.
	case count > 1 || parity == 1 || first.Faulty || !in.awaited(first):
		need := &pb.Need{Shards: append(missing, leaving...), Rank: parity - count}
		if countShards(pack, in.inOutage) == count {
			need.Rank += RankOutage
		}
		return need
	}
	if len(leaving) > 0 {
		return &pb.Need{Shards: leaving, Rank: RankDrain}
	}
	return nil
}

// awaited reports whether a shard is on a node that is down, and is still expected back.
func (in *inspector) awaited(shard *blockpb.Shard) bool {
	store := in.ByNode[shard.Node]
	return store.Down && !store.DeclaredDead && !in.gone(shard)
}

// excused reports whether a shard is missing only because its node is down for maintenance.
func (in *inspector) excused(shard *blockpb.Shard) bool {
	return in.awaited(shard) && !shard.Faulty && in.ByNode[shard.Node].Maintenance
}

func (in *inspector) inOutage(shard *blockpb.Shard) bool {
	return in.awaited(shard) && !shard.Faulty && in.awaitedIn[in.ByNode[shard.Node].Zone] >= outageStores
}

func placesOf(pack *blockpb.Pack, such func(*blockpb.Shard) bool) (places []uint32) {
	for i, shard := range pack.Shards {
		if such(shard) {
			places = append(places, uint32(i))
		}
	}
	return places
}

func (in *inspector) inZone(pack *blockpb.Pack, zone string) int {
	return int(countShards(pack, func(shard *blockpb.Shard) bool { return in.ByNode[shard.Node].Zone == zone }))
}

// crowd returns one of the shards in the zone that has most, and how many that has.
func (in *inspector) crowd(pack *blockpb.Pack) (place uint32, most int) {
	var zones [block.MaxWidth]string
	for i, shard := range pack.Shards {
		zones[i] = in.ByNode[shard.Node].Zone
		count := 0
		for _, zone := range zones[:i+1] {
			if zone == zones[i] {
				count++
			}
		}
		if count > most {
			place, most = uint32(i), count
		}
	}
	return place, most
}

// share decides whether a pack from before a node joined gives it a shard, and which. The lot is drawn from the set of
// nodes, so packs that lay together move together, and the cluster gets no more copysets by it. Newcomers draw in the order that
// they joined in, so a pack that has a later one has had its draw, and must not have another. Only the shards in the newcomer's cell count.
func (in *inspector) share(pack *blockpb.Pack, newcomer *pb.Store, crowd int) (place uint32, owed bool) {
	lot, near := uint64(0), func(shard *blockpb.Shard) bool { return in.ByNode[shard.Node].Cell == newcomer.Cell }
	for _, shard := range pack.Shards {
		if store := in.ByNode[shard.Node]; sameMachine(store, newcomer) || store.JoinedAmong > 0 && compareJoins(store, newcomer) > 0 {
			return 0, false
		}
		lot += mix(uint64(shard.Node))
	}
	lot = mix(lot ^ newcomer.JoinedIndex<<32 ^ uint64(newcomer.Node))
	if pack.Id.GetLease() > newcomer.JoinedIndex || lot%newcomer.JoinedAmong >= uint64(countShards(pack, near)) {
		return 0, false
	}
	roomy := in.inZone(pack, newcomer.Zone) < crowd
	givers := placesOf(pack, func(shard *blockpb.Shard) bool {
		return near(shard) && (roomy || in.ByNode[shard.Node].Zone == newcomer.Zone)
	})
	if len(givers) == 0 {
		return 0, false
	}
	return slices.MinFunc(givers, func(a, b uint32) int {
		return cmp.Compare(mix(lot+uint64(pack.Shards[a].Node)), mix(lot+uint64(pack.Shards[b].Node)))
	}), true
}

// mix scatters the bits of a number.
func mix(x uint64) uint64 {
	for range 3 {
		x = (x + 1) * 0x9e3779b97f4a7c15
		x ^= x >> 32
	}
	return x
}
