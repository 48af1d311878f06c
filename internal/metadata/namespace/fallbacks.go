package namespace

import (
	"bytes"
	"encoding/binary"
	"slices"

	"github.com/tidewater-imaging/varve/internal/base/errs"
	"github.com/tidewater-imaging/varve/internal/metadata/namespace/apply"
	"github.com/tidewater-imaging/varve/internal/metadata/namespace/schema"
	"github.com/tidewater-imaging/varve/internal/metadata/tables"
	"github.com/tidewater-imaging/varve/proto/blockpb"
	pb "github.com/tidewater-imaging/varve/proto/namespacepb"
	"github.com/tidewater-imaging/varve/proto/varvepb"
)

// These are the questions about previous copies, whichever level has made them.

// eachCopyIn visits the previous copies that a row of the table has, each with the key that releases it.
func (known *blockRows) eachCopyIn(rows *tables.Reader, cursor *tables.Cursor, visit func(key []byte, row *pb.Fallback)) {
	if len(cursor.Key()) != movesKeyBytes {
		row := &pb.Fallback{}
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

// eachFallback visits each once, although at level 0 one that has been repaired has several rows.
func eachFallback(rows *tables.Reader, visit func(*pb.Fallback)) {
	type made struct {
		pack  packName
		entry string
	}
	seen := map[made]bool{}
	cursor := rows.ScanPrefix(schema.TableKey(schema.Fallbacks))
	defer cursor.Close()
	for ; cursor.Valid(); cursor.Next() {
		entry := string(cursor.Key()[max(0, len(cursor.Key())-8):])
		new(blockRows).eachCopyIn(rows, cursor, func(_ []byte, row *pb.Fallback) {
			if this := (made{nameOf(row.Pack.GetId()), entry}); !seen[this] {
				seen[this] = true
				visit(row)
			}
		})
	}
}

// fallbackPlaces returns where fallbacks have the blocks that are wanted.
func fallbackPlaces(rows *tables.Reader, wanted func(hash []byte) bool) (places []*blockpb.Place) {
	eachFallback(rows, func(row *pb.Fallback) {
		for i, b := range row.Pack.GetBlocks() {
			if wanted(b.Sha256) {
				places = append(places, &blockpb.Place{Block: b, Pack: withoutBlocks(row.Pack), Offset: row.Offsets[i]})
			}
		}
	})
	return places
}

// fallbacksOf returns the fallbacks that have blocks which now lie in a pack.
func fallbacksOf(rows *tables.Reader, id *blockpb.PackId) (packs []*blockpb.Pack) {
	known := &blockRows{}
	lies := func(b *blockpb.Block) bool {
		row := known.get(rows, b.Sha256)
		return row != nil && samePack(row.Pack, id)
	}
	eachFallback(rows, func(row *pb.Fallback) {
		if slices.ContainsFunc(row.Pack.GetBlocks(), lies) {
			packs = append(packs, withoutBlocks(row.Pack))
		}
	})
	return packs
}

// errLost refuses a file that is knownLost. It is not damaged if fallbacks have all that it has lost, since the leader moves that again.
func (s step) errLost(file *pb.File, subject, path string) *errs.Error {
	damaged := errs.New(errs.Damaged, subject+" has lost more than its protection covers; nothing was applied", path)
	if s.fallbacksAsked || s.LoggedBefore(apply.Format4) || s.Header.Fallbacks == 0 {
		return damaged
	}
	lost := map[string]bool{}
	for _, b := range file.Blocks {
		if s.knownLost(&pb.File{Blocks: []*blockpb.Block{b}}) {
			lost[string(b.Sha256)] = true
		}
	}
	for _, place := range fallbackPlaces(s.Rows, func(hash []byte) bool { return lost[string(hash)] }) {
		if !beyondParity(place.Pack, s.stores.lost) {
			delete(lost, string(place.Block.Sha256))
		}
	}
	if len(lost) > 0 {
		return damaged
	}
	return errs.New(errs.Unavailable, subject+" has first to be mended from an older copy; nothing was applied", path)
}

// countHeldFallbacks counts all that have a living block, since the rows cannot tell which have its only copy. No layout has them.
func countHeldFallbacks(rows *tables.Reader, counted *pb.Counted, holder uint32, said *stores) {
	known := &blockRows{}
	living := func(b *blockpb.Block) bool { return known.get(rows, b.Sha256) != nil }
	stranded := func(b *blockpb.Block) bool {
		return living(b) && beyondParity(known.pack(rows, known.get(rows, b.Sha256).Pack).Pack, said.missing)
	}
	held := func(shard *blockpb.Shard) bool { return shard.Node == holder }
	eachFallback(rows, func(row *pb.Fallback) {
		if pack := row.Pack; slices.ContainsFunc(pack.GetShards(), held) && slices.ContainsFunc(pack.Blocks, living) {
			if counted.Held++; beyondParity(pack, said.missing) && slices.ContainsFunc(pack.Blocks, stranded) {
				counted.HeldLost++
			}
		}
	})
}

// fallbackPage is a page of previous copies in the making.
type fallbackPage struct {
	*surveyor
	page       *pb.Fallbacks
	successors map[packName]uint32
	// count is of the blocks that have been looked up, and of the packs in brief lists.
	count int
}

// fallbacks takes previous copies until their blocks are many, or the packs that have those now are large.
// It passes over those that have no such shard, unless it is brief.
func (s *surveyor) fallbacks(settings *varvepb.Settings, such func(*blockpb.Shard) bool) *pb.Fallbacks {
	p, from := &fallbackPage{surveyor: s, page: &pb.Fallbacks{Settings: settings}, successors: map[packName]uint32{}}, schema.TextKey(schema.Fallbacks, s.Fallbacks)
	firstRow := from
	if len(from) == previousKeyBytes {
		firstRow = from[:movesKeyBytes]
	}
	cursor := s.rows.Scan(firstRow, tables.After(schema.TableKey(schema.Fallbacks)))
	defer cursor.Close()
	for ; cursor.Valid() && p.hasRoom(cursor.Key()); cursor.Next() {
		if s.Brief && len(cursor.Key()) == movesKeyBytes && p.addBrief(cursor.Key(), readMoves(s.rows, cursor)) {
			continue
		}
		s.known.eachCopyIn(s.rows, cursor, func(key []byte, row *pb.Fallback) {
			listed := len(key) == previousKeyBytes && bytes.Compare(key, from) < 0
			if !listed && slices.ContainsFunc(row.Pack.GetShards(), such) && p.hasRoom(key) {
				p.addCopy(key, row)
			}
		})
	}
	return p.page
}

// hasRoom ends the page before a key if it is full.
func (p *fallbackPage) hasRoom(key []byte) bool {
	if p.page.Next == nil && (len(p.page.Found) == maxRelieved || p.count >= maxSurveyed || p.bytes > p.MostBytes) {
		p.page.Next = bytes.Clone(key[1:])
	}
	return p.page.Next == nil
}

// addBrief names the packs that an entry has moved blocks to, if they all still have some. A block that has left one of them
// since has that as its previous copy in turn, so it is enough if they read.
func (p *fallbackPage) addBrief(key []byte, moves *pb.Moves) bool {
	for id := range slices.Chunk(moves.Successors, schema.PackIDBytes) {
		if !p.known.findPack(p.rows, parsePackName(id)).living() {
			return false
		}
	}
	found := &pb.Fallbacks_Found{Key: bytes.Clone(key)}
	for id := range slices.Chunk(moves.Successors, schema.PackIDBytes) {
		found.Successors = append(found.Successors, p.successor(parsePackName(id)))
	}
	p.page.Found, p.count = append(p.page.Found, found), p.count+len(moves.Packs)/schema.PackIDBytes
	return true
}

func (p *fallbackPage) addCopy(key []byte, row *pb.Fallback) {
	found, layout := &pb.Fallbacks_Found{Key: key}, withoutBlocks(row.Pack)
	for i, b := range row.Pack.GetBlocks() {
		if at := p.known.get(p.rows, b.Sha256); at != nil {
			found.Places = append(found.Places, &blockpb.Place{Block: b, Pack: layout, Offset: row.Offsets[i]})
			found.Successors = append(found.Successors, p.successor(nameOf(at.Pack)))
		}
	}
	p.page.Found, p.count = append(p.page.Found, found), p.count+len(row.Pack.GetBlocks())
}

func (p *fallbackPage) successor(name packName) uint32 {
	i, known := p.successors[name]
	if !known {
		pack := p.known.decodePack(p.rows, p.known.namedPack(p.rows, name))
		i, p.page.Successors, p.bytes = uint32(len(p.page.Successors)), append(p.page.Successors, pack), p.bytes+uint64(pack.GetSize())
		p.successors[name] = i
	}
	return i
}
