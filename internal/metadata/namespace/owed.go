package namespace

import (
	"cmp"
	"slices"

	"github.com/tidewater-imaging/varve/internal/base/block"
	"github.com/tidewater-imaging/varve/internal/metadata/level"
	"github.com/tidewater-imaging/varve/proto/blockpb"
	pb "github.com/tidewater-imaging/varve/proto/namespacepb"
	"github.com/tidewater-imaging/varve/proto/varvepb"
)

// A block is owed what the present settings give to each protection that a commit has asked of it. Its row remembers those,
// since its pack cannot: equal bytes share one, and upkeep may turn a stripe into copies. The gate, the queue for re-coding
// and the leader's pass all go by owed. Beside that, a pack is owed the present scheme of its own kind.

// asked is a set of protections, as Block.Asked has it.
type asked uint32

const (
	// askedDefault is for a commit that chose none, and follows the namespace's.
	askedDefault asked = 1 << iota
	askedAuto
	askedReplicated
	askedErasure
	// askedUnknown is for commits from before level 2, which left no record of what they asked.
	askedUnknown
	// perhapsErasure is for such commits that may have chosen a stripe which was raised before that level. It adds nothing to askedAll.
	perhapsErasure
	askedAll = askedUnknown<<1 - 1
)

// protections are in the order of their bits.
func protections() [4]string { return [...]string{"", block.Auto, block.Replicated, block.Erasure} }

func asking(protection string) asked {
	all := protections()
	return 1 << max(0, slices.Index(all[:], protection))
}

// owed returns the scheme that a block must have now, and whether copies must also wait to be re-coded.
// Copies stand in for a stripe for which the cluster has too few stores. If not even those fit it is left out, which may leave nil.
func (s *stores) owed(settings *varvepb.Settings, a asked, blockBytes uint32) (now *block.Scheme, recoded bool) {
	for i, protection := range protections() {
		if a>>i&1 == 0 {
			continue
		}
		scheme := block.SchemeFor(settings, protection, int(blockBytes))
		if !s.fit(scheme) {
			scheme = &block.Scheme{Data: 1, Parity: scheme.GetParity()}
		}
		if s.fit(scheme) {
			now = s.stronger(now, scheme)
		}
		recoded = recoded || cmp.Or(protection, settings.GetProtection()) == block.Auto
	}
	return now, recoded
}

// inDoubt raises a block's scheme to the parity of each kind that has been raised since level 2, if an earlier commit may have chosen
// that. An earlier raise counts only for the blocks that askedOf picks, and only if that takes no more room: the upgrade must not fill the disks.
func (s *stores) inDoubt(h *pb.Header, a asked, scheme *block.Scheme) *block.Scheme {
	var raised asked
	if h.RaisesCopies {
		raised |= askedReplicated
	}
	if h.RaisesStripes {
		raised |= askedErasure
	}
	if a&askedUnknown != 0 && raised != 0 {
		scheme = s.withParityOf(h.Settings, raised, scheme)
	}
	if stripe := h.Settings.GetStripe(); a&perhapsErasure != 0 && s.fit(stripe) && s.improves(scheme, stripe) && !takesMoreRoom(stripe, scheme) {
		return stripe
	}
	return scheme
}

func takesMoreRoom(a, b *block.Scheme) bool {
	return a.GetParity()*b.GetData() > b.GetParity()*a.GetData()
}

// withParityOf keeps a scheme's own kind where it can, since copies in place of a stripe would take several times the room. Nobody
// has asked for that stripe's width, so it is narrow enough to leave a machine to repair onto.
func (s *stores) withParityOf(settings *varvepb.Settings, kinds asked, scheme *block.Scheme) *block.Scheme {
	owed, _ := s.owed(settings, kinds, 1)
	if owed.GetParity() <= scheme.GetParity() {
		return scheme
	}
	data := min(int(scheme.GetData()), max(1, s.machines-1-int(owed.Parity)))
	if own := (&block.Scheme{Data: uint32(data), Parity: owed.Parity}); block.ValidScheme(own) && s.fit(own) && !s.exposes(scheme, own) {
		scheme = own
	}
	return s.stronger(scheme, owed)
}

// recodesQueue reports whether queued copies are to become stripes. They are in a replicated namespace too, where a commit has chosen auto.
func recodesQueue(h *pb.Header) bool {
	stripe := h.Settings.GetStripe()
	return block.Recodes(h.Settings) || h.Level >= level.Two && stripe.GetData() > 1 && stripe.Parity > h.Settings.GetCopies().GetParity()
}

// serves reports whether a pack gives one of its blocks all that a protection does, so that this need not be uploaded.
func (s *stores) serves(h *pb.Header, pack *packRow, protection string, blockBytes uint32) bool {
	if h.Level >= level.Two && pack.data == 1 && pack.recodableMs == 0 && pack.parity <= h.Settings.GetStripe().GetParity() {
		if _, recoded := s.owed(h.Settings, asking(protection), blockBytes); recoded && h.Settings.Stripe.Data > 1 {
			return false
		}
	}
	return s.covers(pack.Pack.GetScheme(), block.SchemeFor(h.Settings, protection, int(blockBytes)))
}

// askedOf returns what has been asked of a block, given the pack that it lies in. A row from before level 2 does not say, and
// then counts as having been asked all that could have brought it there.
func (s *stores) askedOf(h *pb.Header, row *pb.Block, pack *packRow) asked {
	if row.Asked != 0 || row.References == 0 {
		return asked(row.Asked)
	}
	settings := h.Settings
	a, raised := askedDefault|askedUnknown, pack.parity > row.ParityAsked && pack.name.number != 0
	// A raise may have made a stripe of copies. But to take every large block for such a one would turn them all into copies.
	if pack.data == 1 || raised && !block.IsLarge(settings, int(row.Size)) {
		a |= askedReplicated
	}
	switch {
	case pack.recodableMs != 0 || raised && block.Recodes(settings) && !block.IsLarge(settings, int(row.Size)):
		a |= askedAuto
	case pack.data > 1 && block.Recodes(settings) && !block.IsLarge(settings, int(row.Size)) && row.ParityAsked <= settings.Copies.Parity:
		a |= askedAuto
	case pack.data > 1 || raised && settings.GetStripe().GetData() > 1 && s.fit(settings.Stripe):
		a |= askedErasure
	}
	// A commit that chose the stripe has named the block too, and has asked for no less than its first parity.
	if h.OutgrownStripe != nil && row.References > 1 && row.ParityAsked >= *h.OutgrownStripe {
		a |= perhapsErasure
	}
	return a
}

// askedOf is that of the stores, for a row that the entry has read. It is empty before level 2.
func (s step) askedOf(row *pb.Block) asked {
	if s.Header.Level < level.Two || row.GetAsked() != 0 || row.GetReferences() == 0 {
		return asked(row.GetAsked())
	}
	return s.stores.askedOf(s.Header, row, s.blocks.namedPack(s.Rows, nameOf(row.Pack)))
}

// owedToSuccessor returns what a new pack must be at least, beyond `least`, to take a block over from its old one.
// A degraded pack gives way to a weaker only if that will be re-coded to as much as the old would be once its nodes are back.
func (s step) owedToSuccessor(row *pb.Block, old *packRow, least *block.Scheme) *block.Scheme {
	settings := s.Header.Settings
	if now, _ := s.stores.owed(settings, s.askedOf(row), row.Size); now != nil {
		least = s.stores.stronger(least, now)
	}
	least = s.stores.inDoubt(s.Header, s.askedOf(row), least)
	atLast := least.Parity
	if (old.data > 1 || old.recodableMs != 0) && block.Recodes(settings) && !s.stores.exposes(settings.Copies, settings.Stripe) {
		atLast = max(atLast, settings.Stripe.Parity)
	}
	if old.parity > atLast+countShards(old.Pack, s.stores.lost) {
		least = s.stores.stronger(least, old.Pack.GetScheme())
	}
	return least
}

// withItsKind raises what a pack is owed to the present scheme of its own kind, and of the kind that it should have.
func (s *stores) withItsKind(settings *varvepb.Settings, has, owed *block.Scheme) *block.Scheme {
	for _, scheme := range [...]*block.Scheme{has, owed} {
		if present := ofItsKind(settings, scheme); present.GetParity() > scheme.Parity && s.fit(present) {
			owed = s.stronger(owed, present)
		}
	}
	return owed
}

// staysQueued reports whether a block's new copies must wait to be re-coded for the sake of earlier commits.
func (s step) staysQueued(b *blockpb.Block, to *blockpb.Pack) bool {
	row := s.blocks.get(s.Rows, b.Sha256)
	if s.Header.Level < level.Two || row == nil {
		return false
	}
	old := s.blocks.namedPack(s.Rows, nameOf(row.Pack))
	_, recoded := s.stores.owed(s.Header.Settings, s.askedOf(row), row.Size)
	return recoded || old.recodableMs != 0 || s.leavesStripe(old, to)
}

// takeUpWeakBlocks comes as the level rises to 2, and calls for a pass if the earlier rules may have left any block below what it is owed.
func (s step) takeUpWeakBlocks(first *varvepb.Settings) {
	h, copies, stripe := s.Header, s.Header.Settings.GetCopies(), s.Header.Settings.GetStripe()
	changed, copiedBytes, belowStripe := h.SettingsIndex != 0, uint64(0), false
	if was := first.GetStripe(); was != nil && was.Parity < stripe.GetParity() && h.PackBytes > 0 {
		h.OutgrownStripe, h.RaisedIndex = new(was.Parity), s.Index
	}
	for l := range layouts(s.Rows, nil) {
		if had := l.sample.Scheme; had.Data == 1 {
			copiedBytes, belowStripe = copiedBytes+l.ShardBytes, belowStripe || had.Parity < stripe.GetParity()
		}
		if changed && l.sample.Scheme.Parity < max(copies.GetParity(), ofItsKind(h.Settings, l.sample.Scheme).GetParity()) {
			h.RaisedIndex = s.Index
		}
	}
	mayBeOwed := block.Recodes(h.Settings) || changed && stripe.GetData() > 1 && s.stores.fit(stripe)
	if belowStripe && copiedBytes > h.RecodablePackBytes && mayBeOwed {
		h.RaisedIndex = s.Index
	}
}
