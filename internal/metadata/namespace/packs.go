package namespace

import (
	"encoding/binary"
	"fmt"
	"slices"

	"github.com/tidewater-imaging/varve/internal/base/block"
	"github.com/tidewater-imaging/varve/internal/metadata/namespace/schema"
	"github.com/tidewater-imaging/varve/internal/metadata/tables"
	"github.com/tidewater-imaging/varve/proto/blockpb"
	pb "github.com/tidewater-imaging/varve/proto/namespacepb"
)

// This is the life of a pack's rows, from the entry that brings it to the one that takes its last block.

// packRow is one that an entry or a query has touched.
type packRow struct {
	flatPack
	// Pack is set by blockRows.pack, if some block lies in it.
	Pack *blockpb.Pack
	// These are taken off its live bytes and its sliced bytes at the entry's end.
	vacatedBytes, unslicedBytes uint32
	// gave is its place among the packs of the entry's moves, plus 1.
	gave uint32
	// lastSource is the place of the last of a swap's blocks that was read in it, plus 1.
	lastSource uint32
	found      bool
	// examined says that a swap has considered it for slices, or that a page of references has it.
	examined bool
}

// packMemory is what those rows point into.
type packMemory struct {
	bytes    []byte
	messages packMessages
	// entered are the packs whose lists of blocks are yet to be written.
	entered []*blockpb.Pack
	// These are good until the next call.
	value    []byte
	shards   []flatShard
	listed   []listedBlock
	run      []*source
	layout   pb.Layout
	pack     blockpb.Pack
	contents pb.Contents
	moves    pb.Moves
}

func (m *packMemory) reset() {
	m.bytes, m.entered = m.bytes[:0], slices.Delete(m.entered, 0, len(m.entered))
	m.messages.reset()
}

// room returns so much capacity.
func (m *packMemory) room(size int) []byte {
	const leastBytes, mostBytes = 512, 256 << 10
	if cap(m.bytes)-len(m.bytes) < size {
		m.bytes = make([]byte, 0, max(size, leastBytes, min(2*cap(m.bytes), mostBytes)))
	}
	used := len(m.bytes)
	m.bytes = m.bytes[:used+size]
	return m.bytes[used : used : used+size]
}

func (known *blockRows) packKey(name packName) []byte {
	return known.keep(name.appendTo(known.newKey(schema.Packs)))
}

func (known *blockRows) unreadPack(name packName) *packRow {
	entry := known.packs.Find(name)
	if entry == nil {
		entry = known.packs.Add(name)
		entry.name = name
	}
	return entry
}

// findPack reads a pack's row once, if it has one. Whoever changes a row that has been read here must change this copy of it.
func (known *blockRows) findPack(rows *tables.Reader, name packName) *packRow {
	entry := known.unreadPack(name)
	known.loadPack(rows, entry)
	return entry
}

func (known *blockRows) loadPack(rows *tables.Reader, entry *packRow) {
	if entry.found {
		return
	}
	if row, found := rows.Value(known.packKey(entry.name)); found {
		entry.found = true
		entry.parse(rows, entry.name, append(known.memory.room(len(row)), row...))
	}
}

// namedPack is findPack for one that must have a row.
func (known *blockRows) namedPack(rows *tables.Reader, name packName) *packRow {
	entry := known.findPack(rows, name)
	if !entry.found {
		rows.Fail(errNoPackRow(name))
	}
	return entry
}

// pack is namedPack, with its Pack.
func (known *blockRows) pack(rows *tables.Reader, id *blockpb.PackId) *packRow {
	entry := known.namedPack(rows, nameOf(id))
	known.decodePack(rows, entry)
	return entry
}

func (known *blockRows) decodePack(rows *tables.Reader, entry *packRow) *blockpb.Pack {
	if entry.Pack == nil && entry.living() {
		entry.Pack = known.memory.messages.decode(rows, &entry.flatPack)
	}
	return entry.Pack
}

// shardsOf is good until the next call.
func (known *blockRows) shardsOf(rows *tables.Reader, row *packRow) []flatShard {
	known.memory.shards = row.appendShards(rows, known.memory.shards[:0])
	return known.memory.shards
}

func (known *blockRows) contentsKey(row *packRow) []byte {
	return known.keep(appendContentsKey(known.key[:0], row.name, row.recodableMs))
}

// readContents returns a pack's blocks, encoded, which are good until the next call.
func (known *blockRows) readContents(rows *tables.Reader, row *packRow) []byte {
	contents, _ := rows.Value(known.contentsKey(row))
	known.memory.value = append(known.memory.value[:0], contents...)
	return known.memory.value
}

func readContents(rows *tables.Reader, row *pb.Pack) *pb.Contents {
	contents := &pb.Contents{}
	rows.Get(appendContentsKey(nil, nameOf(row.Pack.GetId()), row.RecodableMs), contents)
	return contents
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
	for _, row := range s.blocks.vacated {
		if !row.found {
			s.Rows.Expect(s.blocks.packKey(row.name))
		}
	}
	s.keepPreviousCopies()
	for _, row := range s.blocks.vacated {
		if s.blocks.loadPack(s.Rows, row); !row.found {
			s.Rows.Fail(errNoPackRow(row.name))
		}
		s.shrink(row, row.vacatedBytes)
		s.unslice(row, row.unslicedBytes)
		s.savePack(row)
	}
}

func (s step) addPack(pack *blockpb.Pack, liveBytes uint32, recodable bool) {
	row, m := s.blocks.unreadPack(nameOf(pack.Id)), &s.blocks.memory
	row.found, row.size, row.liveBytes, row.data, row.parity = true, pack.Size, liveBytes, pack.Scheme.Data, pack.Scheme.Parity
	if row.encoded = m.encode(s.Rows, pack); recodable {
		row.recodableMs = s.Header.LoggedMs + 1
		s.Header.RecodableBytes += uint64(liveBytes)
		s.Header.RecodablePackBytes += uint64(pack.Size)
	}
	if s.savePack(row); s.blocks.levelZero {
		s.saveContents(pack)
	} else {
		m.entered = append(m.entered, pack)
	}
	s.addToLayout(pack)
	s.reclassify(row, notSparse)
	s.Header.StoredBytes += uint64(liveBytes)
	s.Header.PackBytes += uint64(pack.Size)
	s.Header.RawBytes += row.shardBytes() * uint64(len(pack.Shards))
	if row.parity == 0 {
		s.Header.UnprotectedPacks++
	}
}

// noteOverwrite takes a file that has just been given its references.
func (s step) noteOverwrite(file *pb.File) {
	for _, b := range file.GetBlocks() {
		s.blocks.unread(b.Sha256).overwrites = true
	}
}

// saveEntered comes after an entry's commits, which tell what its blocks are for.
func (s step) saveEntered() {
	for _, pack := range s.blocks.memory.entered {
		for _, b := range pack.Blocks {
			if entry := s.blocks.blocks.Find(block.Hash(b.Sha256)); entry != nil && entry.overwrites {
				b.Overwrites = true
			}
		}
		s.saveContents(pack)
	}
}

func (s step) saveContents(pack *blockpb.Pack) {
	contents := &s.blocks.memory.contents
	contents.Blocks = pack.Blocks
	s.Batch.Put(s.blocks.contentsKey(s.blocks.unreadPack(nameOf(pack.Id))), contents)
	contents.Blocks = nil
}

// encode leaves out what a row does not keep.
func (m *packMemory) encode(rows *tables.Reader, pack *blockpb.Pack) []byte {
	m.pack.Id, m.pack.Scheme, m.pack.Size, m.pack.Shards = pack.Id, pack.Scheme, pack.Size, pack.Shards
	size := m.pack.SizeVT()
	encoded := m.room(size)[:size]
	_, err := m.pack.MarshalToSizedBufferVT(encoded)
	rows.Fail(err)
	return encoded
}

// reclassify moves a pack within the table of sparse packs, if it must.
func (s step) reclassify(row *packRow, before uint64) {
	key := func(class uint64) []byte {
		return s.blocks.keep(row.name.appendTo(binary.BigEndian.AppendUint64(s.blocks.newKey(schema.Sparse), class)))
	}
	if after := sparseClass(row); after != before {
		if before != notSparse {
			s.Batch.Delete(key(before))
		}
		if after != notSparse {
			s.Batch.PutValue(key(after), nil)
		}
	}
}

// savePack deletes a row that has nothing left to say.
func (s step) savePack(row *packRow) {
	if m := &s.blocks.memory; len(row.encoded) == 0 && row.slicedBytes == 0 {
		s.Batch.Delete(s.blocks.packKey(row.name))
		s.Header.VacantPacks--
	} else {
		m.value = row.appendTo(m.value[:0])
		s.Batch.PutValue(s.blocks.packKey(row.name), m.value)
	}
}

// shrink takes the bytes of some blocks out of their pack. One with no block keeps its shards only as a previous copy.
func (s step) shrink(row *packRow, blockBytes uint32) {
	if blockBytes == 0 {
		return
	}
	if !row.living() || blockBytes > row.liveBytes {
		s.Rows.Fail(fmt.Errorf("pack %v loses more than it had", row.name))
		return
	}
	s.Header.StoredBytes -= uint64(blockBytes)
	if row.recodableMs != 0 {
		s.Header.RecodableBytes -= uint64(blockBytes)
	}
	class := sparseClass(row)
	row.liveBytes -= blockBytes
	if s.reclassify(row, class); row.liveBytes == 0 {
		s.removePack(row)
	}
}

// removePack undoes addPack.
func (s step) removePack(row *packRow) {
	shards := s.blocks.shardsOf(s.Rows, row)
	s.Batch.Delete(s.blocks.contentsKey(row))
	s.leaveLayout(&row.flatPack, shards)
	s.Header.VacantPacks++
	s.Header.PackBytes -= uint64(row.size)
	s.Header.RawBytes -= row.shardBytes() * uint64(len(shards))
	if row.parity == 0 {
		s.Header.UnprotectedPacks--
	}
	if slices.ContainsFunc(shards, func(shard flatShard) bool { return shard.faulty }) {
		s.Header.FaultyPacks--
	}
	if row.recodableMs != 0 {
		s.Header.RecodablePackBytes -= uint64(row.size)
	}
	if row.Pack, row.recodableMs, row.previous = nil, 0, true; row.holds == 0 {
		row.encoded = nil
		s.unname(shards, nil)
	}
}
