package namespace

import (
	"bytes"
	"fmt"
	"slices"

	"github.com/tidewater-imaging/varve/internal/base/block"
	"github.com/tidewater-imaging/varve/internal/metadata/tables"
	"github.com/tidewater-imaging/varve/proto/blockpb"
	pb "github.com/tidewater-imaging/varve/proto/namespacepb"
)

// blockRows holds the rows of the blocks and packs that one entry or query touches, so that each is read and written
// once, and so that a block which loses its last reference and gains another in the same entry stays.
type blockRows struct {
	blocks  map[block.Hash]*blockRow
	touched []*blockRow
	spare   []*blockRow
	packs   map[packName]*packRow
	vacated []*packRow
}

type blockRow struct {
	key [1 + len(block.Hash{})]byte
	// row, once it has been read, is nil for a block that the namespace does not have.
	row           *pb.Block
	read, changed bool
	// released references are taken off at the entry's end, so that their rows can be read in order.
	released uint64

	// The row lies in these, which saves two allocations for each block.
	room     pb.Block
	packRoom blockpb.PackId
}

func (entry *blockRow) load(rows *tables.Reader) {
	if entry.read, entry.room.Pack = true, &entry.packRoom; rows.Get(entry.key[:], &entry.room) {
		entry.row = &entry.room
	}
}

type packName struct{ lease, writer, number uint64 }

func nameOf(id *blockpb.PackId) packName {
	return packName{id.GetLease(), id.GetWriter(), id.GetNumber()}
}

type packRow struct {
	id  *blockpb.PackId
	row *pb.Pack // nil until it is read
	// vacatedBytes are taken off at the entry's end.
	vacatedBytes uint32
	// moved are the places of those among them that another pack has taken over.
	moved []*blockpb.Place
}

// An entry that touches no more than these leaves its memory to the next. Clearing the map of packs costs by its greatest size.
const keptBlocks, keptPacks = 4096, 256

// reset ends the life of every block's row, so nothing that outlasts an entry may point into one.
func (known *blockRows) reset() {
	if len(known.touched) > keptBlocks || len(known.packs) > keptPacks {
		*known = blockRows{}
	}
	for _, entry := range known.touched {
		delete(known.blocks, block.Hash(entry.key[1:]))
		*entry = blockRow{}
	}
	clear(known.packs)
	known.spare = append(known.spare, known.touched...)
	known.touched, known.vacated = known.touched[:0], slices.Delete(known.vacated, 0, len(known.vacated))
}

func (known *blockRows) unread(hash []byte) *blockRow {
	entry := known.blocks[block.Hash(hash)]
	if entry == nil {
		if known.blocks == nil {
			known.blocks = map[block.Hash]*blockRow{}
		}
		if last := len(known.spare) - 1; last >= 0 {
			entry, known.spare = known.spare[last], known.spare[:last]
		} else {
			entry = &blockRow{}
		}
		entry.key[0] = tableBlocks
		copy(entry.key[1:], hash)
		known.blocks[block.Hash(hash)], known.touched = entry, append(known.touched, entry)
	}
	return entry
}

func (known *blockRows) entry(rows *tables.Reader, hash []byte) *blockRow {
	entry := known.unread(hash)
	if !entry.read {
		entry.load(rows)
	}
	return entry
}

// readAll reads the rows that have not been read yet, in the order of their keys.
func (known *blockRows) readAll(rows *tables.Reader) {
	var unread []*blockRow
	for _, entry := range known.touched {
		if !entry.read {
			unread = append(unread, entry)
		}
	}
	slices.SortFunc(unread, func(a, b *blockRow) int { return bytes.Compare(a.key[:], b.key[:]) })
	for _, entry := range unread {
		rows.Expect(entry.key[:])
	}
	for _, entry := range unread {
		entry.load(rows)
	}
}

// expect reads the rows of some packs' blocks together, which costs less than one by one.
func (known *blockRows) expect(rows *tables.Reader, packs []*blockpb.Pack) {
	for _, pack := range packs {
		for _, b := range pack.Blocks {
			known.unread(b.Sha256)
		}
	}
	known.readAll(rows)
}

func (known *blockRows) get(rows *tables.Reader, hash []byte) *pb.Block {
	return known.entry(rows, hash).row
}

// named returns the row of a block that something names, and so must have one.
func (known *blockRows) named(rows *tables.Reader, hash []byte) *pb.Block {
	row := known.get(rows, hash)
	if row == nil {
		rows.Fail(fmt.Errorf("block %x is named and has no row", hash))
		return &pb.Block{}
	}
	return row
}

func (known *blockRows) unreadPack(id *blockpb.PackId) *packRow {
	name := nameOf(id)
	entry := known.packs[name]
	if entry == nil {
		if known.packs == nil {
			known.packs = map[packName]*packRow{}
		}
		entry = &packRow{id: id}
		known.packs[name] = entry
	}
	return entry
}

// pack is readPack, once for each pack. Whoever changes a row that has been read here must change this copy of it.
func (known *blockRows) pack(rows *tables.Reader, id *blockpb.PackId) *pb.Pack {
	entry := known.unreadPack(id)
	if entry.row == nil {
		entry.row = readPack(rows, id)
	}
	return entry.row
}

// vacate notes that a block no longer lies where its row says.
func (known *blockRows) vacate(row *pb.Block) {
	entry := known.unreadPack(row.Pack)
	if entry.vacatedBytes == 0 {
		known.vacated = append(known.vacated, entry)
	}
	entry.vacatedBytes += row.Size
}

// move is vacate for a block that lives on in another pack.
func (known *blockRows) move(b *blockpb.Block, row *pb.Block) {
	known.vacate(row)
	entry := known.unreadPack(row.Pack)
	entry.moved = append(entry.moved, &blockpb.Place{Block: b, Offset: row.Offset})
}

// saveBlocks ends an entry. A block that nothing names loses its row here, and nowhere else.
func (s step) saveBlocks() {
	s.blocks.readAll(s.rows)
	for _, entry := range s.blocks.touched {
		switch row := entry.row; {
		case row.GetReferences() < entry.released:
			s.rows.Fail(fmt.Errorf("block %x is released more often than it was named", entry.key[1:]))
		case row == nil || !entry.changed && entry.released == 0:
		case row.References > entry.released:
			row.References -= entry.released
			s.batch.Put(entry.key[:], row)
		default:
			s.batch.Delete(entry.key[:])
			s.blocks.vacate(row)
		}
	}
	for _, entry := range s.blocks.vacated {
		if entry.row == nil {
			s.rows.Expect(packKey(entry.id))
		}
	}
	for _, entry := range s.blocks.vacated {
		row := s.blocks.pack(s.rows, entry.id)
		s.addFallback(row.Pack, entry.moved)
		s.shrink(row, entry.vacatedBytes)
	}
}
