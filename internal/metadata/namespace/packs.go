package namespace

import (
	"encoding/binary"
	"fmt"
	"slices"

	"github.com/tidewater-imaging/varve/internal/base/block"
	"github.com/tidewater-imaging/varve/internal/metadata/tables"
	"github.com/tidewater-imaging/varve/proto/blockpb"
	pb "github.com/tidewater-imaging/varve/proto/namespacepb"
)

// This is the life of a pack's rows, from the entry that brings it to the one that takes its last block.

type packRow struct {
	name packName
	row  *pb.Pack // nil until it is found
	room packRoom
	// These are taken off its live bytes and its sliced bytes at the entry's end.
	vacatedBytes, unslicedBytes uint32
	// gave is its place among the packs of the entry's moves, plus 1.
	gave uint32
	// examined says that a swap has considered it for slices, or that a page of references has it.
	examined bool
}

func (known *blockRows) packKey(name packName) []byte {
	return known.keep(name.appendTo(known.newKey(tablePacks)))
}

func (known *blockRows) unreadPack(name packName) *packRow {
	entry := known.packs.find(name)
	if entry == nil {
		entry = known.packs.add(name)
		entry.name = name
	}
	return entry
}

// findPack reads a pack's row once, if it has one, and may leave out the shards. Whoever changes a row that has been read here
// must change this copy of it.
func (known *blockRows) findPack(rows *tables.Reader, name packName) *packRow {
	entry := known.unreadPack(name)
	known.loadPack(rows, entry)
	return entry
}

func (known *blockRows) loadPack(rows *tables.Reader, entry *packRow) {
	if entry.row != nil {
		return
	}
	if entry.room.lazy = true; rows.Get(known.packKey(entry.name), &entry.room) {
		entry.row = &entry.room.Pack
	}
}

// pack is findPack, with the shards, for one that must have a row.
func (known *blockRows) pack(rows *tables.Reader, id *blockpb.PackId) *pb.Pack {
	return known.namedPack(rows, nameOf(id))
}

func (known *blockRows) namedPack(rows *tables.Reader, name packName) *pb.Pack {
	entry := known.findPack(rows, name)
	if entry.row == nil {
		rows.Fail(errNoPackRow(name))
		return &pb.Pack{}
	}
	rows.Fail(entry.room.decodeShards())
	return entry.row
}

// readContents returns a pack's blocks, which are good until the next call.
func (known *blockRows) readContents(rows *tables.Reader, row *pb.Pack) *flatContents {
	known.contents.data = known.contents.data[:0]
	rows.Get(known.contentsKey(row), &known.contents)
	return &known.contents
}

func (known *blockRows) contentsKey(row *pb.Pack) []byte {
	return known.keep(appendContentsKey(known.key[:0], row))
}

// take notes that bytes have left a pack, or its slices.
func (known *blockRows) take(from *packRow, liveBytes, slicedBytes uint32) {
	if from.vacatedBytes == 0 && from.unslicedBytes == 0 {
		known.vacated = append(known.vacated, from)
	}
	from.vacatedBytes, from.unslicedBytes = from.vacatedBytes+liveBytes, from.unslicedBytes+slicedBytes
}

// saveVacated ends an entry, by taking off their packs the blocks that have died or moved.
func (s step) saveVacated() {
	for _, entry := range s.blocks.vacated {
		if entry.row == nil {
			s.rows.Expect(s.blocks.packKey(entry.name))
		}
	}
	s.keepPreviousCopies()
	for _, entry := range s.blocks.vacated {
		s.blocks.loadPack(s.rows, entry)
		row := entry.row
		if row == nil || entry.vacatedBytes >= max(1, row.LiveBytes) {
			row = s.blocks.namedPack(s.rows, entry.name)
		}
		s.shrink(row, entry.vacatedBytes)
		s.unslice(row, entry.unslicedBytes)
		s.savePack(entry.name, row)
	}
}

func readContents(rows *tables.Reader, row *pb.Pack) *pb.Contents {
	contents := &pb.Contents{}
	rows.Get(appendContentsKey(nil, row), contents)
	return contents
}

func rawBytes(pack *blockpb.Pack) uint64 {
	return uint64(block.ShardBytes(pack.Scheme, int(pack.Size)) * len(pack.Shards))
}

func (s step) addPack(pack *blockpb.Pack, liveBytes uint32, recodable bool) {
	entry := s.blocks.unreadPack(nameOf(pack.Id))
	row, own := &entry.room.Pack, &entry.room.pack
	own.Id, own.Scheme, own.Size, own.Shards = pack.Id, pack.Scheme, pack.Size, pack.Shards
	if entry.row, row.Pack, row.LiveBytes = row, own, liveBytes; recodable {
		row.RecodableMs = s.header.LoggedMs + 1
		s.header.RecodableBytes += uint64(liveBytes)
		s.header.RecodablePackBytes += uint64(pack.Size)
	}
	s.savePack(entry.name, row)
	contents := &s.blocks.contents.Contents
	contents.Blocks = pack.Blocks
	s.batch.Put(s.blocks.contentsKey(row), contents)
	contents.Blocks = nil
	s.addToLayout(pack)
	s.reclassify(row, notSparse)
	s.header.StoredBytes += uint64(liveBytes)
	s.header.PackBytes += uint64(pack.Size)
	s.header.RawBytes += rawBytes(pack)
	if pack.Scheme.Parity == 0 {
		s.header.UnprotectedPacks++
	}
}

// reclassify moves a pack within the table of sparse packs, if it must.
func (s step) reclassify(row *pb.Pack, before uint64) {
	key := func(class uint64) []byte {
		return s.blocks.keep(nameOf(row.Pack.Id).appendTo(binary.BigEndian.AppendUint64(s.blocks.newKey(tableSparse), class)))
	}
	if after := sparseClass(row); after != before {
		if before != notSparse {
			s.batch.Delete(key(before))
		}
		if after != notSparse {
			s.batch.Put(key(after), &s.blocks.mark)
		}
	}
}

// savePack deletes a row that has nothing left to say.
func (s step) savePack(name packName, row *pb.Pack) {
	if namedShards(row) == nil && row.SlicedBytes == 0 {
		s.batch.Delete(s.blocks.packKey(name))
	} else {
		s.batch.Put(s.blocks.packKey(name), row)
	}
}

// shrink takes the bytes of some blocks out of their pack. One with no block keeps its shards only as a previous copy.
func (s step) shrink(row *pb.Pack, blockBytes uint32) {
	pack, class := row.Pack, sparseClass(row)
	if blockBytes == 0 {
		return
	}
	if pack == nil || blockBytes > row.LiveBytes {
		s.rows.Fail(fmt.Errorf("pack %v loses more than it had", pack.GetId()))
		return
	}
	s.header.StoredBytes -= uint64(blockBytes)
	if row.RecodableMs != 0 {
		s.header.RecodableBytes -= uint64(blockBytes)
	}
	row.LiveBytes -= blockBytes
	if s.reclassify(row, class); row.LiveBytes > 0 {
		return
	}
	s.batch.Delete(s.blocks.contentsKey(row))
	s.removeFromLayout(pack)
	s.header.PackBytes -= uint64(pack.Size)
	s.header.RawBytes -= rawBytes(pack)
	if pack.Scheme.GetParity() == 0 {
		s.header.UnprotectedPacks--
	}
	if slices.ContainsFunc(pack.Shards, faulty) {
		s.header.FaultyPacks--
	}
	if row.RecodableMs != 0 {
		s.header.RecodablePackBytes -= uint64(pack.Size)
	}
	if row.Pack, row.RecodableMs = nil, 0; row.Holds > 0 {
		row.Previous = pack
	} else {
		s.unname(pack.Id, pack.Shards, nil)
	}
}
