package blocks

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

// Cache holds the rows of the blocks and packs that one entry or query touches, so that each is read and written
// once, and so that a block which loses its last reference and gains another in the same entry stays.
type Cache struct {
	blocks sets.RowSet[block.Hash, blockRow]
	packs  sets.RowSet[PackName, packRow]
	// Touched counts the blocks.
	Touched int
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
	// via, unless nil, is the pack that the stored row names, at viaOffset, and whose slices lead on to a stripe, and perhaps on from there.
	via       *packRow
	viaOffset uint32

	// The row lies in these, which saves two allocations for each block.
	room     pb.Block
	packRoom blockpb.PackId
}

func (entry *blockRow) load(rows *tables.Reader) {
	entry.read, entry.room.Pack = true, &entry.packRoom
	if rows.Get(entry.key[:], &entry.room) {
		entry.row = &entry.room
	}
}

// An entry that touches no more than these leaves its memory to the next.
const keptBlocks, keptPacks = 4096, 1024

// Reset ends the life of every row, so nothing that outlasts an entry may point into one.
func (known *Cache) Reset() {
	known.blocks.Reset(keptBlocks)
	known.Touched = 0
	known.packs.Reset(keptPacks)
	known.memory.reset()
	known.vacated, known.sources = slices.Delete(known.vacated, 0, len(known.vacated)), slices.Delete(known.sources, 0, len(known.sources))
	m := &known.moves
	m.Successors, m.Packs, m.Blocks = m.Successors[:0], m.Packs[:0], m.Blocks[:0]
}

func (known *Cache) unread(hash []byte) *blockRow {
	entry := known.blocks.Find(block.Hash(hash))
	if entry == nil {
		entry = known.blocks.Add(block.Hash(hash))
		known.Touched++
		entry.key[0] = schema.Blocks
		copy(entry.key[1:], hash)
	}
	return entry
}

func (known *Cache) entry(rows *tables.Reader, hash []byte) *blockRow {
	entry := known.unread(hash)
	if !entry.read {
		entry.load(rows)
		known.follow(rows, entry)
		known.followMerges(rows, entry)
	}
	return entry
}

// follow makes a row that has just been read say where re-coding has taken its block.
func (known *Cache) follow(rows *tables.Reader, entry *blockRow) {
	if entry.row == nil || known.levelZero {
		return
	}
	named := known.findPack(rows, NameOf(entry.row.Pack))
	if stripe, offset, sliced := FollowSlices(named.slices, entry.row.Offset); sliced {
		entry.via, entry.viaOffset = named, entry.row.Offset
		entry.row.Pack, entry.row.Offset = stripe.Into(&entry.packRoom), offset
	}
}

// followMerges goes on from the stripe that follow has come to, which may since have been merged into another.
func (known *Cache) followMerges(rows *tables.Reader, entry *blockRow) {
	for steps := 1; entry.via != nil; steps++ {
		stripe, offset, sliced := FollowSlices(known.peekAtPack(rows, NameOf(entry.row.Pack)).slices, entry.row.Offset)
		if !sliced {
			return
		}
		if steps == maxSliceSteps {
			rows.Fail(fmt.Errorf("the slices that lead to block %x have no end", entry.key[1:]))
			return
		}
		entry.row.Pack, entry.row.Offset = stripe.Into(&entry.packRoom), offset
	}
}

// readAll reads the rows that have not been read yet, together.
func (known *Cache) readAll(rows *tables.Reader) {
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
			rows.Expect(known.packKey(NameOf(entry.row.Pack)))
		}
	}
	for _, entry := range unloaded {
		known.follow(rows, entry)
	}
	for _, entry := range unloaded {
		if entry.via != nil && !known.unreadPack(NameOf(entry.row.Pack)).found {
			rows.Expect(known.packKey(NameOf(entry.row.Pack)))
		}
	}
	for _, entry := range unloaded {
		known.followMerges(rows, entry)
	}
	known.unloaded = slices.Delete(unloaded, 0, len(unloaded))
}

// Get returns the row of a block, or nil if the namespace does not have it.
func (known *Cache) Get(rows *tables.Reader, hash []byte) *pb.Block {
	return known.entry(rows, hash).row
}

// Named returns the row of a block that something names, and so must have one.
func (known *Cache) Named(rows *tables.Reader, hash []byte) *pb.Block {
	row := known.Get(rows, hash)
	if row == nil {
		rows.Fail(fmt.Errorf("block %x is named and has no row", block.Hash(hash)))
		return &pb.Block{}
	}
	return row
}

// PackOf returns the pack that a block lies in.
func (known *Cache) PackOf(rows *tables.Reader, row *pb.Block) *blockpb.Pack {
	return known.pack(rows, row.Pack).Pack
}

// SchemeOf returns the scheme of the pack that a named block lies in.
func (known *Cache) SchemeOf(rows *tables.Reader, hash []byte) *block.Scheme {
	return known.namedPack(rows, NameOf(known.Named(rows, hash).Pack)).scheme()
}

// FirstSight is true only once for each pack, so that a page lists none twice.
func (known *Cache) FirstSight(id *blockpb.PackId) bool {
	row := known.unreadPack(NameOf(id))
	first := !row.examined
	row.examined = true
	return first
}

// liesAt reports whether a block lives at just that place.
func (known *Cache) liesAt(rows *tables.Reader, hash []byte, pack PackName, offset uint32) bool {
	row := known.Get(rows, hash)
	return row != nil && NameOf(row.Pack) == pack && row.Offset == offset
}

// newKey begins a key that is good until the next.
func (known *Cache) newKey(table byte) []byte {
	const usualBytes = 96
	return append(slices.Grow(known.key[:0], usualBytes), table)
}

func (known *Cache) keep(key []byte) []byte {
	known.key = key
	return key
}

// vacate notes that a block no longer lies where its row says, and returns that pack.
func (known *Cache) vacate(entry *blockRow) *packRow {
	from := known.unreadPack(NameOf(entry.row.Pack))
	known.take(from, entry.row.Size, 0)
	for step, offset := entry.via, entry.viaOffset; step != nil; {
		name, onward, sliced := FollowSlices(step.slices, offset)
		if !sliced {
			break
		}
		known.take(step, 0, entry.row.Size)
		step, offset = known.unreadPack(name), onward
	}
	entry.via = nil
	return from
}

// Save ends an entry. A block that nothing names loses its row here, and nowhere else.
func (s *Step) Save() {
	s.known.readAll(s.Rows)
	for _, entry := range s.known.blocks.Rows {
		switch row := entry.row; {
		case row.GetReferences() < entry.released:
			s.Rows.Fail(fmt.Errorf("block %x is released more often than it was named", entry.key[1:]))
		case row == nil || !entry.changed && entry.released == 0:
		case row.References > entry.released:
			row.References -= entry.released
			if entry.via != nil {
				row.Pack, row.Offset = entry.via.name.Into(&entry.packRoom), entry.viaOffset
			}
			s.Batch.Put(entry.key[:], row)
		default:
			s.Batch.Delete(entry.key[:])
			s.known.vacate(entry)
		}
	}
	s.saveEntered()
	s.saveVacated()
}
