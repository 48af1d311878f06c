package blocks

import (
	"fmt"

	"github.com/tidewater-imaging/varve/internal/base/block"
	"github.com/tidewater-imaging/varve/internal/metadata/level"
	"github.com/tidewater-imaging/varve/internal/metadata/namespace/protection"
	"github.com/tidewater-imaging/varve/internal/metadata/tables"
	"github.com/tidewater-imaging/varve/proto/blockpb"
	pb "github.com/tidewater-imaging/varve/proto/namespacepb"
)

// This file brings the facts in the rows to package protection, which says what a block is owed.

func (s *Stores) Policy(h *pb.Header) protection.Policy { return protection.Of(h, &s.Spread) }

func (s *Step) policy() protection.Policy { return s.stores.Policy(s.Header) }

func (p *flatPack) facts() protection.Pack {
	return protection.Pack{Data: p.data, Parity: p.parity, Queued: p.recodableMs != 0, NeverStored: p.name.number == 0}
}

// askedOf is that of the policy, for a row that the entry has read. It is empty before level 2.
func (s *Step) askedOf(row *pb.Block) protection.Asked {
	if s.Header.Level < level.Two || row.GetAsked() != 0 || row.GetReferences() == 0 {
		return protection.Asked(row.GetAsked())
	}
	return s.policy().AskedOf(row, s.known.namedPack(s.Rows, NameOf(row.Pack)).facts())
}

// checkStrength returns the scheme that a commit's pack is owed, and whether it has it. A batch's pack is shared.
func (s *Step) checkStrength(pack *blockpb.Pack, choice string, shared bool) (*block.Scheme, error) {
	policy := s.policy()
	var owed *block.Scheme
	for _, b := range pack.Blocks {
		row := s.known.Get(s.Rows, b.Sha256)
		if row == nil {
			owed = policy.ForUpload(owed, choice, b.Size, nil)
			continue
		}
		old := s.known.pack(s.Rows, row.Pack)
		owed = policy.ForUpload(owed, choice, b.Size, &protection.Copy{
			Row: row, Asked: s.askedOf(row), Scheme: old.Pack.GetScheme(), Queued: old.recodableMs != 0,
			Whole: s.stores.Whole(old.Pack), LostShards: countShards(old.Pack, s.stores.lost),
			MayStay: shared, GivesWay: !shared || s.takesOver(pack, b),
		})
	}
	owed, admitted := policy.Admits(pack, owed)
	if !admitted {
		return owed, fmt.Errorf("a pack is %s and should be %s", block.FormatScheme(pack.Scheme), block.FormatScheme(owed))
	}
	return owed, nil
}

// staysQueued reports whether a block's new copies must wait to be re-coded for the sake of earlier commits.
func (s *Step) staysQueued(b *blockpb.Block, to *blockpb.Pack) bool {
	row := s.known.Get(s.Rows, b.Sha256)
	if s.Header.Level < level.Two || row == nil {
		return false
	}
	old := s.known.namedPack(s.Rows, NameOf(row.Pack))
	return s.policy().StaysQueued(s.askedOf(row), row.Size, old.facts(), to.Scheme)
}

// LeftWeak reports whether level 0 has left packs that call for a pass.
func LeftWeak(rows *tables.Reader, h *pb.Header) bool {
	return protection.LeftWeak(h, func() []*block.Scheme { return storedSchemes(rows) })
}

// TakeUpWeakBlocks comes just before the level rises to that of an entry. It calls for a pass if the rules that end may have left a block weak.
func (s *Step) TakeUpWeakBlocks(entry *pb.Entry) {
	if LeftWeak(s.Rows, s.Header) {
		s.Header.RaisedIndex = s.Index
	}
	if s.Header.Level >= level.Two || entry.Level < level.Two {
		return
	}
	s.policy().TakeUpWeakBlocks(s.Index, entry.FirstSettings, func(yield func(*block.Scheme, uint64) bool) {
		for l := range layouts(s.Rows, nil) {
			if !yield(l.sample.Scheme, l.ShardBytes) {
				return
			}
		}
	})
}
