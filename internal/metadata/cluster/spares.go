package cluster

import (
	"cmp"
	"slices"

	"github.com/tidewater-imaging/varve/internal/base/block"
	"github.com/tidewater-imaging/varve/internal/base/errs"
	"github.com/tidewater-imaging/varve/proto/blockpb"
	"github.com/tidewater-imaging/varve/proto/clusterpb"
)

// Spares chooses a store for each of the pack's places in replace, such that the gate will take them: in service,
// up, not in maintenance, with room for repair and usable (nil means all are). They are of the cell that has most of the pack, if that has enough.
// The same map gives the same answer. A shard stays on its own machine only if no other fits.
// The error is errs.Full if room is all that is lacking, and else errs.Unavailable.
func (m *Map) Spares(pack *blockpb.Pack, replace []uint32, usable func(node uint32) bool) ([]*clusterpb.Node, error) {
	scheme := pack.GetScheme()
	if !block.ValidScheme(scheme) || slices.ContainsFunc(replace, func(i uint32) bool { return int(i) >= len(pack.Shards) }) {
		return nil, errs.New(errs.Invalid, "cannot replace shards %v of a pack that has %d", replace, len(pack.GetShards()))
	}
	search := spareSearch{replace: replace, usable: usable, lane: block.Lane(pack.GetId())}
	for i, shard := range pack.Shards {
		if !slices.Contains(replace, uint32(i)) {
			search.named = append(search.named, shard.Node)
		}
		node := m.Node(shard.Node)
		if node.GetIncarnation() != shard.Incarnation {
			node = nil
		}
		search.holders = append(search.holders, node)
	}
	shardBytes := block.ShardBytes(scheme, int(pack.Size))
	for _, among := range []*copysets{m.copysetsOf(pack), m.anywhere} {
		search.sets = among.forScheme(scheme)
		// Kept room comes last, since other packs may have no other place.
		for _, room := range []func(*clusterpb.Node) uint64{(*clusterpb.Node).GetFreeBytes, BytesForRepair} {
			if spares := search.run(func(store *clusterpb.Node) bool { return room(store) >= uint64(shardBytes) }); spares != nil {
				return spares, nil
			}
		}
	}
	code, reason := errs.Unavailable, "too few stores are up"
	if search.run(func(*clusterpb.Node) bool { return true }) != nil {
		code, reason = errs.Full, "too many stores are full"
	}
	return nil, errs.New(code, "no place for %d more shards of a %s pack, on machines of their own and at most %d to a zone: %s",
		len(replace), block.FormatScheme(scheme), search.sets.zoneLimit, reason)
}

// copysetsOf returns those of the cell that has most of a pack's shards.
func (m *Map) copysetsOf(pack *blockpb.Pack) *copysets {
	best, most, counts := m.anywhere, 0, map[uint32]int{}
	for _, shard := range pack.Shards {
		if cell := m.Cell(m.Node(shard.Node).GetCell()); cell != nil {
			if counts[cell.ID]++; counts[cell.ID] > most {
				best, most = cell.copysets, counts[cell.ID]
			}
		}
	}
	return best
}

type spareSearch struct {
	sets    *schemeCopysets
	holders []*clusterpb.Node // by place; nil where the disk is gone
	replace []uint32
	named   []uint32 // the nodes of the other places, even if they have new disks by now
	usable  func(node uint32) bool
	lane    int
}

func (s *spareSearch) run(hasRoom func(*clusterpb.Node) bool) []*clusterpb.Node {
	able := slices.DeleteFunc(slices.Clone(s.sets.stores), func(store *clusterpb.Node) bool {
		return store.Down || InMaintenance(store) || !hasRoom(store) || slices.Contains(s.named, store.Id) || s.usable != nil && !s.usable(store.Id)
	})
	strangers := slices.DeleteFunc(slices.Clone(able), func(store *clusterpb.Node) bool {
		return slices.ContainsFunc(s.holders, func(holder *clusterpb.Node) bool { return holder != nil && SameMachine(holder, store) })
	})
	layout := slices.Clone(s.holders)
	for _, i := range s.replace {
		layout[i] = nil
	}
	if spares := s.fill(slices.Clone(layout), strangers); spares != nil {
		return spares
	}
	// There are too few strangers, so each shard that can stays on its machine.
	for _, i := range s.replace {
		if holder := s.holders[i]; holder != nil {
			siblings := slices.DeleteFunc(slices.Clone(able), func(store *clusterpb.Node) bool { return !SameMachine(holder, store) })
			layout[i] = s.pick(layout, int(i), siblings)
		}
	}
	return s.fill(layout, strangers)
}

// fill completes the layout, and returns the stores in the places to be replaced, or nil if it cannot.
func (s *spareSearch) fill(layout, stores []*clusterpb.Node) []*clusterpb.Node {
	spares := make([]*clusterpb.Node, 0, len(s.replace))
	for _, i := range s.replace {
		if layout[i] == nil {
			if layout[i] = s.pick(layout, int(i), stores); layout[i] == nil {
				return nil
			}
		}
		spares = append(spares, layout[i])
	}
	return spares
}

// pick ranks the stores that fit place i by a hash of the layout's members, and returns the one of the pack's lane.
func (s *spareSearch) pick(layout []*clusterpb.Node, i int, stores []*clusterpb.Node) *clusterpb.Node {
	seed := uint64(0)
	for _, member := range layout {
		if member != nil {
			seed += mix(uint64(member.Id), 0) // a sum, since packs start anywhere in their copyset
		}
	}
	for _, perZone := range []int{s.sets.zoneGoal, s.sets.zoneLimit} {
		ranked := slices.DeleteFunc(slices.Clone(stores), func(store *clusterpb.Node) bool { return !fits(store, layout, i, perZone) })
		if len(ranked) > 0 {
			slices.SortFunc(ranked, func(a, b *clusterpb.Node) int { return cmp.Compare(mix(uint64(a.Id), seed), mix(uint64(b.Id), seed)) })
			return ranked[s.lane%len(ranked)]
		}
	}
	return nil
}
