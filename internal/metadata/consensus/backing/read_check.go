package backing

import (
	"slices"

	"github.com/tidewater-imaging/varve/internal/metadata/consensus/notary"
	"github.com/tidewater-imaging/varve/internal/metadata/consensus/quorum"
	"github.com/tidewater-imaging/varve/proto/consensuspb"
)

// A fresh read shares the notes of commits, and so their syncs. But all that it needs of a notary is that this knows of no later start or era.
// So while a note is slow, reads send a read check instead: a question that changes nothing, and waits for no disk. model/read_check.pml checks this.

// SlowNoteTicks have passed at least one whole tick.
const SlowNoteTicks = 2

// readCheck is the request of a round of reads that has overtaken a note.
type readCheck struct {
	*Request
	round uint64
}

// checkReadsPastSlowNote takes the last round that a majority has echoed.
func (b *Backing) checkReadsPastSlowNote(echoed uint64) {
	if check := b.readCheck; check.Request != nil && b.isHeld(Extent{Read: check.round}, check.Sets, check.HasAgreed, nobody) {
		b.backed.Read = max(b.backed.Read, check.round)
		// The wait of a commit must go on being counted.
		if b.backed.covers(b.noting) {
			b.EndWait()
		}
	}
	state := b.replica.State()
	if b.readCheck.round <= b.backed.Read || !state.Reading {
		b.dropReadCheck()
	}
	noteIsSlow := b.note != nil && b.waitedTicks >= SlowNoteTicks
	readsWait := state.Reading && echoed > b.backed.Read
	if noteIsSlow && readsWait && b.readCheck.Request == nil {
		b.sendReadCheck(state.Group, echoed)
	}
}

func (b *Backing) sendReadCheck(group, round uint64) {
	sets := b.sets()
	if !slices.ContainsFunc(sets, quorum.IsStrict) {
		return // A node of level 1 knows no read checks.
	}
	question := &consensuspb.Note{Group: group, Starts: b.promisedStarts()}
	request := b.outbox.NewRequest(b.replica, question, sets, func(answer *consensuspb.Note) {
		if len(answer.Starts) > 0 {
			b.dropReadCheck()
		}
	})
	request.kind, request.Relays = notary.KindReadCheck, b.note.Relays
	b.readCheck = readCheck{request, round}
	request.Send()
}

func (b *Backing) dropReadCheck() {
	b.readCheck.drop()
	b.readCheck = readCheck{}
}
