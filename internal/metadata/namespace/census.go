package namespace

import (
	"bytes"
	"encoding/hex"
	"maps"
	"slices"
	"strings"

	"github.com/tidewater-imaging/varve/internal/base/block"
	"github.com/tidewater-imaging/varve/internal/metadata/namespace/schema"
	"github.com/tidewater-imaging/varve/internal/metadata/tables"
	"github.com/tidewater-imaging/varve/proto/blockpb"
	pb "github.com/tidewater-imaging/varve/proto/namespacepb"
	"github.com/tidewater-imaging/varve/proto/varvepb"
)

// census goes by the asker's word on nodes. It looks at only one layout of each scheme if the log knows that word of each node that it holds
// shards on, and that it has left no pack in need.
func census(rows *tables.Reader, h *pb.Header, q *pb.Census) *pb.Counted {
	counted := &pb.Counted{NodesEpoch: h.NodesEpoch, Unprotected: h.UnprotectedPacks, Raising: mayBeWeak(h), Settings: h.Settings, Applied: h.Applied}
	if h.PackBytes == 0 {
		return counted
	}
	counted.StoredBytes, counted.PackBytes, counted.RawBytes, counted.RecodableBytes = h.StoredBytes, h.PackBytes, h.RawBytes, h.RecodableBytes
	counted.Schemes, counted.Raising = storedSchemes(rows), counted.Raising || leftWeak(rows, h)
	said, told := newStores(q.GetStores()), loadStores(rows)
	counted.TooFewZones = slices.ContainsFunc(counted.Schemes, func(s *block.Scheme) bool { return block.ZoneLimit(s, told.ByZone) > max(1, int(s.Parity)) })
	if q.GetHolder() != 0 && h.Fallbacks > 0 {
		countHeldFallbacks(rows, counted, q.Holder, &said)
	}
	news := slices.ContainsFunc(q.GetStores(), func(store *pb.Store) bool {
		known := told.byNode[store.Node]
		return known.GetLayouts() > 0 && (store.Incarnation > known.Incarnation || store.Down && !known.Down)
	})
	unchecked := func(store *pb.Store) bool {
		return q.GetDoubtCrashed() && store.GetLayouts() > 0 && (store.CrashIndex != 0 || said.byNode[store.Node].GetCrashes() > store.Crashes)
	}
	doubts := slices.ContainsFunc(slices.Collect(maps.Values(told.byNode)), unchecked)
	if !news && !doubts && told.byNode[q.GetHolder()].GetLayouts() == 0 && h.MendedIndex == h.TroubleIndex && h.FaultyPacks == 0 {
		return counted
	}
	doubted := func(shard *blockpb.Shard) bool { return said.missing(shard) || unchecked(told.byNode[shard.Node]) }
	in := newInspector(told, h)
	for l := range layouts(rows, nil) {
		missing := countShards(&l.sample, said.missing)
		lost := missing > l.sample.GetScheme().GetParity()
		if missing > 0 {
			countMissing(counted, l, missing)
		} else if _, crowd := in.crowd(&l.sample); crowd > in.zoneLimit(l.sample.Scheme) {
			counted.Crowded += l.Packs
		}
		if doubts && !lost && beyondParity(&l.sample, doubted) {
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

// listLost goes through the living files, then the dead, and then those of branches. A page may end between any two.
func listLost(rows *tables.Reader, h *pb.Header, from []byte, unmarked []uint32, uneven bool) *varvepb.ListLostResponse {
	page, stores, known := &varvepb.ListLostResponse{}, loadStores(rows), blockRows{}
	news := false
	for _, node := range unmarked {
		if store := stores.byNode[node]; store.GetLayouts() > 0 {
			store.Down, news = true, true
		}
	}
	if !news && h.MendedIndex == h.TroubleIndex && h.FaultyPacks == 0 {
		return page
	}
	stores.count()
	if uneven && len(from) == 0 && !anyLost(rows, &stores) {
		return page
	}
	// A file moves through the first three in this order, so none slips behind the pages.
	order := []byte{schema.Files, schema.Versions, schema.DeadFiles, schema.Intents}
	if len(from) == 0 || !slices.Contains(order, from[0]) {
		from = schema.TableKey(schema.Files)
	}
	fallenBack := map[string]bool{}
	for _, place := range fallbackPlaces(rows, func([]byte) bool { return true }) {
		if !beyondParity(place.Pack, stores.lost) {
			fallenBack[string(place.Block.Sha256)] = true
		}
	}
	cursor := rows.Scan(from, tables.After(from[:1]))
	defer cursor.Close()
	branchOf, listedBlocks := branchNames(rows), 0
	for ; cursor.Valid(); cursor.Next() {
		if len(page.Files) >= defaultPageFiles || listedBlocks >= MaxFileBlocks || schema.PageIsSpent(rows) && !bytes.Equal(cursor.Key(), from) {
			page.Next = bytes.Clone(cursor.Key())
			return page
		}
		eachFileIn(rows, h, cursor, branchOf, func(file *pb.File, found *varvepb.LostFile) {
			if uneven && isEven(file.GetBlocks(), h.Settings.GetBlockSize()) {
				return
			}
			lost, gone := false, false
			for _, b := range file.GetBlocks() {
				pack := readPack(rows, known.named(rows, b.Sha256).Pack).Pack
				lost, gone = lost || beyondParity(pack, stores.missing), gone || beyondParity(pack, stores.lost) && !fallenBack[string(b.Sha256)]
			}
			if !lost {
				return
			}
			if page.Files, found.Size, found.MayReturn = append(page.Files, found), file.Size, !gone; uneven {
				found.Blocks, listedBlocks = publicBlocks(file), listedBlocks+len(file.Blocks)
			}
		})
	}
	if next := slices.Index(order, from[0]) + 1; next < len(order) {
		page.Next = schema.TableKey(order[next])
	}
	return page
}

// eachFileIn visits the files of a row, and says where each is to be found.
func eachFileIn(rows *tables.Reader, h *pb.Header, row *tables.Cursor, branchOf func(uint64) string, visit func(*pb.File, *varvepb.LostFile)) {
	switch key, file := row.Key(), (&pb.File{}); {
	case key[0] == schema.Files:
		row.Read(file)
		visit(file, &varvepb.LostFile{Path: string(key[1:]), FromVersion: file.Birth})
	case key[0] == schema.DeadFiles:
		row.Read(file)
		visit(file, &varvepb.LostFile{Path: schema.PathOfDead(key), FromVersion: file.Birth, UntilVersion: schema.DeathOf(key)})
	case key[0] == schema.Versions && isHistory(key):
		r := &changeReader{rows: rows, from: firstUndisposed(h), upTo: schema.Never}
		r.yieldHistory(bytes.Clone(row.Value()), schema.NumberOf(key), func(death uint64, changed *pb.Changed) bool {
			file := &pb.File{}
			rows.Fail(file.UnmarshalVT(changed.File))
			visit(file, &varvepb.LostFile{Path: strings.Clone(changed.Path), FromVersion: file.Birth, UntilVersion: death})
			return true
		})
	case key[0] == schema.Intents && branchOf(schema.NumberOf(key)) != "":
		intent := &pb.Intent{}
		if row.Read(intent); !intent.Implied {
			visit(intent.File, &varvepb.LostFile{Path: string(key[schema.NumberedBytes:]), Branch: branchOf(schema.NumberOf(key))})
		}
	}
}

// anyLost spares an upload the way through all files, while packs are only degraded.
func anyLost(rows *tables.Reader, stores *stores) bool {
	for l := range layouts(rows, nil) {
		if beyondParity(&l.sample, stores.missing) {
			return true
		}
	}
	return false
}

// isEven reports whether the blocks are those that an upload of the whole file would have.
func isEven(blocks []*blockpb.Block, blockBytes uint32) bool {
	return !slices.ContainsFunc(blocks[:max(0, len(blocks)-1)], func(b *blockpb.Block) bool { return b.Size != blockBytes })
}

func publicBlocks(file *pb.File) (blocks []*varvepb.Block) {
	for _, b := range file.Blocks {
		blocks = append(blocks, &varvepb.Block{Sha256: hex.EncodeToString(b.Sha256), Size: uint64(b.Size)})
	}
	return blocks
}

// branchNames gives "" for a lease that has ended, or is a transaction's, whose files no mere reader may know of.
func branchNames(rows *tables.Reader) func(lease uint64) string {
	var last uint64
	var name string
	return func(id uint64) string {
		if id != last {
			lease := &pb.Lease{}
			if last, name = id, ""; rows.Get(schema.NumberKey(schema.Leases, id), lease) && lease.Transaction.GetBranch() {
				name = lease.Transaction.Ref
			}
		}
		return name
	}
}
