package blocks

import (
	"github.com/tidewater-imaging/varve/internal/base/block"
	"github.com/tidewater-imaging/varve/internal/base/errs"
	"github.com/tidewater-imaging/varve/internal/metadata/level"
	"github.com/tidewater-imaging/varve/internal/metadata/namespace/apply"
	"github.com/tidewater-imaging/varve/proto/blockpb"
	pb "github.com/tidewater-imaging/varve/proto/namespacepb"
)

// Swap is how upkeep moves blocks: by compare-and-swap, through the same gate (rule 6).
func (s *Step) Swap(swap *pb.Swap) *pb.Result {
	if err := s.CheckPacks(swap.GetPacks()); err != nil {
		return apply.Failed(err)
	}
	for _, pack := range swap.GetPacks() {
		for _, b := range pack.Blocks {
			n := len(s.known.sources)
			if n == len(swap.From) {
				return apply.Failed(errs.New(errs.Invalid, "a swap must say where each block was read"))
			}
			s.known.sources = append(s.known.sources, source{block: b, from: NameOf(swap.From[n])})
		}
	}
	if refused := s.gate(swap.GetPacks(), func(pack *blockpb.Pack) (*block.Scheme, error) { return pack.Scheme, nil }); refused != nil {
		return refused
	}
	result, sources := &pb.Result{}, s.known.sources
	s.readSources(sources, swap.GetMerges() && s.Header.Level >= level.Three)
	for _, pack := range swap.GetPacks() {
		s.enter(pack, func(i int, offset uint32) (moved, recodable bool) {
			old := s.swapBlock(sources[i], pack, offset, result)
			return old != nil, old != nil && s.policy().KeepsWaiting(old.facts(), pack.Scheme)
		})
		s.noteWeak(pack)
		sources = sources[len(pack.Blocks):]
	}
	s.resumeStagedCommit(swap.From...)
	return result
}

// readSources reads the rows that say whether blocks still lie where they were read: their packs', or failing that their own.
func (s *Step) readSources(sources []source, merges bool) {
	if s.Header.Level >= level.One {
		s.proveSources(sources, merges)
	}
	for _, each := range sources {
		if each.pack == nil {
			s.known.unread(each.block.Sha256)
		}
	}
	s.known.readAll(s.Rows)
}

// swapBlock moves a block to an offset in a new pack, and returns the row of the pack that it leaves, or nil if it stays.
func (s *Step) swapBlock(from source, pack *blockpb.Pack, offset uint32, result *pb.Result) (old *packRow) {
	b := from.block
	// A row that this entry has read already would not learn of a slice.
	bySlice := from.pack != nil && pack.Scheme.Data > 1 && s.known.blocks.Find(block.Hash(b.Sha256)) == nil
	if bySlice && from.pack.data > 1 {
		// What an old block's row is owed follows from its pack's scheme, so only its own row can take it to another.
		bySlice = from.pack.data == pack.Scheme.Data && from.pack.parity == pack.Scheme.Parity
	}
	if bySlice {
		old = from.pack
	} else if row := s.known.Get(s.Rows, b.Sha256); row != nil && !SamePack(row.Pack, pack.Id) && row.Size == b.Size {
		old = s.known.namedPack(s.Rows, NameOf(row.Pack))
	}
	switch {
	case old == nil || !old.living() || old.name != from.from || old.parity > pack.Scheme.Parity:
		return nil
	case s.stores.MostInZone(pack.Scheme) > int(pack.Scheme.Parity) && s.stores.Exposes(old.scheme(), pack.Scheme):
		result.HeldBack = true
		return nil
	case bySlice:
		s.known.addSlice(old, slice{offset: from.offset, length: b.Size, stripe: NameOf(pack.Id), stripeOffset: offset})
		s.known.take(from.pack, b.Size, 0)
		s.known.noteMove(b, from.pack, from.offset, NameOf(pack.Id))
	default:
		s.point(b, pack, offset)
	}
	return old
}
