package cluster

import (
	"cmp"
	"strconv"

	"github.com/tidewater-imaging/varve/internal/metadata/level"
	"github.com/tidewater-imaging/varve/proto/clusterpb"
)

// If clients may fill every disk, the shards of the next machine that dies have nowhere to go, and stay lost for as long as the
// cluster is full. So each store keeps from clients its part of what any other machine of its cell holds (journal 410).

const (
	// A smaller cell keeps nothing. It would give up a third of its room or more, and three copies would still have no spare.
	leastMachinesKeepingRoom = 4
	// From this many machines on, stripes are the default. In fewer than spareZones zones, a stripe has as many shards in each as it may,
	// or nearly, so a shard is rebuilt in its own zone.
	leastMachinesForStripes, spareZones = 10, 4
	// A shard cannot go to the stores that have another of its pack, so the last ones need a choice of places.
	repairSlack = 1.25
	// Less room than this holds so few shards that the slack is lost to rounding and to chance, so a store keeps up to half as much again (journal 450).
	fewShardsBytes = 8 << 20
	// A small store keeps up to one part in so many of its capacity, where its size alone would ask for less.
	smallStoreParts = 4
)

// CapacityBytes is how many bytes of shards a store could hold. One that has never held much has not said.
func CapacityBytes(store *clusterpb.Node) uint64 {
	return cmp.Or(store.GetRoom().GetCapacityBytes(), store.GetFreeBytes())
}

// BytesForRepair is the room that a store has for rebuilt shards. Clients have only its FreeBytes.
func BytesForRepair(store *clusterpb.Node) uint64 {
	return store.GetFreeBytes() + store.GetRoom().GetKeptBytes()
}

// machineRoom sums up the stores of one machine, or of several.
type machineRoom struct {
	zone                   string
	stores, held, capacity float64
}

func (r machineRoom) with(store *clusterpb.Node) machineRoom {
	return machineRoom{store.Zone, r.stores + 1, r.held + float64(store.GetRoom().GetHeldBytes()), r.capacity + float64(CapacityBytes(store))}
}

func machineOf(store *clusterpb.Node) string {
	return cmp.Or(store.Machine, "\x00"+strconv.Itoa(int(store.Id)))
}

// RepairRoom says how much room one store keeps for repair. The zero value keeps none.
type RepairRoom struct {
	reportedBytes, capacity float64
	losses                  []loss
}

// loss is a machine that may die, and the part of its shards that the store would have to take. That goes by its size. But a
// large machine's packs mostly lie on the other large ones too, which then cannot take them, so a small store keeps an equal part if it can.
type loss struct {
	machineRoom
	bySize, equal float64
}

// RepairRoomOf keeps nothing below level 3, where a store of the release before may send rebuilt shards without saying so.
func (m *Map) RepairRoomOf(id uint32) RepairRoom {
	store := m.Node(id)
	if m.ClusterLevel() < level.Three || !InService(store) {
		return RepairRoom{}
	}
	var whole machineRoom
	machines, byZone := map[string]machineRoom{}, map[string]machineRoom{}
	for _, other := range m.Cell(store.Cell).Stores {
		machines[machineOf(other)], byZone[other.Zone], whole = machines[machineOf(other)].with(other), byZone[other.Zone].with(other), whole.with(other)
	}
	if len(machines) < leastMachinesKeepingRoom {
		return RepairRoom{}
	}
	withinZones := len(machines) >= leastMachinesForStripes && len(byZone) < spareZones
	room := RepairRoom{reportedBytes: float64(store.GetRoom().GetHeldBytes()), capacity: float64(CapacityBytes(store))}
	delete(machines, machineOf(store))
	for _, machine := range machines {
		takers := whole
		if withinZones && machine.zone == store.Zone {
			takers = byZone[store.Zone]
		}
		room.losses = append(room.losses, loss{machine, room.capacity / max(1, takers.capacity-machine.capacity), 1 / (takers.stores - machine.stores)})
	}
	return room
}

// KeptBytes takes what the store holds now. Small disks fill between two reports, so the others are taken to have grown as it has.
func (r RepairRoom) KeptBytes(heldBytes int64) int64 {
	grown, most := max(0, float64(heldBytes)-r.reportedBytes), 0.0
	for _, l := range r.losses {
		lost := repairSlack * min(l.capacity, l.held+l.stores*grown)
		most = max(most, l.bySize*lost, min(l.equal*lost, r.capacity/smallStoreParts))
	}
	return int64(max(most, min(most*3/2, fewShardsBytes)))
}
