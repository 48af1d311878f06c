package replicas

import (
	"cmp"
	"maps"
	"math"
	"slices"

	"github.com/tidewater-imaging/varve/internal/metadata/cluster"
)

// Each gateway makes a pack and an entry for each namespace that it hears of in a beat, and most costs go by those. So a busy home's
// namespaces are divided among its gateways, as far as that leaves their loads about even (journal 199).
const (
	// A new division may give a gateway so many times an even share, and one that stands may come to so many.
	newImbalance, standingImbalance = 1.15, 1.3
	// One that stands may also leave so much more of the load to all gateways than a new one would.
	needlesslyFree = 0.4
)

// bucketLoads are the peaks of a home's buckets.
type bucketLoads [cluster.Buckets]float64

// divideHomes follows assignGateways.
func (h *draft) divideHomes(m *cluster.Map, loads map[uint64]load) {
	busy := map[uint32]*bucketLoads{}
	// A gateway of one core has no slack for more than its share.
	small := func(id uint32) bool { return m.Node(id).GetCores() < 2 }
	for _, at := range h.homes {
		if len(at.Gateways) > 1 && !slices.ContainsFunc(at.Gateways, small) && (at.peak >= hotRate || at.Pinned != 0 && at.peak >= hotRate/2) {
			busy[at.Id] = &bucketLoads{}
		} else {
			at.Pinned = 0
		}
	}
	for _, id := range slices.Sorted(maps.Keys(loads)) {
		if buckets := busy[m.ReplicaSet(id).GetHome()]; buckets != nil {
			buckets[cluster.BucketOf(id)] += loads[id].peak
		}
	}
	for id, buckets := range busy {
		at := h.homes[id-1]
		at.Pinned = buckets.divide(at.Gateways, at.Pinned)
	}
}

// divide frees as few buckets as will do, the busiest first. Clients move with each change, so a division stands while it is nearly as good.
func (b *bucketLoads) divide(gateways []uint32, standing uint64) (pinned uint64) {
	var busiest [cluster.Buckets]int
	for i := range busiest {
		busiest[i] = i
	}
	slices.SortStableFunc(busiest[:], func(i, j int) int { return cmp.Compare(b[j], b[i]) })
	pinned = math.MaxUint64
	imbalance, free := b.weigh(gateways, pinned)
	for i := 0; imbalance > newImbalance; i++ {
		pinned &^= 1 << busiest[i]
		imbalance, free = b.weigh(gateways, pinned)
	}
	if imbalance, wasFree := b.weigh(gateways, standing); standing != 0 && imbalance <= standingImbalance && wasFree <= free+needlesslyFree {
		return standing
	}
	return pinned
}

// weigh returns the load of the busiest gateway, in even shares, and the part of all load that is not pinned.
func (b *bucketLoads) weigh(gateways []uint32, pinned uint64) (imbalance, free float64) {
	own, all := make([]float64, len(gateways)), leastLoad
	for bucket, peak := range b {
		if all += peak; pinned&(1<<bucket) == 0 {
			free += peak
		} else if peak > 0 {
			own[cluster.OwnGateway(bucket, gateways)] += peak
		}
	}
	return (slices.Max(own)*float64(len(own)) + free) / all, free / all
}
