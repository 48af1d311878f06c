package namespace

import (
	"fmt"
	"slices"

	"github.com/tidewater-imaging/varve/internal/base/block"
	"github.com/tidewater-imaging/varve/internal/metadata/namespace/schema"
	"github.com/tidewater-imaging/varve/internal/metadata/namespace/sets"
	"github.com/tidewater-imaging/varve/internal/metadata/tables"
	"github.com/tidewater-imaging/varve/proto/blockpb"
	pb "github.com/tidewater-imaging/varve/proto/namespacepb"
)

// blockRows holds the rows of the blocks and packs that one entry or query touches, so that each is read and written
// once, and so that a block which loses its last reference and gains another in the same entry stays.
type blockRows struct {
	blocks sets.RowSet[block.Hash, blockRow]
	packs  sets.RowSet[packName, packRow]
	// touched counts the blocks.
	touched int
	vacated []*packRow
	memory  packMemory
	// moves lists the blocks that the entry has taken to other packs.
	moves pb.Moves
	// levelZero has no slices, and its entries' work must not count a look for them.
	levelZero bool

	// These are good until the next call, and save allocations.
	key      []byte
	unloaded []*blockRow
	sources  []source
}

type blockRow struct {
	key [1 + len(block.Hash{})]byte
	// row, once it has been read, is nil for a block that the namespace does not have. It says where the block lies now.
	row           *pb.Block
	read, changed bool
	// overwrites is for its pack's list of blocks.
	overwrites bool
	// released references are taken off at the entry's end, so that their rows can be read together.
	released uint64
	// via, unless nil, is the pack that the stored row names, at viaOffset, and whose slices lead on to a stripe.
	via       *packRow
	viaOffset uint32

	// The row lies in these, which saves two allocations for each block.
	room     pb.Block
	packRoom blockpb.PackId
}

func (entry *blockRow) load(rows *tables.Reader) {
	if entry.read, entry.room.Pack = true, &entry.packRoom; rows.Get(entry.key[:], &entry.room) {
		entry.row = &entry.room
	}
}

// An entry that touches no more than these leaves its memory to the next.
const keptBlocks, keptPacks = 4096, 1024

// reset ends the life of every row, so nothing that outlasts an entry may point into one.
func (known *blockRows) reset() {
	known.blocks.Reset(keptBlocks)
	known.touched = 0
	known.packs.Reset(keptPacks)
	known.memory.reset()
	known.vacated, known.sources = slices.Delete(known.vacated, 0, len(known.vacated)), slices.Delete(known.sources, 0, len(known.sources))
	m := &known.moves
	m.Successors, m.Packs, m.Blocks = m.Successors[:0], m.Packs[:0], m.Blocks[:0]
}

func (known *blockRows) unread(hash []byte) *blockRow {
	entry := known.blocks.Find(block.Hash(hash))
	if entry == nil {
		entry = known.blocks.Add(block.Hash(hash))
		known.touched++
		entry.key[0] = schema.Blocks
		copy(entry.key[1:], hash)
	}
	return entry
}

func (known *blockRows) entry(rows *tables.Reader, hash []byte) *blockRow {
	entry := known.unread(hash)
	if !entry.read {
		entry.load(rows)
		known.follow(rows, entry)
	}
	return entry
}

// follow makes a row that has just been read say where re-coding has taken its block.
func (known *blockRows) follow(rows *tables.Reader, entry *blockRow) {
	if entry.row == nil || known.levelZero {
		return
	}
	named := known.findPack(rows, nameOf(entry.row.Pack))
	if stripe, offset, sliced := followSlices(named.slices, entry.row.Offset); sliced {
		entry.via, entry.viaOffset = named, entry.row.Offset
		entry.row.Pack, entry.row.Offset = stripe.into(&entry.packRoom), offset
	}
}

// readAll reads the rows that have not been read yet, together.
func (known *blockRows) readAll(rows *tables.Reader) {
	unloaded := known.unloaded
	for _, entry := range known.blocks.Rows {
		if !entry.read {
			unloaded = append(unloaded, entry)
		}
	}
	for _, entry := range unloaded {
		rows.Expect(entry.key[:])
	}
	for _, entry := range unloaded {
		entry.load(rows)
	}
	for _, entry := range unloaded {
		if entry.row != nil {
			rows.Expect(known.packKey(nameOf(entry.row.Pack)))
		}
	}
	for _, entry := range unloaded {
		known.follow(rows, entry)
	}
	known.unloaded = slices.Delete(unloaded, 0, len(unloaded))
}

func (known *blockRows) get(rows *tables.Reader, hash []byte) *pb.Block {
	return known.entry(rows, hash).row
}

// named returns the row of a block that something names, and so must have one.
func (known *blockRows) named(rows *tables.Reader, hash []byte) *pb.Block {
	row := known.get(rows, hash)
	if row == nil {
		rows.Fail(fmt.Errorf("block %x is named and has no row", block.Hash(hash)))
		return &pb.Block{}
	}
	return row
}

// liesAt reports whether a block lives at just that place.
func (known *blockRows) liesAt(rows *tables.Reader, hash []byte, pack packName, offset uint32) bool {
	row := known.get(rows, hash)
	return row != nil && nameOf(row.Pack) == pack && row.Offset == offset
}

// newKey begins a key that is good until the next.
func (known *blockRows) newKey(table byte) []byte {
	const usualBytes = 96
	return append(slices.Grow(known.key[:0], usualBytes), table)
}

func (known *blockRows) keep(key []byte) []byte {
	known.key = key
	return key
}

// vacate notes that a block no longer lies where its row says, and returns that pack.
func (known *blockRows) vacate(entry *blockRow) *packRow {
	from := known.unreadPack(nameOf(entry.row.Pack))
	if known.take(from, entry.row.Size, 0); entry.via != nil {
		known.take(entry.via, 0, entry.row.Size)
		entry.via = nil
	}
	return from
}

// saveBlocks ends an entry. A block that nothing names loses its row here, and nowhere else.
func (s step) saveBlocks() {
	s.blocks.readAll(s.Rows)
	for _, entry := range s.blocks.blocks.Rows {
		switch row := entry.row; {
		case row.GetReferences() < entry.released:
			s.Rows.Fail(fmt.Errorf("block %x is released more often than it was named", entry.key[1:]))
		case row == nil || !entry.changed && entry.released == 0:
		case row.References > entry.released:
			if row.References -= entry.released; entry.via != nil {
				row.Pack, row.Offset = entry.via.name.into(&entry.packRoom), entry.viaOffset
			}
			s.Batch.Put(entry.key[:], row)
		default:
			s.Batch.Delete(entry.key[:])
			s.blocks.vacate(entry)
		}
	}
	s.saveEntered()
	s.saveVacated()
}
