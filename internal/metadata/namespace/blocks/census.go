package blocks

import (
	"maps"
	"slices"

	"github.com/tidewater-imaging/varve/internal/base/block"
	"github.com/tidewater-imaging/varve/internal/metadata/tables"
	"github.com/tidewater-imaging/varve/proto/blockpb"
	pb "github.com/tidewater-imaging/varve/proto/namespacepb"
)

// Census goes by the asker's word on nodes. It looks at only one layout of each scheme if the log knows that word of each node that it holds
// shards on, and that it has left no pack in need.
func Census(rows *tables.Reader, h *pb.Header, q *pb.Census) *pb.Counted {
	counted := &pb.Counted{NodesEpoch: h.NodesEpoch, Unprotected: h.UnprotectedPacks, Raising: MayBeWeak(h), Settings: h.Settings, Applied: h.Applied}
	counted.Following = h.Mirror.GetFollowing()
	counted.LargestHolder = h.Open.GetLargestHolder()
	if h.PackBytes == 0 {
		return counted
	}
	counted.StoredBytes, counted.PackBytes, counted.RawBytes, counted.RecodableBytes = h.StoredBytes, h.PackBytes, h.RawBytes, h.RecodableBytes
	counted.Schemes, counted.Raising = storedSchemes(rows), counted.Raising || LeftWeak(rows, h)
	said, told := newStores(q.GetStores()), LoadStores(rows)
	counted.TooFewZones = slices.ContainsFunc(counted.Schemes, func(s *block.Scheme) bool { return block.ZoneLimit(s, told.ByZone) > max(1, int(s.Parity)) })
	if q.GetHolder() != 0 && h.PreviousCopies > 0 {
		countHeldPreviousCopies(rows, counted, q.Holder, &said)
	}
	news := slices.ContainsFunc(q.GetStores(), func(store *pb.Store) bool {
		known := told.ByNode[store.Node]
		return known.GetLayouts() > 0 && (store.Incarnation > known.Incarnation || store.Down && !known.Down)
	})
	unchecked := func(store *pb.Store) bool {
		return q.GetDoubtCrashed() && store.GetLayouts() > 0 && (store.CrashIndex != 0 || said.ByNode[store.Node].GetCrashes() > store.Crashes)
	}
	doubts := slices.ContainsFunc(slices.Collect(maps.Values(told.ByNode)), unchecked)
	if !news && !doubts && told.ByNode[q.GetHolder()].GetLayouts() == 0 && h.MendedIndex == h.TroubleIndex && h.FaultyPacks == 0 {
		return counted
	}
	doubted := func(shard *blockpb.Shard) bool { return said.missing(shard) || unchecked(told.ByNode[shard.Node]) }
	in := newInspector(told, h)
	for l := range layouts(rows, nil) {
		missing := countShards(&l.sample, said.missing)
		lost := missing > l.sample.GetScheme().GetParity()
		if missing > 0 {
			countMissing(counted, l, missing)
		} else if _, crowd := in.crowd(&l.sample); crowd > in.zoneLimit(l.sample.Scheme) {
			counted.Crowded += l.Packs
		}
		if doubts && !lost && BeyondParity(&l.sample, doubted) {
			counted.Doubted += l.Packs
		}
		if l.names(func(shard *blockpb.Shard) bool { return shard.Node == q.GetHolder() }) {
			countHeld(counted, l, lost)
		}
	}
	return counted
}

func countMissing(counted *pb.Counted, l *layout, missing uint32) {
	margin := int32(l.sample.GetScheme().GetParity()) - int32(missing)
	if margin < 0 {
		counted.Lost += l.Packs
	} else {
		counted.Degraded, counted.MissingShards = counted.Degraded+l.Packs, counted.MissingShards+uint64(missing)*l.Packs
	}
	if counted.LeastMargin == nil || margin < *counted.LeastMargin {
		counted.LeastMargin = &margin
	}
}

func countHeld(counted *pb.Counted, l *layout, lost bool) {
	counted.Held += l.Packs
	if lost {
		counted.HeldLost += l.Packs
	}
	counted.HeldBytes += l.ShardBytes
	if block.Width(l.sample.Scheme) > block.Width(counted.HeldWidest) {
		counted.HeldWidest = l.sample.Scheme.CloneVT()
	}
}
