package namespace

import (
	"bytes"
	"encoding/hex"
	"slices"
	"strings"

	"github.com/tidewater-imaging/varve/internal/metadata/namespace/blocks"
	"github.com/tidewater-imaging/varve/internal/metadata/namespace/schema"
	"github.com/tidewater-imaging/varve/internal/metadata/namespace/tree"
	"github.com/tidewater-imaging/varve/internal/metadata/tables"
	"github.com/tidewater-imaging/varve/proto/blockpb"
	pb "github.com/tidewater-imaging/varve/proto/namespacepb"
	"github.com/tidewater-imaging/varve/proto/varvepb"
)

// listLost goes through the living files, then the dead, and then those of branches. A page may end between any two.
func listLost(rows *tables.Reader, h *pb.Header, from []byte, unmarked []uint32, uneven bool) *varvepb.ListLostResponse {
	page, losses := &varvepb.ListLostResponse{}, blocks.FindLosses(rows, h, unmarked, uneven && len(from) == 0)
	if losses == nil {
		return page
	}
	// A file moves through the first three in this order, so none slips behind the pages.
	order := []byte{schema.Files, schema.Versions, schema.DeadFiles, schema.Intents}
	if len(from) == 0 || !slices.Contains(order, from[0]) {
		from = schema.TableKey(schema.Files)
	}
	cursor := rows.Scan(from, tables.After(from[:1]))
	defer cursor.Close()
	branchOf, listedBlocks := branchNames(rows), 0
	var layers map[uint64]uint64
	if from[0] == schema.Intents {
		rows.Uncounted(func() { layers = tree.FolderLayers(rows) })
	}
	for ; cursor.Valid(); cursor.Next() {
		if len(page.Files) >= tree.DefaultPageFiles || listedBlocks >= MaxFileBlocks || schema.PageIsSpent(rows) && !bytes.Equal(cursor.Key(), from) {
			page.Next = bytes.Clone(cursor.Key())
			return page
		}
		eachFileIn(rows, h, cursor, branchOf, layers, func(file *pb.File, found *varvepb.LostFile) {
			if uneven && isEven(file.GetBlocks(), h.Settings.GetBlockSize()) {
				return
			}
			lost, gone := losses.Of(file)
			if !lost {
				return
			}
			page.Files, found.Size, found.MayReturn = append(page.Files, found), file.Size, !gone
			if uneven {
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
func eachFileIn(rows *tables.Reader, h *pb.Header, row *tables.Cursor, branchOf func(uint64) string, layers map[uint64]uint64, visit func(*pb.File, *varvepb.LostFile)) {
	switch key, file := row.Key(), (&pb.File{}); {
	case key[0] == schema.Files:
		row.Read(file)
		visit(file, &varvepb.LostFile{Path: string(key[1:]), FromVersion: file.Birth})
	case key[0] == schema.DeadFiles:
		row.Read(file)
		visit(file, &varvepb.LostFile{Path: schema.PathOfDead(key), FromVersion: file.Birth, UntilVersion: schema.DeathOf(key)})
	case key[0] == schema.Versions && tree.IsHistory(key):
		tree.UndisposedIn(rows, h, row, func(death uint64, changed *pb.Changed) bool {
			file := &pb.File{}
			rows.Fail(file.UnmarshalVT(changed.File))
			visit(file, &varvepb.LostFile{Path: strings.Clone(changed.Path), FromVersion: file.Birth, UntilVersion: death})
			return true
		})
	case key[0] == schema.Intents && layers[schema.NumberOf(key)] != 0:
		intent := &pb.Intent{}
		row.Read(intent)
		visit(intent.File, &varvepb.LostFile{Path: string(key[schema.NumberedBytes:]), FromVersion: intent.ImportedVersion, UntilVersion: layers[schema.NumberOf(key)] + 1})
	case key[0] == schema.Intents && branchOf(schema.NumberOf(key)) != "":
		intent := &pb.Intent{}
		row.Read(intent)
		if !intent.Implied {
			visit(intent.File, &varvepb.LostFile{Path: string(key[schema.NumberedBytes:]), Branch: branchOf(schema.NumberOf(key))})
		}
	}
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
			last, name = id, ""
			if rows.Get(schema.NumberKey(schema.Leases, id), lease) && lease.Transaction.GetBranch() {
				name = lease.Transaction.Ref
			}
		}
		return name
	}
}
