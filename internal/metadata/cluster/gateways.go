package cluster

import (
	"encoding/binary"
	"slices"
	"strings"

	"github.com/zeebo/xxh3"

	"github.com/tidewater-imaging/varve/proto/clusterpb"
	"github.com/tidewater-imaging/varve/proto/varvepb"
)

// Buckets is how many a home's namespaces are hashed into.
const Buckets = 64

// gatewayLists are the values of the header that names a home's gateways.
type gatewayLists struct {
	all []string
	// byBucket is nil unless some are pinned.
	byBucket [][]string
}

// GatewaysOf returns the addresses to which a namespace's small requests should go, as the value of a header. It may be nil.
func (m *Map) GatewaysOf(namespace string) []string {
	ns := m.Namespace(namespace)
	home := m.Home(ns.GetReplicaSet().GetHome())
	if home == nil {
		return nil
	}
	lists := &m.homeGateways()[home.Id-1]
	if lists.byBucket == nil {
		return lists.all
	}
	return lists.byBucket[BucketOf(ns.Id)]
}

// BucketOf returns a namespace's.
func BucketOf(namespace uint64) int { return int(hashPair(namespace, 0) % Buckets) }

// OwnGateway returns the place of a pinned bucket's gateway among a home's. When one comes or goes, only its own buckets move.
func OwnGateway(bucket int, gateways []uint32) (place int) {
	for i, id := range gateways {
		if hashPair(uint64(bucket), id) > hashPair(uint64(bucket), gateways[place]) {
			place = i
		}
	}
	return place
}

func hashPair(a uint64, b uint32) uint64 {
	var pair [12]byte
	binary.LittleEndian.PutUint64(pair[:], a)
	binary.LittleEndian.PutUint32(pair[8:], b)
	return xxh3.Hash(pair[:])
}

func (m *Map) listGateways() []gatewayLists {
	lists := make([]gatewayLists, len(m.homes))
	for i, home := range m.homes {
		lists[i] = m.listGatewaysOf(home)
	}
	return lists
}

func (m *Map) listGatewaysOf(home *clusterpb.Home) (lists gatewayLists) {
	open := slices.DeleteFunc(slices.Clone(home.Gateways), func(id uint32) bool { return !isOpen(m.Node(id)) })
	open = m.withoutStarved(open)
	lists.all = m.nameGateways(open, home.Standby)
	if home.Pinned == 0 || len(open) < 2 {
		return lists
	}
	alone := make([][]string, len(open))
	for i := range open {
		standby := home.Standby
		if !isOpen(m.Node(standby)) {
			standby = open[(i+1)%len(open)]
		}
		alone[i] = m.nameGateways(open[i:i+1], standby)
	}
	lists.byBucket = slices.Repeat([][]string{lists.all}, Buckets)
	for bucket := range Buckets {
		if home.Pinned&(1<<bucket) != 0 {
			lists.byBucket[bucket] = alone[OwnGateway(bucket, open)]
		}
	}
	return lists
}

// withoutStarved is for a home whose planner has found no gateway to take a starved one's place. The others are planned to be half busy,
// so they can do without a third. A node that also keeps metadata is marked for far less, and stays.
func (m *Map) withoutStarved(gateways []uint32) []uint32 {
	spare := len(gateways) / 3
	return slices.DeleteFunc(gateways, func(id uint32) bool {
		node := m.Node(id)
		if spare == 0 || node.Meta || SlownessOf(node)&Starved == 0 {
			return false
		}
		spare--
		return true
	})
}

func (m *Map) nameGateways(open []uint32, standby uint32) []string {
	var addresses []string
	for _, id := range open {
		addresses = append(addresses, m.Node(id).Address)
	}
	if node := m.Node(standby); isOpen(node) {
		addresses = append(addresses, varvepb.StandbyMark+node.Address)
	}
	if len(addresses) == 0 {
		return nil
	}
	return []string{strings.Join(addresses, " ")}
}
