package consensus

import (
	"slices"

	"github.com/tidewater-imaging/varve/internal/metadata/consensus/quorum"
	"github.com/tidewater-imaging/varve/proto/consensuspb"
)

// A fresh read shares the notes of commits, and so their syncs. But all that it needs of a notary is that this knows of no later start or era.
// So while a note is slow, reads take a look instead: a question that changes nothing, and waits for no disk. model/look.pml checks this.

// slowNoteTicks have passed at least one whole tick.
const slowNoteTicks = 2

// look is the errand of reads that have overtaken a note.
type look struct {
	*errand
	round uint64
}

// lookPastSlowNote takes the last round that a majority has echoed.
func (r *replica) lookPastSlowNote(echoed uint64) {
	b := &r.backing
	if l := b.look; l.errand != nil && r.isHeld(extent{read: l.round}, l.sets, l.hasAgreed, nobody) {
		// The wait of a commit must go on being counted.
		if b.backed.read = max(b.backed.read, l.round); b.backed.covers(b.noting) {
			r.endWait()
		}
	}
	if b.look.round <= b.backed.read || len(r.reads.asked) == 0 {
		b.dropLook()
	}
	if b.look.errand != nil || b.errand == nil || b.waitedTicks < slowNoteTicks || echoed <= b.backed.read || len(r.reads.asked) == 0 {
		return
	}
	// Under a set of level 1 a read waits for the note.
	if sets := r.notarySets(); slices.ContainsFunc(sets, quorum.IsStrict) {
		b.look = look{round: echoed, errand: r.newErrand(&consensuspb.Note{Starts: r.promisedStarts()}, sets, func(answer *consensuspb.Note) {
			if len(answer.Starts) > 0 {
				b.dropLook()
			}
		})}
		b.look.onlyLooks, b.look.relays = true, b.errand.relays
		b.look.send()
	}
}

func (b *backing) dropLook() {
	b.look.drop()
	b.look = look{}
}
