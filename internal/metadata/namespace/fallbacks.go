package namespace

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"slices"

	"github.com/tidewater-imaging/varve/internal/base/block"
	"github.com/tidewater-imaging/varve/internal/base/errs"
	"github.com/tidewater-imaging/varve/internal/metadata/tables"
	"github.com/tidewater-imaging/varve/proto/blockpb"
	pb "github.com/tidewater-imaging/varve/proto/namespacepb"
	"github.com/tidewater-imaging/varve/proto/varvepb"
)

// A pack can be lost after its stores have vouched for it and before its entry applies, and no earlier question excludes that.
// So a pack that gives up a living block, to an upload or to a swap, stays as a fallback, whose shards are not garbage. The leader
// ends that once the stores have read the new pack, after the entry. If they cannot, it moves the block again, from the fallback (rule 6).

const (
	// maxRelieved bounds the keys of one Relieve, and so a page of fallbacks.
	maxRelieved      = 1000
	fallbackKeyBytes = 1 + packIDBytes + 8
)

// addFallback writes a row for each ID that the pack's shards are named by, since a verdict has only the name to go by.
func (s step) addFallback(pack *blockpb.Pack, moved []*blockpb.Place) {
	if len(moved) == 0 {
		return
	}
	row := &pb.Fallback{Pack: &blockpb.Pack{Id: pack.GetId(), Scheme: pack.GetScheme(), Size: pack.GetSize(), Shards: pack.GetShards()}}
	for _, place := range moved {
		row.Pack.Blocks = append(row.Pack.Blocks, &blockpb.Block{Sha256: place.Block.Sha256, Size: place.Block.Size})
		row.Offsets = append(row.Offsets, place.Offset)
	}
	for i, shard := range row.Pack.Shards {
		id := cmp.Or(shard.Replacement, pack.Id)
		if !slices.ContainsFunc(pack.Shards[:i], func(other *blockpb.Shard) bool { return samePack(cmp.Or(other.Replacement, pack.Id), id) }) {
			s.batch.Put(binary.BigEndian.AppendUint64(idKey(tableFallbacks, id), s.index), row)
			s.header.Fallbacks++
		}
	}
}

// relieve does nothing the second time, since a key names the entry that made it.
func (s step) relieve(keys [][]byte) *pb.Result {
	if len(keys) > maxRelieved || slices.ContainsFunc(keys, func(key []byte) bool { return len(key) != fallbackKeyBytes || key[0] != tableFallbacks }) {
		return failed(errs.New(errs.Invalid, "one entry ends at most %d fallbacks, by their keys", maxRelieved))
	}
	for _, key := range keys {
		row, living := &pb.Fallback{}, &pb.Pack{}
		if !s.rows.Get(key, row) {
			continue
		}
		s.batch.Delete(key)
		s.header.Fallbacks--
		pack, id := row.Pack, packOfKey(key[:1+packIDBytes])
		s.rows.Get(packKey(pack.GetId()), living)
		s.addGarbage(pack.GetId(), slices.DeleteFunc(pack.GetShards(), func(shard *blockpb.Shard) bool {
			return !samePack(cmp.Or(shard.Replacement, pack.Id), id) || placeOf(living.Pack, block.NameOf(0, pack, shard)) >= 0
		}))
	}
	return &pb.Result{}
}

// fallbackFinder reads the rows once for neighbouring shards of one ID.
type fallbackFinder struct {
	rows   *tables.Reader
	header *pb.Header
	id     *blockpb.PackId
	packs  []*blockpb.Pack
}

func (f *fallbackFinder) keeps(name block.ShardName) bool {
	if f.header.Fallbacks == 0 {
		return false
	}
	if id := idOf(name); f.id == nil || !samePack(id, f.id) {
		f.id, f.packs = id, nil
		cursor := f.rows.ScanPrefix(idKey(tableFallbacks, id))
		defer cursor.Close()
		for ; cursor.Valid(); cursor.Next() {
			row := &pb.Fallback{}
			cursor.Read(row)
			f.packs = append(f.packs, row.Pack)
		}
	}
	return slices.ContainsFunc(f.packs, func(pack *blockpb.Pack) bool { return placeOf(pack, name) >= 0 })
}

// eachFallback visits each once, although one that has been repaired has several rows.
func eachFallback(rows *tables.Reader, visit func(*pb.Fallback)) {
	type made struct {
		pack  packName
		entry string
	}
	seen := map[made]bool{}
	cursor := rows.ScanPrefix(tableKey(tableFallbacks))
	defer cursor.Close()
	for ; cursor.Valid(); cursor.Next() {
		row := &pb.Fallback{}
		cursor.Read(row)
		if this := (made{nameOf(row.Pack.GetId()), string(cursor.Key()[1+packIDBytes:])}); !seen[this] {
			seen[this] = true
			visit(row)
		}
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
	if s.fallbacksAsked || s.loggedBefore(format4) || s.header.Fallbacks == 0 {
		return damaged
	}
	lost := map[string]bool{}
	for _, b := range file.Blocks {
		if s.knownLost(&pb.File{Blocks: []*blockpb.Block{b}}) {
			lost[string(b.Sha256)] = true
		}
	}
	for _, place := range fallbackPlaces(s.rows, func(hash []byte) bool { return lost[string(hash)] }) {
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

// fallbacks takes whole rows, until their blocks are many, or the packs that have those now are large.
// It passes over those that have no such shard.
func (s *surveyor) fallbacks(settings *varvepb.Settings, such func(*blockpb.Shard) bool) *pb.Fallbacks {
	page, successors, blocks := &pb.Fallbacks{Settings: settings}, map[packName]uint32{}, 0
	cursor := s.rows.Scan(textKey(tableFallbacks, s.Fallbacks), tables.After(tableKey(tableFallbacks)))
	defer cursor.Close()
	for ; cursor.Valid(); cursor.Next() {
		if len(page.Found) == maxRelieved || blocks >= maxSurveyed || s.bytes > s.MostBytes {
			page.Next = bytes.Clone(cursor.Key()[1:])
			break
		}
		row, found := &pb.Fallback{}, &pb.Fallbacks_Found{Key: bytes.Clone(cursor.Key())}
		if cursor.Read(row); !slices.ContainsFunc(row.Pack.GetShards(), such) {
			continue
		}
		layout := withoutBlocks(row.Pack)
		for i, b := range row.Pack.GetBlocks() {
			at := s.known.get(s.rows, b.Sha256)
			if blocks++; at == nil {
				continue
			}
			successor, known := successors[nameOf(at.Pack)]
			if !known {
				pack := readPack(s.rows, at.Pack).Pack
				successor, page.Successors, s.bytes = uint32(len(page.Successors)), append(page.Successors, pack), s.bytes+uint64(pack.GetSize())
				successors[nameOf(at.Pack)] = successor
			}
			found.Places, found.Successors = append(found.Places, &blockpb.Place{Block: b, Pack: layout, Offset: row.Offsets[i]}), append(found.Successors, successor)
		}
		page.Found = append(page.Found, found)
	}
	return page
}
