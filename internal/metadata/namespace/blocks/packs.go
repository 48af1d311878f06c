package blocks

import (
	"encoding/binary"
	"fmt"
	"slices"

	"github.com/tidewater-imaging/varve/internal/base/block"
	"github.com/tidewater-imaging/varve/internal/metadata/level"
	"github.com/tidewater-imaging/varve/internal/metadata/namespace/schema"
	"github.com/tidewater-imaging/varve/internal/metadata/tables"
	"github.com/tidewater-imaging/varve/proto/blockpb"
	pb "github.com/tidewater-imaging/varve/proto/namespacepb"
)

// This is the life of a pack's rows, from the entry that brings it to the one that takes its last block.

// packRow is one that an entry or a query has touched.
type packRow struct {
	flatPack
	// Pack is set by Cache.pack, if some block lies in it.
	Pack *blockpb.Pack
	// These are taken off its live bytes and its sliced bytes at the entry's end.
	vacatedBytes, unslicedBytes uint32
	// gave is its place among the packs of the entry's moves, plus 1.
	gave uint32
	// lastSource is the place of the last of a swap's blocks that was read in it, plus 1.
	lastSource uint32
	found      bool
	// peekedWork is what it took to read the row, if that has yet to be counted.
	peekedWork int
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
	packed   []byte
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

func (known *Cache) packKey(name PackName) []byte {
	return known.keep(name.appendTo(known.newKey(schema.Packs)))
}

func (known *Cache) unreadPack(name PackName) *packRow {
	entry := known.packs.Find(name)
	if entry == nil {
		entry = known.packs.Add(name)
		entry.name = name
	}
	return entry
}

// findPack reads a pack's row once, if it has one. Whoever changes a row that has been read here must change this copy of it.
func (known *Cache) findPack(rows *tables.Reader, name PackName) *packRow {
	entry := known.unreadPack(name)
	known.loadPack(rows, entry)
	return entry
}

func (known *Cache) loadPack(rows *tables.Reader, entry *packRow) {
	if entry.found {
		rows.Charge(entry.peekedWork)
		entry.peekedWork = 0
		return
	}
	if row, found := rows.Value(known.packKey(entry.name)); found {
		entry.found = true
		entry.parse(rows, entry.name, append(known.memory.room(len(row)), row...))
	}
}

// peekAtPack is findPack, but counts as work only once the row is asked for in earnest. Before level 3 no stripe had slices, and
// nobody looked for them. So entries and pages still end where they did.
func (known *Cache) peekAtPack(rows *tables.Reader, name PackName) *packRow {
	entry := known.unreadPack(name)
	if !entry.found {
		rows.Uncounted(func() {
			before := rows.Work()
			known.loadPack(rows, entry)
			if entry.found {
				entry.peekedWork = rows.Work() - before
			}
		})
	}
	return entry
}

// namedPack is findPack for one that must have a row.
func (known *Cache) namedPack(rows *tables.Reader, name PackName) *packRow {
	entry := known.findPack(rows, name)
	if !entry.found {
		rows.Fail(errNoPackRow(name))
	}
	return entry
}

// pack is namedPack, with its Pack.
func (known *Cache) pack(rows *tables.Reader, id *blockpb.PackId) *packRow {
	entry := known.namedPack(rows, NameOf(id))
	known.decodePack(rows, entry)
	return entry
}

func (known *Cache) decodePack(rows *tables.Reader, entry *packRow) *blockpb.Pack {
	if entry.Pack == nil && entry.living() {
		entry.Pack = known.memory.messages.decode(rows, &entry.flatPack)
	}
	return entry.Pack
}

// shardsOf is good until the next call.
func (known *Cache) shardsOf(rows *tables.Reader, row *packRow) []flatShard {
	known.memory.shards = row.appendShards(rows, known.memory.shards[:0])
	return known.memory.shards
}

func (known *Cache) contentsKey(row *packRow) []byte {
	return known.keep(appendContentsKey(known.key[:0], row.name, row.recodableMs))
}

// readContents returns a pack's blocks, encoded, which are good until the next call.
func (known *Cache) readContents(rows *tables.Reader, row *packRow) []byte {
	contents, _ := rows.Value(known.contentsKey(row))
	known.memory.value = append(known.memory.value[:0], contents...)
	return known.memory.value
}

// ReadContents returns the blocks that a pack was written with.
func ReadContents(rows *tables.Reader, row *pb.Pack) *pb.Contents {
	contents := &pb.Contents{}
	rows.Get(appendContentsKey(nil, NameOf(row.Pack.GetId()), row.RecodableMs), contents)
	rows.Fail(schema.Unpack(contents, schema.NewBlock))
	return contents
}

// take notes that bytes have left a pack, or its slices.
func (known *Cache) take(from *packRow, liveBytes, slicedBytes uint32) {
	if from.vacatedBytes == 0 && from.unslicedBytes == 0 {
		known.vacated = append(known.vacated, from)
	}
	from.vacatedBytes, from.unslicedBytes = from.vacatedBytes+liveBytes, from.unslicedBytes+slicedBytes
}

// saveVacated ends an entry, by taking off their packs the blocks that have died or moved.
func (s *Step) saveVacated() {
	for _, row := range s.known.vacated {
		if !row.found {
			s.Rows.Expect(s.known.packKey(row.name))
		}
	}
	s.keepPreviousCopies()
	for _, row := range s.known.vacated {
		s.known.loadPack(s.Rows, row)
		if !row.found {
			s.Rows.Fail(errNoPackRow(row.name))
		}
		s.shrink(row, row.vacatedBytes)
		s.unslice(row, row.unslicedBytes)
		s.savePack(row)
	}
}

func (s *Step) addPack(pack *blockpb.Pack, liveBytes uint32, recodable bool) {
	row, m := s.known.unreadPack(NameOf(pack.Id)), &s.known.memory
	row.found, row.size, row.liveBytes, row.data, row.parity = true, pack.Size, liveBytes, pack.Scheme.Data, pack.Scheme.Parity
	row.encoded = m.encode(s.Rows, pack)
	if recodable {
		row.recodableMs = s.Header.LoggedMs + 1
		s.Header.RecodableBytes += uint64(liveBytes)
		s.Header.RecodablePackBytes += uint64(pack.Size)
	}
	s.savePack(row)
	if s.known.levelZero {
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

// NoteOverwrite takes a file that has just been given its references.
func (s *Step) NoteOverwrite(file *pb.File) {
	for _, b := range file.GetBlocks() {
		s.known.unread(b.Sha256).overwrites = true
	}
}

// saveEntered comes after an entry's commits, which tell what its blocks are for.
func (s *Step) saveEntered() {
	for _, pack := range s.known.memory.entered {
		for _, b := range pack.Blocks {
			if entry := s.known.blocks.Find(block.Hash(b.Sha256)); entry != nil && entry.overwrites {
				b.Overwrites = true
			}
		}
		s.saveContents(pack)
	}
}

func (s *Step) saveContents(pack *blockpb.Pack) {
	contents := &s.known.memory.contents
	contents.Blocks = pack.Blocks
	if s.Header.Level >= level.Three {
		packed, fit := schema.AppendPacked(s.known.memory.packed[:0], pack.Blocks)
		s.known.memory.packed = packed
		if fit {
			contents.Blocks, contents.Packed = nil, packed
		}
	}
	s.Batch.Put(s.known.contentsKey(s.known.unreadPack(NameOf(pack.Id))), contents)
	contents.Blocks, contents.Packed = nil, nil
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
func (s *Step) reclassify(row *packRow, before uint64) {
	key := func(class uint64) []byte {
		return s.known.keep(row.name.appendTo(binary.BigEndian.AppendUint64(s.known.newKey(schema.Sparse), class)))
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
func (s *Step) savePack(row *packRow) {
	if m := &s.known.memory; len(row.encoded) == 0 && row.slicedBytes == 0 {
		s.Batch.Delete(s.known.packKey(row.name))
		s.Header.VacantPacks--
	} else {
		m.value = row.appendTo(m.value[:0])
		s.Batch.PutValue(s.known.packKey(row.name), m.value)
	}
}

// shrink takes the bytes of some blocks out of their pack. One with no block keeps its shards only as a previous copy.
func (s *Step) shrink(row *packRow, blockBytes uint32) {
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
	s.reclassify(row, class)
	if row.liveBytes == 0 {
		s.removePack(row)
	}
}

// removePack undoes addPack.
func (s *Step) removePack(row *packRow) {
	shards := s.known.shardsOf(s.Rows, row)
	s.Batch.Delete(s.known.contentsKey(row))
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
	row.Pack, row.recodableMs, row.previous = nil, 0, true
	if row.holds == 0 {
		row.encoded = nil
		s.unname(shards, nil)
	}
}
