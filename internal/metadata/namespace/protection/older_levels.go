package protection

import (
	"iter"
	"slices"

	"github.com/tidewater-imaging/varve/internal/base/block"
	"github.com/tidewater-imaging/varve/internal/metadata/level"
	pb "github.com/tidewater-imaging/varve/proto/namespacepb"
	"github.com/tidewater-imaging/varve/proto/varvepb"
)

// At level 0 a pack was owed the scheme of its own kind only after some raises, which the header noted. Below level 2 no row said what
// had been asked of a block. This is how those levels' entries apply, and how what they left weak is found.

// weakAtLevelZero is IsWeak by the rules of that level.
func (p Policy) weakAtLevelZero(row *pb.Pack, blockBytes uint32) bool {
	had, owed := row.Pack.GetScheme(), p.defaultFor(row, blockBytes)
	return p.ownKindServesBetter(had, owed) || p.improves(had, owed)
}

// ownKindServesBetter reports whether a pack's own kind has been raised, and serves its blocks better than `owed`.
func (p Policy) ownKindServesBetter(had, owed *block.Scheme) bool {
	h := p.header
	var own *block.Scheme
	switch copies, stripe := h.Settings.GetCopies(), h.Settings.GetStripe(); {
	case h.RaisesCopies && had.GetData() == 1 && (copies.GetParity() > owed.GetParity() || p.Exposes(had, owed)):
		own = copies
	case h.RaisesStripes && had.GetData() > 1 && stripe.GetParity() >= owed.GetParity():
		own = stripe
	}
	return p.improves(had, own) && p.fit(own)
}

// LeftWeak reports whether a namespace that is still at level 0 has packs which are weaker than its present scheme of their kind.
// Its leader then makes a pass, whose last entry raises the level, however idle the namespace is.
func LeftWeak(h *pb.Header, storedSchemes func() []*block.Scheme) bool {
	return h.Level == level.Zero && h.SettingsIndex != 0 && slices.ContainsFunc(storedSchemes(), Policy{header: h}.belowItsKind)
}

// TakeUpWeakBlocks comes as the level rises to 2, at an index. It calls for a pass if the earlier rules may have left any block below
// what it is owed. `first` are the settings that the namespace began with, and `stored` yields each layout's scheme and the bytes of a shard in all its packs.
func (p Policy) TakeUpWeakBlocks(index uint64, first *varvepb.Settings, stored iter.Seq2[*block.Scheme, uint64]) {
	h, copies, stripe := p.header, p.header.Settings.GetCopies(), p.header.Settings.GetStripe()
	changed, copiedBytes, belowStripe := h.SettingsIndex != 0, uint64(0), false
	if was := first.GetStripe(); was != nil && was.Parity < stripe.GetParity() && h.PackBytes > 0 {
		h.OutgrownStripe, h.RaisedIndex = new(was.Parity), index
	}
	for had, shardBytes := range stored {
		if had.Data == 1 {
			copiedBytes, belowStripe = copiedBytes+shardBytes, belowStripe || had.Parity < stripe.GetParity()
		}
		if changed && (had.Parity < copies.GetParity() || p.belowItsKind(had)) {
			h.RaisedIndex = index
		}
	}
	mayBeOwed := block.Recodes(h.Settings) || changed && stripe.GetData() > 1 && p.fit(stripe)
	if belowStripe && copiedBytes > h.RecodablePackBytes && mayBeOwed {
		h.RaisedIndex = index
	}
}
