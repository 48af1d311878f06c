package blocks

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/tidewater-imaging/varve/internal/base/block"
	"github.com/tidewater-imaging/varve/proto/blockpb"
	pb "github.com/tidewater-imaging/varve/proto/namespacepb"
)

// storeState is what every shard of a commit is held against. A Store takes several lines of the processor's cache, and
// three of these fit in one.
type storeState struct {
	node, incarnation uint32
	// A zone or a machine goes by the number of one of its nodes.
	zone, machine          uint32
	serves, down, draining bool
}

// storeStates are in the order of their nodes.
type storeStates []storeState

func statesOf(byNode map[uint32]*pb.Store) storeStates {
	states, zones, machines := make(storeStates, 0, len(byNode)), map[string]uint32{}, map[string]uint32{}
	for _, store := range byNode {
		zones[store.Zone], machines[store.Machine] = store.Node, store.Node
	}
	for _, store := range byNode {
		machines[""] = store.Node
		states = append(states, storeState{store.Node, store.Incarnation, zones[store.Zone], machines[store.Machine], !store.Absent, store.Down, store.Draining})
	}
	slices.SortFunc(states, func(a, b storeState) int { return cmp.Compare(a.node, b.node) })
	return states
}

// of is empty for a node that the log has not heard of. It has usually heard of all, which are numbered from 1.
func (states storeStates) of(node uint32) storeState {
	if at := uint(node) - 1; at < uint(len(states)) && states[at].node == node {
		return states[at]
	}
	return states.search(node)
}

func (states storeStates) search(node uint32) storeState {
	if at, found := slices.BinarySearchFunc(states, node, func(s storeState, node uint32) int { return cmp.Compare(s.node, node) }); found {
		return states[at]
	}
	return storeState{}
}

func (s *Step) checkReceipts(pack *blockpb.Pack) error {
	if len(pack.Shards) != block.Width(pack.Scheme) {
		return fmt.Errorf("a pack has %d of its %d shards", len(pack.Shards), block.Width(pack.Scheme))
	}
	zoneLimit := s.stores.MostInZone(pack.Scheme)
	for i, shard := range pack.Shards {
		if err := s.stores.checkReceipt(shard, pack.Shards[:i], zoneLimit); err != nil {
			return err
		}
	}
	return nil
}

// checkReceipt reports why a shard cannot join some others of its pack.
func (s *Stores) checkReceipt(shard *blockpb.Shard, others []*blockpb.Shard, zoneLimit int) error {
	store := s.states.of(shard.Node)
	switch {
	case !store.serves:
		return fmt.Errorf("node %d is not known as a store", shard.Node)
	case store.incarnation != shard.Incarnation:
		return fmt.Errorf("node %d is at incarnation %d, not %d", shard.Node, store.incarnation, shard.Incarnation)
	case store.down:
		return fmt.Errorf("node %d is down", shard.Node)
	case store.draining:
		return fmt.Errorf("node %d is being emptied", shard.Node)
	}
	inZone := 1
	for _, other := range others {
		neighbour := s.states.of(other.Node)
		// A disk that is gone takes no room in its zone or machine. But a pack names each node once, until that place is filled too.
		if neighbour.incarnation > other.Incarnation && other.Node != shard.Node {
			continue
		}
		if neighbour.machine == store.machine {
			return fmt.Errorf("node %d has two shards of a pack, or its machine has", shard.Node)
		}
		if neighbour.zone == store.zone {
			inZone++
		}
	}
	if inZone > zoneLimit {
		return fmt.Errorf("zone %s has more than %d shards of a pack", s.ByNode[shard.Node].Zone, zoneLimit)
	}
	return nil
}
