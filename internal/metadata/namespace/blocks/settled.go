package blocks

import (
	"bytes"

	"github.com/tidewater-imaging/varve/internal/base/block"
	"github.com/tidewater-imaging/varve/internal/metadata/tables"
	"github.com/tidewater-imaging/varve/proto/blockpb"
	pb "github.com/tidewater-imaging/varve/proto/namespacepb"
)

// A layout is settled if its packs are whole and in need of nothing. Only such packs are moved to even the disks out. The log does not know
// how full disks are, so these queries only list what could move.

func (in *inspector) settled(rows *tables.Reader, l *layout) bool {
	return in.Whole(&l.sample) && in.layoutNeed(rows, l) == nil
}

// listSettledLayouts gives each as a pack of the layout's mean size, with the ID of its first and shards without names.
func (in *inspector) listSettledLayouts(rows *tables.Reader, q *pb.Inspect, found *pb.Inspection) {
	seen := 0
	for l := range layouts(rows, q.From) {
		var first []byte
		for key := range l.members(rows, nil) {
			first = bytes.Clone(key)
			break
		}
		if seen > 0 && (seen >= min(int(q.Limit), MaxReplacements) || rows.Overdue()) {
			found.Next = first
			return
		}
		seen++
		if first != nil && in.settled(rows, l) {
			sample := &blockpb.Pack{Id: packOfKey(first), Scheme: l.sample.Scheme, Shards: l.sample.Shards}
			sample.Size = uint32(min(l.ShardBytes/max(1, l.Packs)*uint64(sample.Scheme.Data), block.MaxBytes))
			found.Needs = append(found.Needs, &pb.Need{Pack: sample.CloneVT(), Rank: RankBalance, From: first})
		}
	}
}

// listSettledPacks keeps to the layout of the key that it begins at, and finds nothing if that has gone or is no longer settled.
func (in *inspector) listSettledPacks(rows *tables.Reader, q *pb.Inspect, found *pb.Inspection) {
	for l := range layouts(rows, q.From) {
		if bytes.HasPrefix(q.From, l.prefix[1:]) && in.settled(rows, l) {
			listPacksOf(rows, l, q, found)
		}
		return
	}
}

func listPacksOf(rows *tables.Reader, l *layout, q *pb.Inspect, found *pb.Inspection) {
	var packBytes uint64
	blocks := 0
	for key := range l.members(rows, q.From) {
		enough := len(found.Needs) >= min(int(q.Limit), MaxReplacements) || packBytes >= q.MostBytes || blocks >= maxInspectedBlocks || rows.Overdue()
		if enough && len(found.Needs) > 0 {
			found.Next = bytes.Clone(key)
			return
		}
		row := ReadPack(rows, packOfKey(key))
		if rows.Err() != nil {
			return
		}
		row.Pack.Blocks = ReadContents(rows, row).Blocks
		found.Needs = append(found.Needs, &pb.Need{Pack: row.Pack, Rank: RankBalance})
		packBytes, blocks = packBytes+uint64(row.Pack.Size), blocks+len(row.Pack.Blocks)
	}
}
