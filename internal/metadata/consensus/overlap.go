package consensus

import (
	"slices"

	"github.com/tidewater-imaging/varve/internal/metadata/consensus/quorum"
)

// As a rule a replica has one note out, and a node one call to each notary, so that all which gathers meanwhile shares the next.
// On slow disks a commit would so wait for six syncs. There notes and calls overlap, and a notary answers after one sync, which makes it two.

const (
	// overlapTicks after a note or a call, the next does not wait for its answer.
	overlapTicks = 5
	// maxOverlapping notes span the life of a proposal.
	maxOverlapping = 48
)

// laterNote was sent while backing.errand was out, and takes its place when that ends.
type laterNote struct {
	*errand
	noting extent
}

// overlapSlowNote takes what a majority has promised.
func (r *replica) overlapSlowNote(most extent) {
	b := &r.backing
	if r.host.loop.ticks < b.notedAt+overlapTicks || len(b.later) >= maxOverlapping {
		return
	}
	newest := b.noting
	if len(b.later) > 0 {
		newest = b.later[len(b.later)-1].noting
	}
	if most.index > newest.index && slices.ContainsFunc(b.errand.sets, quorum.IsStrict) && !r.lacksNotaries() {
		b.later = append(b.later, laterNote{r.sendNote(most), most})
	}
}

// heldByLaterNotes may be ahead of the first note, whose calls can have been lost.
func (r *replica) heldByLaterNotes() (held extent) {
	for _, n := range r.backing.later {
		if r.isHeld(n.noting, n.sets, n.hasAgreed, nobody) {
			held = held.join(n.noting)
		}
	}
	return held
}

// takeUpLaterNote is for when the first has ended. It passes over those that are needless by now.
func (b *backing) takeUpLaterNote(most extent) {
	for ; b.errand == nil && len(b.later) > 0; b.later = dropFirst(b.later) {
		if n := b.later[0]; b.backed.covers(n.noting) || b.backed.covers(most) {
			n.drop()
		} else {
			b.errand, b.noting = n.errand, n.noting
		}
	}
}

func (b *backing) dropNotes() {
	b.errand.drop()
	for _, n := range b.later {
		n.drop()
	}
	b.errand, b.later = nil, nil
}
