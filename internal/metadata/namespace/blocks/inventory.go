package blocks

import (
	"bytes"
	"iter"
	"maps"
	"math"
	"slices"

	"github.com/tidewater-imaging/varve/internal/base/block"
	"github.com/tidewater-imaging/varve/internal/metadata/level"
	"github.com/tidewater-imaging/varve/internal/metadata/namespace/leases"
	"github.com/tidewater-imaging/varve/internal/metadata/namespace/schema"
	"github.com/tidewater-imaging/varve/internal/metadata/tables"
	"github.com/tidewater-imaging/varve/proto/blockpb"
	pb "github.com/tidewater-imaging/varve/proto/namespacepb"
)

const (
	// A page is a millisecond or two of a leader's time, and less of any store's.
	PacksPerInventoryPage = 256
	// An operator waits for a list of what a node holds, so from level 3 on that may have longer pages.
	MaxHeldPerPage = 2048
	// Reading a pack by its ID costs as much as scanning this many.
	packsPerLookup = 8

	// The first byte of a page's `from` says how the check goes. A pack's place in a layout, or its ID, follows.
	ByTable, byLayouts = 't', 'l'
	// A list of what a node holds goes on from a pack's lane and ID, from ByTable and an ID, or from this byte and a previous copy's key.
	amongPreviousCopies = 0xff
)

// TakeInventory lists what stores should have. After a crash a store's disk may be older than it looks (rule 8), and a
// receipt from before it can enter for as long as a lease from before it is open.
func TakeInventory(rows *tables.Reader, q *pb.TakeInventory) *pb.Inventories {
	stores, oldestLease := LoadStores(rows), uint64(schema.Never)
	for lease := range leases.ReadKind(rows, schema.ReadHeader(rows).Level, leases.OfWriters, 0) {
		oldestLease = lease.Id
		break
	}
	page, inventories := &pb.Inventories{}, map[uint32]*pb.Inventory{}
	for _, node := range slices.Sorted(maps.Keys(stores.ByNode)) {
		store := stores.ByNode[node]
		inventory := &pb.Inventory{Node: node, Incarnation: store.Incarnation, CrashIndex: store.CrashIndex, Final: oldestLease > store.CrashIndex}
		due := store.CrashIndex != 0 && (inventory.Final || q.GetChecked()[node] != store.CrashIndex)
		if store.Absent || store.Down || !due && (!q.GetAll() || store.Layouts == 0) {
			continue
		}
		page.Stores = append(page.Stores, inventory)
		if store.Layouts > 0 {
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
		page.Next = pageByLayouts(rows, from[1:], PacksPerInventoryPage, asked, list)
	} else {
		page.Next = pageByTable(rows, from[1:], list)
	}
	return page
}

// FromPreviousCopies is the `from` of a list of what a node holds that leaves out its packs.
func FromPreviousCopies() []byte { return []byte{amongPreviousCopies} }

// ListHeld returns a page of the packs, and then of the previous copies, that have a shard on some nodes.
func ListHeld(rows *tables.Reader, q *pb.ListHeld) *pb.Held {
	page := &pb.Held{}
	held := func(shard *blockpb.Shard) bool {
		return shard.Node == q.GetNode() || slices.Contains(q.GetMoreNodes(), shard.Node)
	}
	from, pastPacks := bytes.CutPrefix(q.GetFrom(), []byte{amongPreviousCopies})
	if !pastPacks {
		listHeldPacks(rows, q, held, page)
		from = nil
		if len(page.Next) > 0 {
			return page
		}
	}
	s := &surveyor{Survey: &pb.Survey{PreviousCopies: from, MostBytes: math.MaxUint64}, rows: rows, known: &Cache{}}
	page.PreviousCopies = s.previousCopies(nil, held)
	if len(page.PreviousCopies.Next) > 0 {
		page.Next = schema.TextKey(amongPreviousCopies, page.PreviousCopies.Next)
	}
	return page
}

// listHeldPacks scans the whole table for a compact list, unless the nodes have so few of its packs that it is cheaper to look those up.
func listHeldPacks(rows *tables.Reader, q *pb.ListHeld, held func(*blockpb.Shard) bool, page *pb.Held) {
	limit, compact := PacksPerInventoryPage, false
	if (q.GetLimit() > PacksPerInventoryPage || q.GetCompact()) && schema.ReadHeader(rows).Level >= level.Three {
		limit, compact = max(limit, int(min(q.Limit, MaxHeldPerPage))), q.Compact
	}
	from, byTable := bytes.CutPrefix(q.GetFrom(), []byte{ByTable})
	if compact && (byTable || len(from) == 0 && cheaperWay(rows, held) == ByTable) {
		page.Compact, page.Next = compactPageByTable(rows, from, append(slices.Clone(q.MoreNodes), q.Node))
		return
	}
	next := pageByLayouts(rows, q.GetFrom(), limit, held, func(pack *blockpb.Pack) {
		if compact && pack != nil {
			page.Compact = appendCompact(page.Compact, shapeOf(pack), flatten(nil, pack.Id, pack.Shards))
		} else {
			page.Packs = append(page.Packs, WithoutBlocks(pack))
		}
	})
	page.Next = bytes.TrimPrefix(next, []byte{byLayouts})
}

func WithoutBlocks(pack *blockpb.Pack) *blockpb.Pack {
	return &blockpb.Pack{Id: pack.GetId(), Scheme: pack.GetScheme(), Size: pack.GetSize(), Shards: pack.GetShards()}
}

// HeldAfter lists the packs that some commands would give a shard on a node, if the gate refused nothing of them.
func HeldAfter(rows *tables.Reader, commands iter.Seq[*pb.Command], node uint32) *pb.Held {
	var packs []*blockpb.Pack
	for command := range commands {
		for _, pack := range slices.Concat(command.GetCommit().GetPacks(), command.GetBatch().GetPacks(), command.GetSwap().GetPacks()) {
			packs = append(packs, WithoutBlocks(pack))
		}
		for _, replacement := range command.GetRepair().GetReplacements() {
			if !wellFormedReplacement(replacement) {
				continue
			}
			i := slices.IndexFunc(packs, func(pack *blockpb.Pack) bool { return SamePack(pack.Id, replacement.Pack) })
			if row := (&pb.Pack{}); i < 0 && rows.Get(schema.PackKey(replacement.Pack), row) {
				i, packs = len(packs), append(packs, WithoutBlocks(row.Pack))
			}
			for n := 0; i >= 0 && n < len(replacement.Old); n++ {
				if place := PlaceOf(packs[i], block.NameOf(0, packs[i], replacement.Old[n])); place >= 0 {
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
		all += l.Packs
		if l.names(asked) {
			wanted += l.Packs
		}
	}
	if wanted*packsPerLookup < all {
		return byLayouts
	}
	return ByTable
}

func pageByTable(rows *tables.Reader, from []byte, visit func(*blockpb.Pack)) (next []byte) {
	cursor := rows.Scan(schema.TextKey(schema.Packs, from), tables.After(schema.TableKey(schema.Packs)))
	defer cursor.Close()
	for seen := 0; cursor.Valid(); cursor.Next() {
		seen++
		if seen > 2*PacksPerInventoryPage || seen > 1 && rows.Overdue() {
			return schema.TextKey(ByTable, cursor.Key()[1:])
		}
		row := &pb.Pack{}
		cursor.Read(row)
		visit(row.Pack)
	}
	return nil
}

// pageByLayouts merges the layouts' packs. Repair moves packs between layouts, so a check that took one layout after
// another could miss some. A pack's lane and ID never change.
func pageByLayouts(rows *tables.Reader, from []byte, limit int, asked func(*blockpb.Shard) bool, visit func(*blockpb.Pack)) (next []byte) {
	var first [][]byte
	for l := range layouts(rows, nil) {
		if !l.names(asked) {
			continue
		}
		for key := range l.members(rows, slices.Concat(l.prefix[1:], from)) {
			place := key[len(l.prefix)-1:]
			at, _ := slices.BinarySearchFunc(first, place, bytes.Compare)
			if at > limit {
				break
			}
			first = slices.Insert(first[:min(len(first), limit)], at, bytes.Clone(place))
		}
	}
	if len(first) > limit {
		first, next = first[:limit], schema.TextKey(byLayouts, first[limit])
	}
	for i, place := range first {
		if i > 0 && rows.Overdue() {
			return schema.TextKey(byLayouts, place)
		}
		visit(ReadPack(rows, packOfKey(place)).Pack)
	}
	return next
}

// AllPacks returns a page of the packs that have living blocks.
func AllPacks(rows *tables.Reader, from *blockpb.PackId) *pb.References {
	page, packs := &pb.References{}, rows.Scan(schema.PackKey(from), tables.After(schema.TableKey(schema.Packs)))
	defer packs.Close()
	for ; packs.Valid(); packs.Next() {
		page.More = len(page.Packs) == MaxPagePacks || rows.Work() > schema.MaxPageWork
		if page.More {
			page.FromPack = packOfKey(packs.Key())
			break
		}
		row := &pb.Pack{}
		packs.Read(row)
		if row.Pack != nil {
			page.Packs, page.Paths = append(page.Packs, row.Pack), append(page.Paths, "")
		}
	}
	return page
}

// CountPages returns about how many pages AllPacks has.
func CountPages(rows *tables.Reader, h *pb.Header) uint64 {
	packs := h.VacantPacks * MaxPagePacks / schema.MaxPageWork // They only take work.
	for l := range layouts(rows, nil) {
		packs += l.Packs
	}
	return packs/MaxPagePacks + 1
}

// MaxPagePacks keeps a page of references to about a megabyte, and to one question for each store.
const MaxPagePacks = 1024
