package namespace

import (
	"bytes"
	"maps"
	"math"
	"slices"

	"github.com/tidewater-imaging/varve/internal/base/block"
	"github.com/tidewater-imaging/varve/internal/metadata/namespace/leases"
	"github.com/tidewater-imaging/varve/internal/metadata/namespace/schema"
	"github.com/tidewater-imaging/varve/internal/metadata/tables"
	"github.com/tidewater-imaging/varve/proto/blockpb"
	pb "github.com/tidewater-imaging/varve/proto/namespacepb"
)

const (
	// A page is a millisecond or two of a leader's time, and less of any store's.
	packsPerInventoryPage = 256
	// Reading a pack by its ID costs as much as scanning this many.
	packsPerLookup = 8

	// The first byte of a page's `from` says how the check goes. A pack's place in a layout, or its ID, follows.
	byTable, byLayouts = 't', 'l'
	// A list of what a node holds goes on from a pack's lane and ID, or from this byte, which is no lane, and a fallback's key.
	amongFallbacks = 0xff
)

// takeInventory lists what stores should have. After a crash a store's disk may be older than it looks (rule 8), and a
// receipt from before it can enter for as long as a lease from before it is open.
func takeInventory(rows *tables.Reader, q *pb.TakeInventory) *pb.Inventories {
	stores, oldestLease := loadStores(rows), uint64(schema.Never)
	for _, lease := range leases.ReadOpen(rows) {
		if lease.Transaction == nil {
			oldestLease = min(oldestLease, lease.Id)
		}
	}
	page, inventories := &pb.Inventories{}, map[uint32]*pb.Inventory{}
	for _, node := range slices.Sorted(maps.Keys(stores.byNode)) {
		store := stores.byNode[node]
		inventory := &pb.Inventory{Node: node, Incarnation: store.Incarnation, CrashIndex: store.CrashIndex, Final: oldestLease > store.CrashIndex}
		due := store.CrashIndex != 0 && (inventory.Final || q.GetChecked()[node] != store.CrashIndex)
		if store.Absent || store.Down || !due && (!q.GetAll() || store.Layouts == 0) {
			continue
		}
		if page.Stores = append(page.Stores, inventory); store.Layouts > 0 {
			inventories[node] = inventory
		}
	}
	if len(inventories) == 0 {
		return page
	}
	asked := func(shard *blockpb.Shard) bool { return inventories[shard.Node] != nil && !stores.lost(shard) }
	list := func(pack *blockpb.Pack) {
		for _, shard := range pack.GetShards() {
			if asked(shard) {
				inventories[shard.Node].Names = block.NameOf(rows.Group(), pack, shard).Append(inventories[shard.Node].Names)
			}
		}
	}
	from := q.GetFrom()
	if len(from) == 0 {
		from = []byte{cheaperWay(rows, asked)}
	}
	if from[0] == byLayouts {
		page.Next = pageByLayouts(rows, from[1:], asked, list)
	} else {
		page.Next = pageByTable(rows, from[1:], list)
	}
	return page
}

// FromFallbacks is the `from` of a list of what a node holds that leaves out its packs.
func FromFallbacks() []byte { return []byte{amongFallbacks} }

func listHeld(rows *tables.Reader, q *pb.ListHeld) *pb.Held {
	page := &pb.Held{}
	held := func(shard *blockpb.Shard) bool {
		return shard.Node == q.GetNode() || slices.Contains(q.GetMoreNodes(), shard.Node)
	}
	from, pastPacks := bytes.CutPrefix(q.GetFrom(), []byte{amongFallbacks})
	if !pastPacks {
		next := pageByLayouts(rows, from, held, func(pack *blockpb.Pack) {
			page.Packs = append(page.Packs, withoutBlocks(pack))
		})
		if page.Next, from = bytes.TrimPrefix(next, []byte{byLayouts}), nil; len(page.Next) > 0 {
			return page
		}
	}
	s := &surveyor{Survey: &pb.Survey{Fallbacks: from, MostBytes: math.MaxUint64}, rows: rows, known: &blockRows{}}
	if page.Fallbacks = s.fallbacks(nil, held); len(page.Fallbacks.Next) > 0 {
		page.Next = schema.TextKey(amongFallbacks, page.Fallbacks.Next)
	}
	return page
}

func withoutBlocks(pack *blockpb.Pack) *blockpb.Pack {
	return &blockpb.Pack{Id: pack.GetId(), Scheme: pack.GetScheme(), Size: pack.GetSize(), Shards: pack.GetShards()}
}

// HeldInLog lists the packs that would have a shard on a node if entries were applied, and the gate refused nothing of them.
func HeldInLog(rows *tables.Reader, entries [][]byte, node uint32) *pb.Held {
	var packs []*blockpb.Pack
	for _, entry := range entries {
		command := &decode(entry).command
		for _, pack := range slices.Concat(command.GetCommit().GetPacks(), command.GetBatch().GetPacks(), command.GetSwap().GetPacks()) {
			packs = append(packs, withoutBlocks(pack))
		}
		for _, replacement := range command.GetRepair().GetReplacements() {
			if !wellFormedReplacement(replacement) {
				continue
			}
			i := slices.IndexFunc(packs, func(pack *blockpb.Pack) bool { return samePack(pack.Id, replacement.Pack) })
			if row := (&pb.Pack{}); i < 0 && rows.Get(schema.PackKey(replacement.Pack), row) {
				i, packs = len(packs), append(packs, withoutBlocks(row.Pack))
			}
			for n := 0; i >= 0 && n < len(replacement.Old); n++ {
				if place := placeOf(packs[i], block.NameOf(0, packs[i], replacement.Old[n])); place >= 0 {
					packs[i].Shards[place] = replacement.New[n]
				}
			}
		}
	}
	return &pb.Held{Packs: slices.DeleteFunc(packs, func(pack *blockpb.Pack) bool {
		return !slices.ContainsFunc(pack.Shards, func(shard *blockpb.Shard) bool { return shard.GetNode() == node })
	})}
}

func cheaperWay(rows *tables.Reader, asked func(*blockpb.Shard) bool) byte {
	all, wanted := schema.ReadHeader(rows).VacantPacks, uint64(0)
	for l := range layouts(rows, nil) {
		if all += l.Packs; l.names(asked) {
			wanted += l.Packs
		}
	}
	if wanted*packsPerLookup < all {
		return byLayouts
	}
	return byTable
}

func pageByTable(rows *tables.Reader, from []byte, visit func(*blockpb.Pack)) (next []byte) {
	cursor := rows.Scan(schema.TextKey(schema.Packs, from), tables.After(schema.TableKey(schema.Packs)))
	defer cursor.Close()
	for seen := 0; cursor.Valid(); cursor.Next() {
		if seen++; seen > 2*packsPerInventoryPage || seen > 1 && rows.Overdue() {
			return schema.TextKey(byTable, cursor.Key()[1:])
		}
		row := &pb.Pack{}
		cursor.Read(row)
		visit(row.Pack)
	}
	return nil
}

// pageByLayouts merges the layouts' packs. Repair moves packs between layouts, so a check that took one layout after
// another could miss some. A pack's lane and ID never change.
func pageByLayouts(rows *tables.Reader, from []byte, asked func(*blockpb.Shard) bool, visit func(*blockpb.Pack)) (next []byte) {
	var first [][]byte
	for l := range layouts(rows, nil) {
		if !l.names(asked) {
			continue
		}
		for key := range l.members(rows, slices.Concat(l.prefix[1:], from)) {
			place := key[len(l.prefix)-1:]
			at, _ := slices.BinarySearchFunc(first, place, bytes.Compare)
			if at > packsPerInventoryPage {
				break
			}
			first = slices.Insert(first[:min(len(first), packsPerInventoryPage)], at, bytes.Clone(place))
		}
	}
	if len(first) > packsPerInventoryPage {
		first, next = first[:packsPerInventoryPage], schema.TextKey(byLayouts, first[packsPerInventoryPage])
	}
	for i, place := range first {
		if i > 0 && rows.Overdue() {
			return schema.TextKey(byLayouts, place)
		}
		visit(readPack(rows, packOfKey(place)).Pack)
	}
	return next
}
