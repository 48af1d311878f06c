package blocks

import (
	"math"
	"slices"

	"github.com/tidewater-imaging/varve/internal/base/arena"
	"github.com/tidewater-imaging/varve/internal/base/block"
	"github.com/tidewater-imaging/varve/internal/metadata/level"
	"github.com/tidewater-imaging/varve/internal/metadata/namespace/protection"
	"github.com/tidewater-imaging/varve/internal/metadata/namespace/schema"
	"github.com/tidewater-imaging/varve/internal/metadata/tables"
	"github.com/tidewater-imaging/varve/proto/blockpb"
	pb "github.com/tidewater-imaging/varve/proto/namespacepb"
)

const (
	maxSurveyed = 1000 // blocks
	// A swap of this many blocks applies in a millisecond or two.
	swapBlocks = 256
)

// FillsSwap reports whether one entry should move no more blocks than these. Tiny ones may be more, to make a fair stripe.
func FillsSwap(blocks int, bytes uint64) bool {
	return blocks >= swapBlocks && bytes >= block.RuntBytes
}

// surveyor gathers the live blocks of packs that should be rewritten.
type surveyor struct {
	*pb.Survey
	rows   *tables.Reader
	known  *Cache
	places []*blockpb.Place
	bytes  uint64
	// takesWhole lets the last pack go beyond maxSurveyed.
	takesWhole bool
	// arena and known are the query's, and have the places. probe is for the rows of one pack's blocks at a time.
	arena *arena.Arena
	probe Cache
}

// blocks returns a list that is good until the next call.
func (s *surveyor) blocks(row *packRow) []*blockpb.Block {
	contents := &s.probe.memory.contents
	contents.Blocks = contents.Blocks[:0]
	s.rows.Get(s.known.contentsKey(row), s.arena.Into(contents))
	s.rows.Fail(schema.Unpack(contents, s.arena.NewBlock))
	return contents.Blocks
}

// Survey answers with the blocks that upkeep should move. They lie in the cache and the arena.
func Survey(rows *tables.Reader, h *pb.Header, q *pb.Survey, known *Cache, memory *arena.Arena, answer *pb.Answer) {
	s := &surveyor{Survey: q, rows: rows, known: known, arena: memory}
	switch {
	case q.GetRecodable() != nil:
		answer.Recodables = s.recodable(h)
	case q.GetWeak() != nil:
		answer.Weak, answer.Error = s.weak(h)
	case q.GetSmallStripes() != nil && h.Level >= level.Three:
		answer.SmallStripes = s.smallStripes(h.Settings)
	case q != nil && q.PreviousCopies != nil:
		answer.PreviousCopies = s.previousCopies(h.Settings, func(*blockpb.Shard) bool { return true })
	default:
		s.rewritable(h)
	}
	answer.Places = s.places
}

// rewritable takes the packs that a commit waits for, or else the emptiest.
func (s *surveyor) rewritable(h *pb.Header) {
	for _, id := range h.StagedCommit.GetMend() {
		if !s.addWhole(NameOf(id)) {
			break
		}
	}
	if len(s.places) == 0 && s.sparse(0) && !(s.GetSpareRecodable() && block.Recodes(h.Settings)) {
		s.sparse(sparseRecodable)
	}
}

// sparse goes through one half of the table of sparse packs, and reports whether there is room for more.
func (s *surveyor) sparse(half uint64) (more bool) {
	packs := s.rows.Scan(schema.NumberKey(schema.Sparse, half), schema.NumberKey(schema.Sparse, half+16-uint64(min(s.GetDeadSixteenths(), 15))))
	defer packs.Close()
	for packs.Valid() && s.addWhole(nameInKey(packs.Key())) {
		packs.Next()
	}
	return !packs.Valid()
}

// addWhole takes a pack if all its live bytes fit, since a part would free nothing.
func (s *surveyor) addWhole(name PackName) (more bool) {
	row := s.known.findPack(s.rows, name)
	if !row.living() || slices.ContainsFunc(s.GetSkip(), func(skip *blockpb.PackId) bool { return NameOf(skip) == name }) {
		return true
	}
	fits := s.bytes+uint64(row.liveBytes) <= s.GetMostBytes() && !FillsSwap(len(s.places), s.bytes)
	return (len(s.places) == 0 || fits) && s.add(row, 0, math.MaxUint64)
}

// add takes a pack's live blocks from an offset on, and reports whether all of them fitted.
func (s *surveyor) add(row *packRow, from uint32, mostBytes uint64) bool {
	defer s.probe.Reset()
	end := uint32(0)
	// Where no byte is dead, the blocks' own rows have nothing to add, and they are the dearest to find.
	allLive, blocks := noneIsDead(row), s.blocks(row)
	if !allLive && len(row.slices) == 0 && len(blocks) <= maxSurveyed {
		for _, b := range blocks {
			s.probe.unread(b.Sha256)
		}
		s.probe.readAll(s.rows)
	}
	for _, b := range blocks {
		offset := end
		end += b.Size
		if offset < from || isSliced(row, offset) || !allLive && !s.probe.liesAt(s.rows, b.Sha256, row.name, offset) {
			continue
		}
		if len(s.places) == maxSurveyed && !s.takesWhole || s.Recodable != nil && FillsSwap(len(s.places), s.bytes) || len(s.places) > 0 && s.bytes+uint64(b.Size) > mostBytes {
			return false
		}
		place := s.arena.Places.New()
		place.Block, place.Pack, place.Offset = b, s.known.decodePack(s.rows, row), offset
		s.places, s.bytes = append(s.places, place), s.bytes+uint64(b.Size)
	}
	return true
}

// recodable takes blocks in the order that their packs entered in.
func (s *surveyor) recodable(h *pb.Header) *pb.Recodables {
	settings := h.Settings
	span, found := s.Recodable, &pb.Recodables{Settings: settings}
	if !protection.RecodesQueue(h) {
		return found
	}
	if span.Runt != nil {
		s.add(s.known.findPack(s.rows, NameOf(span.Runt)), 0, s.MostBytes)
		found.EnteredMs = make([]uint64, len(s.places))
	}
	runtBlocks, from := len(s.places), span.FromPack
	queue := s.rows.Scan(schema.NumberKey(schema.Recodable, span.FromMs, from.GetLease(), from.GetWriter(), from.GetNumber()), tables.After(schema.TableKey(schema.Recodable)))
	defer queue.Close()
	for dueBytes := s.bytes; queue.Valid() && s.rows.Work() < schema.MaxPageWork; queue.Next() {
		enteredMs := schema.NumberOf(queue.Key())
		if enteredMs >= span.BeforeMs && (len(s.places) == runtBlocks || enteredMs >= span.FillBeforeMs || s.bytes-dueBytes >= span.FillBytes) {
			break
		}
		row, offset := s.known.findPack(s.rows, nameInKey(queue.Key())), uint32(0)
		if row.recodableMs != enteredMs {
			s.rows.Fail(errNoPackRow(nameInKey(queue.Key())))
		}
		if row.name == NameOf(from) {
			offset = span.FromOffset
		}
		// Copies from the time of other settings may be stronger than the stripe, and then stay.
		whole := row.parity > settings.Stripe.Parity || s.add(row, offset, s.MostBytes)
		for len(found.EnteredMs) < len(s.places) {
			found.EnteredMs = append(found.EnteredMs, row.recodableMs)
		}
		if !whole {
			break
		}
		if enteredMs < span.BeforeMs {
			dueBytes = s.bytes
		}
	}
	if queue.Valid() {
		found.NextMs = schema.NumberOf(queue.Key())
	}
	if len(s.places) == runtBlocks {
		s.places, found.EnteredMs = nil, nil
	}
	return found
}
