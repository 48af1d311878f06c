package protection

import (
	"cmp"
	"slices"

	"github.com/tidewater-imaging/varve/internal/base/block"
	"github.com/tidewater-imaging/varve/internal/metadata/level"
	"github.com/tidewater-imaging/varve/internal/metadata/namespace/apply"
	pb "github.com/tidewater-imaging/varve/proto/namespacepb"
	"github.com/tidewater-imaging/varve/proto/varvepb"
)

// When protection is raised, the header notes the entry. The leader then goes through all packs, has the weaker blocks
// moved to new ones, and says so with that entry's index. A later raise, or a weak pack that upkeep has made meanwhile,
// changes the index, and so calls for another pass.

// NoteRaise comes before the settings change. The copies and the stripe count whatever the default is, since a commit can choose either.
func NoteRaise(entry *apply.Context, after *varvepb.Settings) {
	h, before := entry.Header, entry.Header.Settings
	if h.PackBytes == 0 {
		return
	}
	if raisesDefault(before, after) {
		h.RaisedIndex = entry.Index
	}
	copies := after.Copies.GetParity() > before.Copies.GetParity()
	stripes := after.Stripe.GetParity() > before.Stripe.GetParity()
	if !copies && !stripes || entry.LoggedBefore(apply.Format4) && h.Level == level.Zero {
		return
	}
	h.RaisedIndex = entry.Index
	// Level 0 noted the kinds only if the default stayed. Else the weak blocks may have chosen nothing, and go to the new default.
	notedAtZero := h.Level == level.Zero && before.GetProtection() == after.GetProtection()
	if h.Level >= level.Two || notedAtZero {
		h.RaisesCopies, h.RaisesStripes = h.RaisesCopies || copies, h.RaisesStripes || stripes
	}
}

// raisesDefault reports whether some block of the default protection would survive more losses under the new settings.
func raisesDefault(before, after *varvepb.Settings) bool {
	for _, bytes := range []int{1, block.MaxBytes} {
		if block.SchemeFor(after, "", bytes).GetParity() > block.SchemeFor(before, "", bytes).GetParity() {
			return true
		}
	}
	return false
}

// defaultFor returns the scheme that a block of this pack would have, had its commit chosen none.
func (p Policy) defaultFor(row *pb.Pack, blockBytes uint32) *block.Scheme {
	// Small blocks end in stripes, and these are not in the queue for that.
	if row.RecodableMs == 0 && p.endsInStripes() {
		return p.header.Settings.Stripe
	}
	return block.SchemeFor(p.header.Settings, "", int(blockBytes))
}

// RaiseTo returns the scheme that a block of this pack should move to, or nil if there is none for now. A raise gives it as much as
// the default does, as much as the namespace's present scheme of its pack's kind, and all that it is owed.
func (p Policy) RaiseTo(row *pb.Pack, blockBytes uint32, asked Asked) *block.Scheme {
	had, known := row.Pack.GetScheme(), p.raiseAsKnown(row, blockBytes, asked)
	if scheme := p.inDoubt(asked, cmp.Or(known, had)); scheme.GetParity() > had.GetParity() {
		return scheme
	}
	return known
}

func (p Policy) raiseAsKnown(row *pb.Pack, blockBytes uint32, asked Asked) *block.Scheme {
	had := row.Pack.GetScheme()
	usual, own := p.defaultFor(row, blockBytes), p.ofItsKind(had)
	// Of two that are as strong, the stripe takes less room.
	ownServesBetter := own.GetParity() > usual.GetParity() || own.GetParity() == usual.GetParity() && had.GetData() > 1
	switch owed, _ := p.Owed(asked, blockBytes); {
	case owed.GetParity() > max(had.GetParity(), usual.GetParity(), own.GetParity()):
		return p.stronger(had, owed)
	case p.improves(had, own) && p.fit(own) && (ownServesBetter || !p.improves(had, usual)):
		return own
	case own.GetParity() > usual.GetParity() && had.GetData() > 1:
		// It has to wait for its own. Meanwhile it gets the default's parity, but as a stripe, or else it would be owed no more.
		if meanwhile := (&block.Scheme{Data: had.Data, Parity: usual.GetParity()}); p.improves(had, meanwhile) && p.fit(meanwhile) {
			return meanwhile
		}
	case p.improves(had, usual):
		return usual
	}
	return nil
}

// RaiseInPass is RaiseTo for the leader's pass, which also takes the queued copies that are older than the settings. A re-coding
// of those into the stripe of that time may be on its way, and nothing would follow it if it arrived after the pass.
func (p Policy) RaiseInPass(row *pb.Pack, blockBytes uint32, asked Asked) *block.Scheme {
	if row.Pack == nil {
		return nil
	}
	if p.header.Level < level.Two {
		asked = 0
	}
	owed := p.RaiseTo(row, blockBytes, asked)
	if owed == nil && row.RecodableMs != 0 && row.Pack.GetId().GetLease() < p.header.SettingsIndex {
		return p.RaiseTo(&pb.Pack{Pack: row.Pack}, blockBytes, asked)
	}
	return owed
}

// MayBeWeak reports whether a pack that upkeep has just made is worth asking IsWeak about.
func (p Policy) MayBeWeak(scheme *block.Scheme) bool {
	return p.header.RaisedIndex != 0 || p.header.Level >= level.Two && p.belowItsKind(scheme)
}

// IsWeak reports whether a pass would move a block of this pack. A block's own row is dear to find, so `asked` is called only if that could matter.
func (p Policy) IsWeak(row *pb.Pack, blockBytes uint32, asked func() Asked) bool {
	switch {
	case p.header.Level == level.Zero:
		return p.weakAtLevelZero(row, blockBytes)
	case p.RaiseTo(row, blockBytes, 0) != nil:
		return true
	case p.header.Level < level.Two || p.RaiseTo(row, blockBytes, AskedAll) == nil:
		return false
	}
	return p.RaiseTo(row, blockBytes, asked()) != nil
}

func (p Policy) belowItsKind(had *block.Scheme) bool {
	return had.GetParity() < p.ofItsKind(had).GetParity()
}

// AwaitsZones reports whether a pack is owed a scheme for which there are too few zones or stores. It goes by the pack's scheme alone,
// and takes it to have blocks of every size.
func (p Policy) AwaitsZones(had *block.Scheme) bool {
	own := p.ofItsKind(had)
	if p.belowItsKind(had) && !p.fit(own) {
		return true
	}
	return slices.ContainsFunc(append(block.SchemesInUse(p.header.Settings), own), func(owed *block.Scheme) bool {
		return owed.GetParity() > had.GetParity() && p.Exposes(had, owed)
	})
}
