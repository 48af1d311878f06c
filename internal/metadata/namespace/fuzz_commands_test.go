package namespace

import (
	"fmt"

	"github.com/tidewater-imaging/varve/internal/base/block"
	"github.com/tidewater-imaging/varve/internal/base/fuzztest"
	"github.com/tidewater-imaging/varve/internal/metadata/namespace/blocks"
	"github.com/tidewater-imaging/varve/internal/metadata/namespace/schema"
	"github.com/tidewater-imaging/varve/proto/blockpb"
	pb "github.com/tidewater-imaging/varve/proto/namespacepb"
	"github.com/tidewater-imaging/varve/proto/varvepb"
)

// The kinds of command in a script. Those before doHold go to a transaction if their second choice is not a multiple of 3.
const (
	doPut = iota
	doPutStripe
	doPutMany
	doDelete
	doCopy
	doMoveFolder
	doDeleteFolder
	doRestore
	doHold
	doBegin
	doCommit
	doAbort
	doRenew
	doSnapshot
	doDeleteSnapshot
	doConfigure
	doSettle
	doReserve
	doEndLease
	doTell
	doSwap
	doRepair
	doReport
	doMended
	doChecked
	doSeal
	doWait
	doAdvance
)

// stories are scripts that between them use every command, and stop in the middle of every kind of large work.
func stories() [][]byte {
	return [][]byte{
		{
			doPut, 0, 0, doPutStripe, 1, 0, doSnapshot, 0, 0, doPut, 4, 0, doCopy, 1, 0, doDelete, 0, 0, doWait, 1, 0, doRestore, 1, 0,
			doBegin, 0, 0, doPut, 2, 1, doHold, 3, 1, doDelete, 1, 1, doRenew, 0, 1, doReport, 0, 0, doTell, 1, 1,
		},
		{doPutMany, 0, 0, doSnapshot, 0, 0, doBegin, 0, 0, doPutMany, 1, 1, doPutMany, 2, 1, doCommit, 0, 1, doAdvance, 0, 0, doPut, 3, 0},
		{
			doPutMany, 0, 0, doPutMany, 1, 0, doBegin, 1, 0, doMoveFolder, 0, 1, doAdvance, 0, 0, doAdvance, 0, 0, doCommit, 0, 1,
			doAdvance, 0, 0, doAdvance, 0, 0, doAdvance, 0, 0, doAdvance, 0, 0, doAdvance, 0, 0, doAdvance, 0, 0,
		},
		{
			doPut, 0, 0, doPutStripe, 1, 0, doReport, 0, 0, doRepair, 0, 0, doSwap, 0, 0, doTell, 0, 2, doTell, 1, 3, doChecked, 1, 0,
			doMended, 0, 0, doEndLease, 0, 0, doReserve, 0, 0, doSwap, 1, 0, doWait, 2, 0, doSettle, 0, 0,
		},
		{
			doPutMany, 0, 0, doSnapshot, 0, 0, doBegin, 0, 0, doPut, 0, 1, doDeleteFolder, 0, 1, doPutMany, 4, 0, doConfigure, 0, 0, doPut, 0, 0,
			doWait, 3, 0, doAbort, 0, 1, doDeleteSnapshot, 0, 0, doAdvance, 0, 0, doWait, 3, 0,
		},
		{ // A key is replayed, and a staged commit meets a conflict.
			doPutMany, 0, 129, doPutMany, 0, 129, doBegin, 0, 0, doPutMany, 1, 1, doPutMany, 2, 1, doDeleteFolder, 0, 1, doAdvance, 0, 0,
			doAdvance, 0, 0, doAdvance, 0, 0, doPutMany, 3, 0, doCommit, 0, 1, doAdvance, 0, 0, doAdvance, 0, 0,
		},
		{doPut, 0, 0, doSeal, 0, 0, doPut, 1, 0},
	}
}

// packs returns those that the rows have, with their contents.
func (w *twins) packs() (packs []*blockpb.Pack) {
	cursor := w.rows().ScanPrefix(schema.TableKey(schema.Packs))
	defer cursor.Close()
	for ; cursor.Valid(); cursor.Next() {
		row := &pb.Pack{}
		if cursor.Read(row); row.Pack == nil {
			continue
		}
		row.Pack.Blocks = blocks.ReadContents(w.rows(), row).Blocks
		packs = append(packs, row.Pack)
	}
	return packs
}

func (w *twins) somePack(choice int) *blockpb.Pack {
	packs := w.packs()
	if len(packs) == 0 {
		return w.maker.pack(put("", "unknown").Blocks, three()...)
	}
	return packs[choice%len(packs)]
}

func (w *twins) someBlocks() []*blockpb.Block { return w.somePack(0).Blocks }

func shardNames(pack *blockpb.Pack) (names []byte) {
	for _, shard := range pack.GetShards() {
		names = block.NameOf(fuzzGroup, pack, shard).Append(names)
	}
	return names
}

// command makes a sound command of a kind, for the state as it is, from two choices.
func (w *twins) command(kind int, s *fuzztest.Script) *pb.Command {
	x, y, transaction := int(s.Byte()), int(s.Byte()), ""
	if y%3 > 0 && len(w.transactions) > 0 {
		transaction = w.transactions[(y%3-1)%len(w.transactions)]
	}
	if kind <= doHold {
		command := w.write(kind, x)
		if command.GetCommit().Transaction = transaction; transaction == "" && y >= 128 {
			command.GetCommit().Options = &varvepb.CommitOptions{IdempotencyKey: fmt.Sprint(y % 4)}
		}
		return command
	}
	command, name := &pb.Command{Request: w.maker.newID()}, []string{"s", "t"}[x%2]
	switch kind {
	case doBegin:
		command.Op = &pb.Command_Begin{Begin: &pb.Begin{Kind: pb.Transaction_Kind(x % 3), LifeMs: 1000, Salt: 5}}
	case doCommit:
		options := &varvepb.CommitOptions{IdempotencyKey: fmt.Sprint(x % 4)}
		command.Op = &pb.Command_CommitTransaction{CommitTransaction: &pb.CommitTransaction{Transaction: transaction, Options: options}}
	case doAbort:
		return &pb.Command{Op: &pb.Command_Abort{Abort: &pb.Abort{Transaction: transaction}}}
	case doRenew:
		return &pb.Command{Op: &pb.Command_Renew{Renew: &pb.Renew{Transaction: transaction}}}
	case doSnapshot:
		command.Op = &pb.Command_CreateSnapshot{CreateSnapshot: &pb.CreateSnapshot{Name: name}}
	case doDeleteSnapshot:
		command.Op = &pb.Command_DeleteSnapshot{DeleteSnapshot: &pb.DeleteSnapshot{Name: name}}
	case doConfigure:
		command.Op = &pb.Command_Configure{Configure: &varvepb.Settings{KeepVersions: new(uint64(1 + x%3)), KeepKeysForMs: new(uint64(y))}}
	case doSettle:
		command.Op = &pb.Command_Settle{Settle: &pb.Settle{}}
	default:
		return w.upkeep(kind, x, y)
	}
	return command
}

func (w *twins) write(kind, x int) *pb.Command {
	paths := []string{"a", "b", "a/b", "d/0"}
	path, content, nodes := paths[x%4], fmt.Sprint("content ", x%6), three()
	changes := []*pb.Change{put(path, content)}
	switch kind {
	case doPutStripe:
		changes[0], nodes = put(path, content, "more"), nine()
	case doPutMany:
		changes = nil
		for i := range 8 {
			changes = append(changes, put(fmt.Sprint("d/", x%4*8+i), fmt.Sprint(content, i%5)))
		}
	case doDelete:
		changes[0] = del(path)
	case doCopy:
		changes[0] = cp(path, paths[(x+1)%4], x%8 >= 4)
	case doMoveFolder:
		changes[0] = cp("d/", "a/", x%2 == 0)
	case doDeleteFolder:
		changes[0] = del("d/")
	case doRestore:
		changes[0] = &pb.Change{Change: &varvepb.Change{Op: &varvepb.Change_Restore{Restore: &varvepb.Restore{FromRef: []string{"v1", "s"}[x%2]}}}}
	}
	changes[0].Change.Recursive = kind >= doMoveFolder && kind <= doRestore
	if x >= 248 && len(changes[0].Blocks) > 0 {
		changes[0].Blocks[0].Size++ // Edits would have to agree in three places to tell this lie.
	}
	command := w.maker.request(nodes, changes...)
	if kind == doHold {
		command.GetCommit().Changes = nil
	}
	return command.CloneVT() // so that no block is both a change's and a pack's
}

func (w *twins) upkeep(kind, x, y int) *pb.Command {
	h, pack := w.machines[0].header, (*blockpb.Pack)(nil)
	if kind >= doSwap && kind <= doReport {
		pack = w.somePack(x)
	}
	store := w.machines[0].stores.ByNode[uint32(1+x%12)].CloneVT()
	switch kind {
	case doReserve:
		return &pb.Command{Op: &pb.Command_Reserve{Reserve: &pb.Reserve{Lease: w.maker.lease * uint64(x%2), LifeMs: 1000, NeedBytes: 1 << 20}}}
	case doEndLease:
		return &pb.Command{Op: &pb.Command_EndLease{EndLease: &pb.EndLease{Lease: w.maker.lease + uint64(x)}}}
	case doTell:
		store.Epoch, store.Down, store.Crashes = w.maker.index, y%4 == 1, store.Crashes+uint64(y%4/3)
		if y%4 == 2 {
			store.Incarnation++
		}
		return &pb.Command{Op: &pb.Command_TellStores{TellStores: &pb.TellStores{Since: h.NodesEpoch, Epoch: store.Epoch, Stores: []*pb.Store{store}}}}
	case doSwap:
		swap := &pb.Swap{Packs: []*blockpb.Pack{w.maker.pack(pack.Blocks, 4, 5, 6, 7, 8, 9, 10, 11, 12)}}
		for range pack.Blocks {
			swap.From = append(swap.From, pack.Id.CloneVT())
		}
		return &pb.Command{Op: &pb.Command_Swap{Swap: swap}}
	case doRepair:
		shard := &blockpb.Shard{Node: uint32(12 - y%12), Incarnation: 1, Replacement: w.maker.pack(nil).Id}
		replacement := &pb.Replacement{Pack: pack.Id, Old: pack.Shards[:1], New: []*blockpb.Shard{shard}}
		return &pb.Command{Op: &pb.Command_Repair{Repair: &pb.Repair{Replacements: []*pb.Replacement{replacement}}}}
	case doReport:
		return &pb.Command{Op: &pb.Command_Report{Report: &pb.Report{Names: shardNames(pack)[:(1+y%len(pack.Shards))*block.ShardNameBytes]}}}
	case doMended:
		return &pb.Command{Op: &pb.Command_Mended{Mended: &pb.Mended{TroubleIndex: h.MendedIndex}}}
	case doChecked:
		inventory := &pb.Inventory{Node: store.Node, Incarnation: store.Incarnation, CrashIndex: store.CrashIndex, Final: true}
		return &pb.Command{Op: &pb.Command_Checked{Checked: &pb.Checked{Stores: []*pb.Inventory{inventory}}}}
	case doSeal:
		if x%8 == 0 { // Nothing happens after it.
			return &pb.Command{Op: &pb.Command_Seal{Seal: &pb.Seal{}}}
		}
	case doWait:
		w.maker.nowMs += []uint64{1, 2000, 300_000, 100_000_000}[x%4]
	}
	return &pb.Command{Op: &pb.Command_Advance{Advance: &pb.Advance{}}}
}

func queries(pack *blockpb.Pack, blocks []*blockpb.Block) []*pb.Query {
	return []*pb.Query{
		{Op: &pb.Query_Locate{Locate: &pb.Locate{Path: "b", Offset: 1, Length: 100}}},
		{Op: &pb.Query_List{List: &pb.List{Blocks: true}}},
		{Op: &pb.Query_List{List: &pb.List{Prefix: "d/", From: []byte("d/1"), Recursive: true, Limit: 5}}},
		{Op: &pb.Query_Survey{Survey: &pb.Survey{MostBytes: 1000}}},
		{Op: &pb.Query_Survey{Survey: &pb.Survey{MostBytes: 1000, Recodable: &pb.Recodable{BeforeMs: 1 << 40, Runt: pack.GetId()}}}},
		{Op: &pb.Query_Describe{Describe: &pb.Describe{}}},
		{Op: &pb.Query_Log{Log: &pb.Log{Path: "a"}}},
		{Op: &pb.Query_Log{Log: &pb.Log{Limit: 2}}},
		{Op: &pb.Query_Diff{Diff: &pb.Diff{FromRef: "s"}}},
		{Op: &pb.Query_Inspect{Inspect: &pb.Inspect{MostRank: 100, Limit: 10, MostBytes: 1000}}},
		{Op: &pb.Query_ListSnapshots{ListSnapshots: &pb.ListSnapshots{}}},
		{Op: &pb.Query_ListTransactions{ListTransactions: &pb.ListTransactions{}}},
		{Op: &pb.Query_Census{Census: &pb.Census{Stores: []*pb.Store{{Node: 2, Incarnation: 1, Down: true}}, Holder: 1, DoubtCrashed: true}}},
		{Op: &pb.Query_Find{Find: &pb.Find{Blocks: blocks}}},
		{Op: &pb.Query_Judge{Judge: &pb.Judge{Names: shardNames(pack)}}},
		{Op: &pb.Query_TakeInventory{TakeInventory: &pb.TakeInventory{All: true}}},
		{Op: &pb.Query_ListLost{ListLost: &varvepb.ListLostRequest{}}},
		{Op: &pb.Query_LocateMany{LocateMany: &pb.LocateMany{Files: []*pb.Locate{{Path: "b", Length: 100}, {Path: "absent"}}}}},
	}
}
