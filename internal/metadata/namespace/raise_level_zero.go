package namespace

import (
	"slices"

	"github.com/tidewater-imaging/varve/internal/base/block"
	"github.com/tidewater-imaging/varve/internal/metadata/level"
	"github.com/tidewater-imaging/varve/internal/metadata/namespace/apply"
	"github.com/tidewater-imaging/varve/internal/metadata/tables"
	pb "github.com/tidewater-imaging/varve/proto/namespacepb"
	"github.com/tidewater-imaging/varve/proto/varvepb"
)

// At level 0 a pack was owed the scheme of its own kind only after some raises, which the header noted. This is how its entries
// apply, and how what they left weak is found.

// raiseChosen notes a raise of the copies or the stripe, which a commit can choose though the default protection does not.
// Where the default changes too, the weak blocks may have chosen nothing, and go to the new default.
func (s step) raiseChosen(before, after *varvepb.Settings) {
	h := s.Header
	copies := after.Copies.GetParity() > before.Copies.GetParity()
	stripes := after.Stripe.GetParity() > before.Stripe.GetParity()
	if s.LoggedBefore(apply.Format4) || h.PackBytes == 0 || !copies && !stripes {
		return
	}
	if h.RaisedIndex = s.Index; before.GetProtection() == after.GetProtection() {
		h.RaisesCopies, h.RaisesStripes = h.RaisesCopies || copies, h.RaisesStripes || stripes
	}
}

// chosenInstead returns the raised scheme of a pack's own kind, if that serves its blocks better than `owed`, or else nil.
func chosenInstead(h *pb.Header, stores *stores, had, owed *block.Scheme) *block.Scheme {
	var own *block.Scheme
	switch copies, stripe := h.Settings.GetCopies(), h.Settings.GetStripe(); {
	case h.RaisesCopies && had.GetData() == 1 && (copies.GetParity() > owed.GetParity() || stores.exposes(had, owed)):
		own = copies
	case h.RaisesStripes && had.GetData() > 1 && stripe.GetParity() >= owed.GetParity():
		own = stripe
	}
	if own.GetParity() <= had.GetParity() || block.Width(own) > stores.machines || stores.exposes(had, own) {
		return nil
	}
	return own
}

// weakAtLevelZero is whether `stronger` finds a scheme, by the rules of that level.
func weakAtLevelZero(h *pb.Header, stores *stores, row *pb.Pack, blockBytes uint32) bool {
	had, owed := row.Pack.GetScheme(), defaultFor(h.Settings, stores, row, blockBytes)
	return chosenInstead(h, stores, had, owed) != nil || stores.improves(had, owed)
}

// leftWeak reports whether a namespace that is still at level 0 has packs which are weaker than its present scheme of their kind.
// Its leader then makes a pass, whose last entry raises the level, however idle the namespace is.
func leftWeak(rows *tables.Reader, h *pb.Header) bool {
	return h.Level == level.Zero && h.SettingsIndex != 0 && slices.ContainsFunc(storedSchemes(rows), func(had *block.Scheme) bool {
		return had.GetParity() < ofItsKind(h.Settings, had).GetParity()
	})
}

// takeUpOldRaises comes just before the level rises.
func (s step) takeUpOldRaises() {
	if leftWeak(s.Rows, s.Header) {
		s.Header.RaisedIndex = s.Index
	}
}
