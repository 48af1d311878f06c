package blocks

import (
	"bytes"
	"encoding/binary"
	"slices"

	"github.com/tidewater-imaging/varve/internal/metadata/namespace/schema"
	"github.com/tidewater-imaging/varve/internal/metadata/tables"
	"github.com/tidewater-imaging/varve/proto/blockpb"
	pb "github.com/tidewater-imaging/varve/proto/namespacepb"
	"github.com/tidewater-imaging/varve/proto/varvepb"
)

// These are the questions about previous copies, whichever level has made them.

// eachCopyIn visits the previous copies that a row of the table has, each with the key that releases it.
func (known *Cache) eachCopyIn(rows *tables.Reader, cursor *tables.Cursor, visit func(key []byte, row *pb.PreviousCopy)) {
	if len(cursor.Key()) != MovesKeyBytes {
		row := &pb.PreviousCopy{}
		cursor.Read(row)
		visit(bytes.Clone(cursor.Key()), row)
		return
	}
	for i, row := range known.previousCopies(rows, readMoves(rows, cursor)) {
		if row != nil {
			visit(binary.BigEndian.AppendUint32(bytes.Clone(cursor.Key()), uint32(i)), row)
		}
	}
}

func readMoves(rows *tables.Reader, cursor *tables.Cursor) *pb.Moves {
	moves := &pb.Moves{}
	cursor.Read(moves)
	checkMoves(rows, moves)
	return moves
}

// eachPreviousCopy visits each once, although at level 0 one that has been repaired has several rows.
func eachPreviousCopy(rows *tables.Reader, visit func(*pb.PreviousCopy)) {
	type made struct {
		pack  PackName
		entry string
	}
	seen := map[made]bool{}
	cursor := rows.ScanPrefix(schema.TableKey(schema.PreviousCopies))
	defer cursor.Close()
	for ; cursor.Valid(); cursor.Next() {
		entry := string(cursor.Key()[max(0, len(cursor.Key())-8):])
		new(Cache).eachCopyIn(rows, cursor, func(_ []byte, row *pb.PreviousCopy) {
			if this := (made{NameOf(row.Pack.GetId()), entry}); !seen[this] {
				seen[this] = true
				visit(row)
			}
		})
	}
}

// PreviousCopyPlaces returns where previous copies have the blocks that are wanted.
func PreviousCopyPlaces(rows *tables.Reader, wanted func(hash []byte) bool) (places []*blockpb.Place) {
	eachPreviousCopy(rows, func(row *pb.PreviousCopy) {
		for i, b := range row.Pack.GetBlocks() {
			if wanted(b.Sha256) {
				places = append(places, &blockpb.Place{Block: b, Pack: WithoutBlocks(row.Pack), Offset: row.Offsets[i]})
			}
		}
	})
	return places
}

// PreviousCopiesOf returns the previous copies that have blocks which now lie in a pack.
func PreviousCopiesOf(rows *tables.Reader, id *blockpb.PackId) (packs []*blockpb.Pack) {
	known := &Cache{}
	lies := func(b *blockpb.Block) bool {
		row := known.Get(rows, b.Sha256)
		return row != nil && SamePack(row.Pack, id)
	}
	eachPreviousCopy(rows, func(row *pb.PreviousCopy) {
		if slices.ContainsFunc(row.Pack.GetBlocks(), lies) {
			packs = append(packs, WithoutBlocks(row.Pack))
		}
	})
	return packs
}

// countHeldPreviousCopies counts all that have a living block, since the rows cannot tell which have its only copy. No layout has them.
func countHeldPreviousCopies(rows *tables.Reader, counted *pb.Counted, holder uint32, said *Stores) {
	known := &Cache{}
	living := func(b *blockpb.Block) bool { return known.Get(rows, b.Sha256) != nil }
	stranded := func(b *blockpb.Block) bool {
		return living(b) && BeyondParity(known.pack(rows, known.Get(rows, b.Sha256).Pack).Pack, said.missing)
	}
	held := func(shard *blockpb.Shard) bool { return shard.Node == holder }
	eachPreviousCopy(rows, func(row *pb.PreviousCopy) {
		if pack := row.Pack; slices.ContainsFunc(pack.GetShards(), held) && slices.ContainsFunc(pack.Blocks, living) {
			counted.Held++
			if BeyondParity(pack, said.missing) && slices.ContainsFunc(pack.Blocks, stranded) {
				counted.HeldLost++
			}
		}
	})
}

// previousCopyPage is a page of previous copies in the making.
type previousCopyPage struct {
	*surveyor
	page       *pb.PreviousCopies
	successors map[PackName]uint32
	// count is of the blocks that have been looked up, and of the packs in brief lists.
	count int
}

// previousCopies takes previous copies until their blocks are many, or the packs that have those now are large.
// It passes over those that have no such shard, unless it is brief.
func (s *surveyor) previousCopies(settings *varvepb.Settings, such func(*blockpb.Shard) bool) *pb.PreviousCopies {
	p, from := &previousCopyPage{surveyor: s, page: &pb.PreviousCopies{Settings: settings}, successors: map[PackName]uint32{}}, schema.TextKey(schema.PreviousCopies, s.PreviousCopies)
	firstRow := from
	if len(from) == previousKeyBytes {
		firstRow = from[:MovesKeyBytes]
	}
	cursor := s.rows.Scan(firstRow, tables.After(schema.TableKey(schema.PreviousCopies)))
	defer cursor.Close()
	for ; cursor.Valid() && p.hasRoom(cursor.Key()); cursor.Next() {
		if s.Brief && len(cursor.Key()) == MovesKeyBytes && p.addBrief(cursor.Key(), readMoves(s.rows, cursor)) {
			continue
		}
		s.known.eachCopyIn(s.rows, cursor, func(key []byte, row *pb.PreviousCopy) {
			listed := len(key) == previousKeyBytes && bytes.Compare(key, from) < 0
			if !listed && slices.ContainsFunc(row.Pack.GetShards(), such) && p.hasRoom(key) {
				p.addCopy(key, row)
			}
		})
	}
	return p.page
}

// hasRoom ends the page before a key if it is full.
func (p *previousCopyPage) hasRoom(key []byte) bool {
	if p.page.Next == nil && (len(p.page.Found) == MaxReleasedCopies || p.count >= maxSurveyed || p.bytes > p.MostBytes) {
		p.page.Next = bytes.Clone(key[1:])
	}
	return p.page.Next == nil
}

// addBrief names the packs that an entry has moved blocks to, if they all still have some. A block that has left one of them
// since has that as its previous copy in turn, so it is enough if they read.
func (p *previousCopyPage) addBrief(key []byte, moves *pb.Moves) bool {
	for id := range slices.Chunk(moves.Successors, schema.PackIDBytes) {
		if !p.known.findPack(p.rows, parsePackName(id)).living() {
			return false
		}
	}
	found := &pb.PreviousCopies_Found{Key: bytes.Clone(key)}
	for id := range slices.Chunk(moves.Successors, schema.PackIDBytes) {
		found.Successors = append(found.Successors, p.successor(parsePackName(id)))
	}
	p.page.Found, p.count = append(p.page.Found, found), p.count+len(moves.Packs)/schema.PackIDBytes
	return true
}

func (p *previousCopyPage) addCopy(key []byte, row *pb.PreviousCopy) {
	found, layout := &pb.PreviousCopies_Found{Key: key}, WithoutBlocks(row.Pack)
	for i, b := range row.Pack.GetBlocks() {
		if at := p.known.Get(p.rows, b.Sha256); at != nil {
			found.Places = append(found.Places, &blockpb.Place{Block: b, Pack: layout, Offset: row.Offsets[i]})
			found.Successors = append(found.Successors, p.successor(NameOf(at.Pack)))
		}
	}
	p.page.Found, p.count = append(p.page.Found, found), p.count+len(row.Pack.GetBlocks())
}

func (p *previousCopyPage) successor(name PackName) uint32 {
	i, known := p.successors[name]
	if !known {
		pack := p.known.decodePack(p.rows, p.known.namedPack(p.rows, name))
		i, p.page.Successors, p.bytes = uint32(len(p.page.Successors)), append(p.page.Successors, pack), p.bytes+uint64(pack.GetSize())
		p.successors[name] = i
	}
	return i
}
