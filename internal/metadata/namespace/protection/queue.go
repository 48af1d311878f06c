package protection

import (
	"cmp"

	"github.com/tidewater-imaging/varve/internal/base/block"
	"github.com/tidewater-imaging/varve/internal/metadata/level"
	pb "github.com/tidewater-imaging/varve/proto/namespacepb"
)

// Under the protection "auto" a small block is written as copies, which wait in a queue until upkeep re-codes many into one stripe.

// IsAuto reports whether a commit's choice comes to that protection.
func (p Policy) IsAuto(choice string) bool {
	return cmp.Or(choice, p.header.Settings.GetProtection()) == block.Auto
}

// endsInStripes reports whether the small blocks of commits that choose nothing do.
func (p Policy) endsInStripes() bool {
	settings := p.header.Settings
	return block.Recodes(settings) && !p.Exposes(settings.Copies, settings.Stripe)
}

// RecodesQueue reports whether queued copies are to become stripes. They are in a replicated namespace too, where a commit has chosen auto.
func RecodesQueue(h *pb.Header) bool {
	stripe := h.Settings.GetStripe()
	stripeIsStronger := stripe.GetData() > 1 && stripe.Parity > h.Settings.GetCopies().GetParity()
	return block.Recodes(h.Settings) || h.Level >= level.Two && stripeIsStronger
}

// RecodesNow reports whether the stores and their zones allow that, too.
func (p Policy) RecodesNow() bool {
	settings := p.header.Settings
	wanted := block.Recodes(settings) || RecodesQueue(p.header) && p.fit(settings.Stripe)
	return wanted && !p.Exposes(settings.Copies, settings.Stripe)
}

// StaysQueued reports whether a block's new copies must wait to be re-coded for the sake of earlier commits.
func (p Policy) StaysQueued(asked Asked, blockBytes uint32, old Pack, to *block.Scheme) bool {
	_, recoded := p.Owed(asked, blockBytes)
	return recoded || p.KeepsWaiting(old, to)
}

// KeepsWaiting reports whether a block that moves must wait to be re-coded for the sake of the pack that it leaves. That is so if it
// was queued, or goes from a stripe to copies that the namespace's stripe can take the place of again.
func (p Policy) KeepsWaiting(from Pack, to *block.Scheme) bool {
	settings := p.header.Settings
	leavesStripe := from.Data > 1 && to.Data == 1 && p.header.Level >= level.One
	return from.Queued || leavesStripe && block.Recodes(settings) && to.Parity <= settings.Stripe.Parity
}
