package namespace

import (
	"math"
	"slices"

	"github.com/tidewater-imaging/varve/internal/base/arena"
	"github.com/tidewater-imaging/varve/internal/base/block"
	"github.com/tidewater-imaging/varve/internal/metadata/tables"
	"github.com/tidewater-imaging/varve/proto/blockpb"
	pb "github.com/tidewater-imaging/varve/proto/namespacepb"
	"github.com/tidewater-imaging/varve/proto/varvepb"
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
	known  blockRows
	places []*blockpb.Place
	bytes  uint64
	// These are never reset. They only make a few large allocations of many small ones.
	arena arena.Arena
	rooms arena.Slab[packRoom]
}

// pack returns a row, which is empty if there is none.
func (s *surveyor) pack(name packName) *pb.Pack {
	room := s.rooms.New()
	s.rows.Get(s.known.packKey(name), room)
	return &room.Pack
}

// contents is good until the next call, and its blocks for ever.
func (s *surveyor) contents(row *pb.Pack) *pb.Contents {
	contents := &s.known.contents.Contents
	contents.Blocks = contents.Blocks[:0]
	s.rows.Get(s.known.contentsKey(row), s.arena.Into(contents))
	return contents
}

func survey(rows *tables.Reader, h *pb.Header, q *pb.Survey, answer *pb.Answer) {
	s := &surveyor{Survey: q, rows: rows, known: blockRows{}}
	switch {
	case q.GetRecodable() != nil:
		answer.Recodables = s.recodable(h.Settings)
	case q.GetWeak() != nil:
		answer.Weak, answer.Error = s.weak(h)
	case q != nil && q.Fallbacks != nil:
		answer.Fallbacks = s.fallbacks(h.Settings, func(*blockpb.Shard) bool { return true })
	default:
		s.rewritable(h)
	}
	answer.Places = s.places
}

// rewritable takes the packs that a commit waits for, or else the emptiest.
func (s *surveyor) rewritable(h *pb.Header) {
	for _, id := range h.StagedCommit.GetMend() {
		if !s.addWhole(nameOf(id)) {
			break
		}
	}
	if len(s.places) == 0 && s.sparse(0) && !(s.GetSpareRecodable() && block.Recodes(h.Settings)) {
		s.sparse(sparseRecodable)
	}
}

// sparse goes through one half of the table of sparse packs, and reports whether there is room for more.
func (s *surveyor) sparse(half uint64) (more bool) {
	packs := s.rows.Scan(numberKey(tableSparse, half), numberKey(tableSparse, half+16-uint64(min(s.GetDeadSixteenths(), 15))))
	defer packs.Close()
	for packs.Valid() && s.addWhole(nameInKey(packs.Key())) {
		packs.Next()
	}
	return !packs.Valid()
}

// addWhole takes a pack if all its live bytes fit, since a part would free nothing.
func (s *surveyor) addWhole(name packName) (more bool) {
	row := s.pack(name)
	if row.Pack == nil || slices.ContainsFunc(s.GetSkip(), func(skip *blockpb.PackId) bool { return nameOf(skip) == name }) {
		return true
	}
	fits := s.bytes+uint64(row.LiveBytes) <= s.GetMostBytes() && !FillsSwap(len(s.places), s.bytes)
	return (len(s.places) == 0 || fits) && s.add(row, s.contents(row), 0, math.MaxUint64)
}

// add takes a pack's live blocks from an offset on, and reports whether all of them fitted.
func (s *surveyor) add(row *pb.Pack, contents *pb.Contents, from uint32, mostBytes uint64) bool {
	end := uint32(0)
	// Where no byte is dead, the blocks' own rows have nothing to add, and they are the dearest to find.
	allLive := noneIsDead(row)
	for _, b := range contents.Blocks {
		offset := end
		if end += b.Size; offset < from || isSliced(row, offset) || !allLive && !s.known.liesAt(s.rows, b.Sha256, nameOf(row.Pack.GetId()), offset) {
			continue
		}
		if len(s.places) == maxSurveyed || s.Recodable != nil && FillsSwap(len(s.places), s.bytes) || len(s.places) > 0 && s.bytes+uint64(b.Size) > mostBytes {
			return false
		}
		place := s.arena.Places.New()
		place.Block, place.Pack, place.Offset = b, row.Pack, offset
		s.places, s.bytes = append(s.places, place), s.bytes+uint64(b.Size)
	}
	return true
}

// recodable takes blocks in the order that their packs entered in.
func (s *surveyor) recodable(settings *varvepb.Settings) *pb.Recodables {
	span, found := s.Recodable, &pb.Recodables{Settings: settings}
	if !block.Recodes(settings) {
		return found
	}
	if runt := (&pb.Pack{}); span.Runt != nil && s.rows.Get(packKey(span.Runt), runt) {
		s.add(runt, s.contents(runt), 0, s.MostBytes)
		found.EnteredMs = make([]uint64, len(s.places))
	}
	runtBlocks, from := len(s.places), span.FromPack
	queue := s.rows.Scan(numberKey(tableRecodable, span.FromMs, from.GetLease(), from.GetWriter(), from.GetNumber()), tables.After(tableKey(tableRecodable)))
	defer queue.Close()
	for dueBytes := s.bytes; queue.Valid() && s.rows.Work() < maxPageWork; queue.Next() {
		enteredMs := numberOf(queue.Key())
		if enteredMs >= span.BeforeMs && (len(s.places) == runtBlocks || enteredMs >= span.FillBeforeMs || s.bytes-dueBytes >= span.FillBytes) {
			break
		}
		row, offset := s.pack(nameInKey(queue.Key())), uint32(0)
		if row.RecodableMs != enteredMs {
			s.rows.Fail(errNoPackRow(nameInKey(queue.Key())))
		}
		if samePack(row.Pack.GetId(), from) {
			offset = span.FromOffset
		}
		// Copies from the time of other settings may be stronger than the stripe, and then stay.
		whole := row.Pack.GetScheme().GetParity() > settings.Stripe.Parity || s.add(row, s.contents(row), offset, s.MostBytes)
		for len(found.EnteredMs) < len(s.places) {
			found.EnteredMs = append(found.EnteredMs, row.RecodableMs)
		}
		if !whole {
			break
		}
		if enteredMs < span.BeforeMs {
			dueBytes = s.bytes
		}
	}
	if queue.Valid() {
		found.NextMs = numberOf(queue.Key())
	}
	if len(s.places) == runtBlocks {
		s.places, found.EnteredMs = nil, nil
	}
	return found
}
