package admin

import (
	"cmp"
	"math"
	"slices"

	"github.com/tidewater-imaging/varve/internal/base/block"
	"github.com/tidewater-imaging/varve/internal/base/errs"
	"github.com/tidewater-imaging/varve/internal/metadata/cluster"
	"github.com/tidewater-imaging/varve/internal/metadata/consensus/quorum"
	"github.com/tidewater-imaging/varve/proto/clusterpb"
	pb "github.com/tidewater-imaging/varve/proto/namespacepb"
)

// smallShardBytes stands for any write at all. STORE_FULL tells of those that have no room for a large one.
const smallShardBytes = 4 << 10

// addProtection holds each namespace's schemes against the stores. Of one that has not answered, it takes those that it was created with.
func (r report) addProtection(counts []finding[*pb.Counted], lackingRoom map[uint64]bool) {
	zones, lopsided := r.m.StoresByZone(), r.aZoneLeavesTooFewHolders()
	var crowded, unplaceable, refusing, unprotected, rising []string
	refusals, firstRefusal := map[string]string{}, ""
	for _, c := range counts {
		name, schemes := c.ns.Name, block.SchemesInUse(cmp.Or(c.answer.Settings, c.ns.FirstSettings))
		some := func(such func(*block.Scheme) bool) bool { return slices.ContainsFunc(schemes, such) }
		// What is at risk goes by the packs that it has as well, whatever the settings say now.
		all := slices.Concat(schemes, c.answer.Schemes)
		exposed := func(s *block.Scheme) bool { return block.ZoneLimit(s, zones) > max(1, int(s.GetParity())) }
		// Its packs count as crowded only once its log has heard of a new zone, so until then this warning stays.
		crowded = appendIf(slices.ContainsFunc(all, exposed) || c.answer.TooFewZones || lopsided || r.needsOneZone(c.ns.Replicas, c.ns.ReplicaSet), crowded, name)
		unplaceable = appendIf(some(func(s *block.Scheme) bool { return block.Width(s) > total(zones) }), unplaceable, name)
		if why := r.refusal(schemes, refusals); why != "" {
			refusing, firstRefusal = append(refusing, name), cmp.Or(firstRefusal, "their shards have no place ("+why+")")
		} else if lackingRoom[c.ns.Id] {
			refusing, firstRefusal = append(refusing, name), cmp.Or(firstRefusal, "their replicas' disks are full or nearly so")
		}
		if c.answer.PackBytes > 0 {
			r.WeakestPack = weaker(r.WeakestPack, leastMargin(c.answer, all), name)
		}
		if c.answer.Unprotected > 0 || some(func(s *block.Scheme) bool { return s.GetParity() == 0 }) {
			unprotected = append(unprotected, name+" (its blocks)")
		} else if len(c.ns.Replicas) < 3 {
			unprotected = append(unprotected, name+" (its metadata)")
		}
		rising = appendIf(c.answer.Raising, rising, name)
	}
	// As for packs, nothing is at risk while there is no namespace.
	crowded = appendIf(len(counts) > 0 && (lopsided || r.needsOneZone(r.m.Root(), r.m.ReplicaSet(cluster.RootGroup))), crowded, rootName)
	r.addIfAny(healthWarn, "TOO_FEW_ZONES", "the shards, replicas or notaries of these lie in too few zones to survive the loss of one", crowded)
	r.addIfAny(healthWarn, "TOO_FEW_STORES", "too few stores are in service to write or repair these namespaces", unplaceable)
	r.addIfAny(healthWarn, "WRITES_REFUSED", "writes are being refused, since "+firstRefusal, refusing)
	r.addIfAny(healthWarn, "DATA_UNPROTECTED", "data survives no loss of a node; add nodes, and raise protection with `varve ns set`", unprotected)
	r.addIfAny(healthWarn, "PROTECTION_RISING", "protection was raised, and older blocks are weaker until they have been re-coded", rising)
}

// needsOneZone reports whether the loss of a zone would leave a group no majority. Half of its voters are enough for that, but
// are let pass while one is on its way out: three are four for a moment whenever one moves. Of fewer than three, DATA_UNPROTECTED tells.
func (r report) needsOneZone(voters []uint64, replicaSet *clusterpb.ReplicaSet) bool {
	moving := slices.ContainsFunc(replicaSet.GetReplicas(), func(replica *clusterpb.Replica) bool {
		return replica.Stage == cluster.Leaving || replica.Stage == cluster.Voter && replica.Replaces != 0
	})
	zones, most := map[string]int{}, 0
	for _, voter := range voters {
		if node := r.m.Node(peerOf(voter).Node); node != nil {
			zones[node.Zone]++
			most = max(most, zones[node.Zone])
		}
	}
	return len(voters) >= 3 && (quorum.IsMajority(most, len(voters)) || quorum.Blocks(most, len(voters)) && !moving)
}

// aZoneLeavesTooFewHolders reports whether the loss of a zone would stop every group, wherever its voters are.
func (r report) aZoneLeavesTooFewHolders() bool {
	machines := r.m.Machines()
	zones, most := map[string]int{}, 0
	for _, machine := range machines {
		zone := r.m.Node(machine.Node).Zone
		zones[zone]++
		most = max(most, zones[zone])
	}
	return len(machines) >= quorum.LeastStrict && len(machines)-most <= quorum.FaultyDisks
}

// leastMargin is never too high. Whole packs are not looked at: they have one of the schemes.
func leastMargin(counted *pb.Counted, schemes []*block.Scheme) int32 {
	least := int32(math.MaxInt32)
	for _, scheme := range schemes {
		least = min(least, int32(scheme.GetParity()))
	}
	if counted.Unprotected > 0 {
		least = 0
	} else if counted.Raising {
		least = min(least, 1)
	}
	if counted.LeastMargin != nil {
		least = min(least, *counted.LeastMargin)
	}
	return least
}

// refusal asks what a gateway would, and returns why a pack of one of the schemes cannot be placed, or "".
// A search that fails is long, so `known` keeps each scheme's answer.
func (r report) refusal(schemes []*block.Scheme, known map[string]string) string {
	for _, scheme := range schemes {
		name := block.FormatScheme(scheme)
		if _, asked := known[name]; !asked {
			_, err := r.m.Place(scheme, smallShardBytes, nil)
			known[name] = errs.From(err, errs.Unavailable).GetMessage()
		}
		if known[name] != "" {
			return known[name]
		}
	}
	return ""
}
