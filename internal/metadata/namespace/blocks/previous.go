package blocks

import (
	"bytes"
	"encoding/binary"
	"errors"
	"slices"

	"github.com/tidewater-imaging/varve/internal/base/block"
	"github.com/tidewater-imaging/varve/internal/base/errs"
	"github.com/tidewater-imaging/varve/internal/metadata/level"
	"github.com/tidewater-imaging/varve/internal/metadata/namespace/apply"
	"github.com/tidewater-imaging/varve/internal/metadata/namespace/schema"
	"github.com/tidewater-imaging/varve/internal/metadata/tables"
	"github.com/tidewater-imaging/varve/proto/blockpb"
	pb "github.com/tidewater-imaging/varve/proto/namespacepb"
)

// A pack can be lost after its stores have verified it and before its entry applies, and no earlier verification excludes that.
// So a pack that gives up a living block, to an upload or to a swap, stays as a previous copy: its row goes on naming
// its shards. The leader releases it once the stores have read the new pack, after the entry. If they cannot, it moves the block
// again, from the previous copy (rule 6).
//
// One row, a Moves, lists all that an entry has moved. Each pack's row counts the lists that hold it.

const (
	// MaxReleasedCopies bounds the keys of one ReleaseCopies, and so a page of previous copies.
	MaxReleasedCopies = 1000
	// The key of a Moves releases all its packs. With a place in its list, it releases one.
	MovesKeyBytes, previousKeyBytes = schema.NumberedBytes, schema.NumberedBytes + 4
	// movedBlockBytes are a hash, the place of its pack in the list, its offset there and its size.
	movedBlockBytes = len(block.Hash{}) + 3*4
)

// noteMove lists a block that has left a pack and lives on in another.
func (known *Cache) noteMove(b *blockpb.Block, from *packRow, offset uint32, to PackName) {
	m := &known.moves
	if n := len(m.Successors); n == 0 || parsePackName(m.Successors[n-schema.PackIDBytes:]) != to {
		m.Successors = to.appendTo(m.Successors)
	}
	if from.gave == 0 {
		m.Packs = from.name.appendTo(m.Packs)
		from.gave = uint32(len(m.Packs) / schema.PackIDBytes)
	}
	m.Blocks = append(m.Blocks, b.Sha256...)
	for _, number := range [...]uint32{from.gave - 1, offset, b.Size} {
		m.Blocks = binary.BigEndian.AppendUint32(m.Blocks, number)
	}
}

// keepPreviousCopies comes before the packs lose the blocks that the entry has moved.
func (s *Step) keepPreviousCopies() {
	switch moves := &s.known.moves; {
	case len(moves.Packs) == 0:
	case s.Header.Level == level.Zero:
		for _, row := range s.known.previousCopies(s.Rows, moves) {
			s.addPreviousCopy(row)
		}
	default:
		for _, row := range s.known.vacated {
			if row.gave != 0 {
				s.known.loadPack(s.Rows, row)
				row.holds++
			}
		}
		s.Batch.Put(schema.NumberKey(schema.PreviousCopies, s.Index), moves)
		s.Header.PreviousCopies++
		s.Header.Moves++
	}
}

// checkMoves leaves nothing in a row that cannot be taken apart.
func checkMoves(rows *tables.Reader, m *pb.Moves) {
	if len(m.Successors)%schema.PackIDBytes != 0 || len(m.Packs)%schema.PackIDBytes != 0 || len(m.Blocks)%movedBlockBytes != 0 {
		rows.Fail(errors.New("a list of moved blocks is malformed"))
		m.Reset()
	}
}

// namedShards returns the pack whose shards a row keeps, be it for living blocks or as a previous copy, or nil.
func namedShards(row *pb.Pack) *blockpb.Pack {
	if row.GetPack() != nil {
		return row.Pack
	}
	return row.GetPrevious()
}

// previousCopies returns each pack of the list with the blocks that it gave up, or nil in the place of one that has been released.
func (known *Cache) previousCopies(rows *tables.Reader, moves *pb.Moves) (copies []*pb.PreviousCopy) {
	for id := range slices.Chunk(moves.Packs, schema.PackIDBytes) {
		var previous *pb.PreviousCopy
		if name := parsePackName(id); name != (PackName{}) {
			previous = &pb.PreviousCopy{Pack: WithoutBlocks(known.memory.messages.decode(rows, &known.namedPack(rows, name).flatPack))}
		}
		copies = append(copies, previous)
	}
	for moved := range slices.Chunk(moves.Blocks, movedBlockBytes) {
		hash, numbers := moved[:len(block.Hash{})], moved[len(block.Hash{}):]
		if i := int(binary.BigEndian.Uint32(numbers)); i < len(copies) && copies[i] != nil {
			copies[i].Offsets = append(copies[i].Offsets, binary.BigEndian.Uint32(numbers[4:]))
			copies[i].Pack.Blocks = append(copies[i].Pack.Blocks, &blockpb.Block{Sha256: hash, Size: binary.BigEndian.Uint32(numbers[8:])})
		}
	}
	return copies
}

// ReleaseCopies does nothing the second time, since a key names the entry that made it.
func (s *Step) ReleaseCopies(keys [][]byte) *pb.Result {
	malformedKey := func(key []byte) bool {
		listed := s.Header.Level >= level.One && (len(key) == MovesKeyBytes || len(key) == previousKeyBytes)
		return !listed && len(key) != PreviousCopyKeyBytes || key[0] != schema.PreviousCopies
	}
	if len(keys) > MaxReleasedCopies || slices.ContainsFunc(keys, malformedKey) {
		return apply.Failed(errs.New(errs.Invalid, "one entry ends at most %d fallbacks, by their keys", MaxReleasedCopies))
	}
	for released := 0; len(keys) > 0 && released < MaxReleasedCopies; {
		n := 1
		if len(keys[0]) == PreviousCopyKeyBytes {
			s.endPreviousCopy(keys[0])
		} else {
			for n < len(keys) && len(keys[n]) == previousKeyBytes && bytes.HasPrefix(keys[n], keys[0][:MovesKeyBytes]) {
				n++
			}
			released += s.releaseListed(keys[:n])
		}
		keys = keys[n:]
	}
	return &pb.Result{}
}

// releaseListed takes keys of one list, and returns how many packs it has released.
func (s *Step) releaseListed(keys [][]byte) (released int) {
	rowKey, moves := keys[0][:MovesKeyBytes], &s.known.memory.moves
	moves.Successors, moves.Packs, moves.Blocks = moves.Successors[:0], moves.Packs[:0], moves.Blocks[:0]
	if !s.Rows.Get(rowKey, moves) {
		return 0
	}
	checkMoves(s.Rows, moves)
	for _, key := range keys {
		ids := moves.Packs
		if len(key) == previousKeyBytes {
			ids = ids[min(len(ids), int(binary.BigEndian.Uint32(key[MovesKeyBytes:]))*schema.PackIDBytes):]
			ids = ids[:min(len(ids), schema.PackIDBytes)]
		}
		s.expectReleases(ids)
		for id := range slices.Chunk(ids, schema.PackIDBytes) {
			if name := parsePackName(id); name != (PackName{}) {
				s.releasePack(name)
				released++
			}
		}
		clear(ids)
	}
	if slices.ContainsFunc(moves.Packs, func(b byte) bool { return b != 0 }) {
		s.Batch.Put(rowKey, moves)
		return released
	}
	s.Batch.Delete(rowKey)
	s.Header.PreviousCopies--
	s.Header.Moves--
	return released
}

// expectReleases makes ready for some packs, most of which are copies.
func (s *Step) expectReleases(ids []byte) {
	s.garbage.Dropped = slices.Grow(s.garbage.Dropped, len(ids)/schema.PackIDBytes*block.Width(s.Header.Settings.GetCopies()))
	for id := range slices.Chunk(ids, schema.PackIDBytes) {
		s.Rows.Expect(s.known.packKey(parsePackName(id)))
	}
}

func (s *Step) releasePack(name PackName) {
	row := s.known.namedPack(s.Rows, name)
	if row.holds == 0 {
		s.Rows.Fail(errors.New("a previous copy is released more often than it was held"))
		return
	}
	row.holds--
	if row.holds == 0 && row.previous {
		s.unname(s.known.shardsOf(s.Rows, row), nil)
		row.encoded = nil
	}
	s.savePack(row)
}
