package backing

import (
	"slices"

	"github.com/tidewater-imaging/varve/internal/metadata/consensus/quorum"
)

// An entry does not wait for the note of the one before it, nor a call for the answer to the last, unless a few are out already.
// Beyond those they overlap only if they are slow, so that on slow disks a commit waits for no more of the notaries' syncs than it must.

const (
	// OverlapTicks after a note or a call, the next does not wait for its answer.
	OverlapTicks = 5
	// freelyOverlapping notes may follow the first at once.
	freelyOverlapping = 3
	// maxOverlapping notes span the life of a proposal.
	maxOverlapping = 48
)

// laterNote was sent while Backing.note was out, and takes its place when that ends.
type laterNote struct {
	*Request
	noting Extent
}

// LaterNotes returns how many are out beside Note.
func (b *Backing) LaterNotes() int { return len(b.later) }

// overlapNote takes what a majority has promised.
func (b *Backing) overlapNote(most Extent) {
	isDue := b.LaterNotes() < freelyOverlapping || b.outbox.ticks >= b.notedAt+OverlapTicks
	if !isDue || b.LaterNotes() >= maxOverlapping {
		return
	}
	newest := b.noting
	if len(b.later) > 0 {
		newest = b.later[len(b.later)-1].noting
	}
	if most.Index > newest.Index && slices.ContainsFunc(b.note.Sets, quorum.IsStrict) && !b.LacksNotaries() {
		b.later = append(b.later, laterNote{b.sendNote(most), most})
	}
}

// heldByLaterNotes may be ahead of the first note, whose calls can have been lost.
func (b *Backing) heldByLaterNotes() (held Extent) {
	for _, n := range b.later {
		if b.isHeld(n.noting, n.Sets, n.HasAgreed, nobody) {
			held = held.join(n.noting)
		}
	}
	return held
}

// takeUpLaterNote is for when the first has ended. It passes over those that are needless by now.
func (b *Backing) takeUpLaterNote(most Extent) {
	for b.note == nil && len(b.later) > 0 {
		next := b.later[0]
		b.later = slices.Delete(b.later, 0, 1)
		if b.backed.covers(next.noting) || b.backed.covers(most) {
			next.drop()
		} else {
			b.note, b.noting = next.Request, next.noting
		}
	}
}

func (b *Backing) dropNotes() {
	b.note.drop()
	for _, n := range b.later {
		n.drop()
	}
	b.note, b.later = nil, nil
}
