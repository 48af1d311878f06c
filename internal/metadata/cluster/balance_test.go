package cluster

import (
	"fmt"
	"slices"
	"testing"

	"github.com/tidewater-imaging/varve/internal/base/block"
	"github.com/tidewater-imaging/varve/internal/metadata/level"
	"github.com/tidewater-imaging/varve/proto/blockpb"
	"github.com/tidewater-imaging/varve/proto/clusterpb"
)

const farmShardBytes = 1 << 20

// farm is some stores and their 6+3 packs, with a map that always says what they hold.
type farm struct {
	t      *testing.T
	stores []*clusterpb.Node
	packs  []*blockpb.Pack
	m      *Map
}

func (f *farm) add(count int, zones string, cell uint32, shards uint64) {
	for i := range count {
		f.stores = append(f.stores, &clusterpb.Node{
			Id: uint32(len(f.stores) + 1), Incarnation: 1, Store: true, Zone: string(zones[i%len(zones)]), Cell: cell,
			Room: &clusterpb.Room{CapacityBytes: shards * farmShardBytes},
		})
	}
	f.report()
}

// report has each store keep its room for repair, as a real one does.
func (f *farm) report() {
	snapshot := func() *Map {
		delta := &clusterpb.Delta{Level: level.Three}
		for _, store := range f.stores {
			delta.Nodes = append(delta.Nodes, store.CloneVT())
		}
		return NewMap(delta)
	}
	m := snapshot()
	for _, store := range f.stores {
		free := store.Room.CapacityBytes - store.Room.HeldBytes
		store.Room.KeptBytes = min(free, uint64(m.RepairRoomOf(store.Id).KeptBytes(int64(store.Room.HeldBytes))))
		store.FreeBytes = free - store.Room.KeptBytes
	}
	f.m = snapshot()
}

// fill writes packs until the stores in service hold a part of their capacity, or are full.
func (f *farm) fill(part float64) {
	scheme := &block.Scheme{Data: 6, Parity: 3}
	for fullnessOf(f.stores) < part {
		placement, err := f.m.Place(scheme, farmShardBytes, nil)
		if err != nil {
			return
		}
		pack := &blockpb.Pack{Id: &blockpb.PackId{Number: uint64(len(f.packs))}, Scheme: scheme, Size: 6 * farmShardBytes}
		for _, store := range placement.Chosen {
			pack.Shards = append(pack.Shards, &blockpb.Shard{Node: store.Id, Incarnation: 1})
			f.stores[store.Id-1].Room.HeldBytes += farmShardBytes
		}
		f.packs = append(f.packs, pack)
		f.report()
	}
}

func (f *farm) move(pack *blockpb.Pack, from, to uint32) {
	pack.Shards[slices.IndexFunc(pack.Shards, func(shard *blockpb.Shard) bool { return shard.Node == from })] = &blockpb.Shard{Node: to, Incarnation: 1}
	f.stores[from-1].Room.HeldBytes -= farmShardBytes
	f.stores[to-1].Room.HeldBytes += farmShardBytes
}

// lose declares stores dead, rebuilds what it can, and returns how many shards had no place.
func (f *farm) lose(such func(*clusterpb.Node) bool) (homeless int) {
	for _, store := range f.stores {
		store.Down, store.DeclaredDead = such(store), such(store)
	}
	f.report()
	for _, pack := range f.packs {
		for place, shard := range pack.Shards {
			if !f.stores[shard.Node-1].Down {
				continue
			}
			spares, err := f.m.Spares(pack, []uint32{uint32(place)}, nil)
			if err != nil {
				homeless++
				continue
			}
			f.move(pack, shard.Node, spares[0].Id)
			f.report()
		}
	}
	return homeless
}

func (f *farm) layouts() (byStores map[string][]*blockpb.Pack, keys []string) {
	byStores = map[string][]*blockpb.Pack{}
	for _, pack := range f.packs {
		var ids []uint32
		for _, shard := range pack.Shards {
			ids = append(ids, shard.Node)
		}
		slices.Sort(ids)
		key := fmt.Sprint(ids)
		if byStores[key] == nil {
			keys = append(keys, key)
		}
		byStores[key] = append(byStores[key], pack)
	}
	return byStores, keys
}

// balance goes through the layouts as a leader does, until nothing moves. It returns how many shards have.
func (f *farm) balance() (moved int) {
	for before := -1; moved > before; {
		before = moved
		layouts, keys := f.layouts()
		for _, key := range keys {
			for _, pack := range layouts[key] {
				for _, move := range f.m.Rebalance(pack, func(uint32) bool { return true }) {
					f.move(pack, move.From.Id, move.To.Id)
					f.wantAllowedOn(pack, move.To)
					f.report()
					moved++
				}
			}
		}
		if moved > 18*len(f.packs) {
			f.t.Fatal("shards go to and fro")
		}
	}
	return moved
}

// wantAllowedOn follows each move, since a pack may stay half way to another cell.
func (f *farm) wantAllowedOn(pack *blockpb.Pack, store *clusterpb.Node) {
	f.t.Helper()
	var holders []*clusterpb.Node
	for _, shard := range pack.Shards {
		holders = append(holders, f.m.Node(shard.Node))
	}
	if !fits(store, holders, slices.Index(holders, f.m.Node(store.Id)), 3) {
		f.t.Fatalf("on its way a pack lies on %v", holders)
	}
}

func (f *farm) wantEvenAndSafe() {
	f.t.Helper()
	if b := f.m.Balance(); b.Most-b.Least > 2*evenWithin {
		f.t.Errorf("the stores are from %.2f to %.2f full", b.Least, b.Most)
	}
	for _, pack := range f.packs {
		var holders []*clusterpb.Node
		for _, shard := range pack.Shards {
			holders = append(holders, f.m.Node(shard.Node))
		}
		for place, holder := range holders {
			if !fits(holder, holders, place, 3) || holder.Cell != holders[0].Cell {
				f.t.Fatalf("a pack lies on %v", holders)
			}
		}
	}
}

func TestACellThatClientsHaveFilledCanRebuildAnyOfItsMachines(t *testing.T) {
	for name, build := range map[string]func(*farm){
		"four zones":  func(f *farm) { f.add(16, "abcd", 0, 150) },
		"three zones": func(f *farm) { f.add(15, "abc", 0, 150) },
		"mixed sizes": func(f *farm) { f.add(12, "abcd", 0, 100); f.add(8, "abcd", 0, 250) },
	} {
		f := &farm{t: t}
		build(f)
		f.fill(1)
		full := fullnessOf(f.stores)
		homeless := f.lose(func(store *clusterpb.Node) bool { return int(store.Id) == len(f.stores) })
		t.Logf("%s: clients could fill %.2f", name, full)
		if homeless > 0 || full < 0.6 {
			t.Errorf("%s: %d shards have no place, and clients could fill %.2f", name, homeless, full)
		}
	}
}

func TestAZoneThatComesBackEmptyIsFilledAgainAndItsLayoutsGrowNoMore(t *testing.T) {
	f := &farm{t: t}
	f.add(20, "abcd", 0, 400)
	f.fill(0.65)
	_, fresh := f.layouts()
	f.lose(func(store *clusterpb.Node) bool { return store.Zone == "d" })
	_, repaired := f.layouts()
	f.lose(func(*clusterpb.Node) bool { return false })
	owed := f.m.Balance().ExcessBytes / farmShardBytes
	moved := f.balance()
	f.wantEvenAndSafe()
	_, balanced := f.layouts()
	t.Logf("%d moves for %d shards too many; %d layouts at first, %d after repair and %d after balancing", moved, owed, len(fresh), len(repaired), len(balanced))
	if uint64(moved) > owed*11/10 || len(balanced) > len(repaired)*11/10 {
		t.Error("that is too many")
	}
}

func TestDisksOfMixedSizesAndNewCellsEvenOut(t *testing.T) {
	for name, grow := range map[string]func(*farm){
		"larger disks": func(f *farm) { f.add(8, "abcd", 0, 400) },
		"one disk":     func(f *farm) { f.add(1, "a", 0, 200) },
		"a cell":       func(f *farm) { f.add(16, "abcd", 1, 200) },
	} {
		f := &farm{t: t}
		f.add(16, "abcd", 0, 200)
		f.fill(0.7)
		_, before := f.layouts()
		grow(f)
		moved := f.balance()
		f.wantEvenAndSafe()
		_, after := f.layouts()
		t.Logf("%s: %d moves, and %d layouts in place of %d", name, moved, len(after), len(before))
		if len(after) > 8*len(before) {
			t.Errorf("%s: that is too many layouts", name)
		}
	}
}

func TestNothingIsBalancedWhileAStoreOfTheCellIsDownOrInMaintenance(t *testing.T) {
	f := &farm{t: t}
	f.add(12, "abcd", 0, 50)
	f.fill(0.5)
	f.add(4, "abcd", 0, 50)
	for _, mark := range []*clusterpb.Node{{Down: true}, {Maintenance: &clusterpb.Maintenance{}}} {
		f.stores[15].Down, f.stores[15].Maintenance = mark.Down, mark.Maintenance
		f.report()
		if moved := f.balance(); moved > 0 {
			t.Errorf("%d shards have moved beside %v", moved, mark)
		}
	}
}

func TestANewPackReadsWithoutAllTheNodesThatAreInMaintenance(t *testing.T) {
	f := &farm{t: t}
	f.add(16, "abcd", 0, 50)
	for _, store := range f.stores[:6] {
		store.Maintenance = &clusterpb.Maintenance{}
	}
	f.report()
	f.fill(0.4)
	for _, pack := range f.packs {
		if away := slices.DeleteFunc(slices.Clone(pack.Shards), func(shard *blockpb.Shard) bool { return shard.Node > 6 }); len(away) > 3 {
			t.Fatalf("a pack lies on %v", pack.Shards)
		}
	}
	if fullnessOf(f.stores) < 0.4 {
		t.Error("writes were refused")
	}
}
