package backing

import (
	"slices"

	"github.com/tidewater-imaging/varve/internal/metadata/consensus/notary"
	"github.com/tidewater-imaging/varve/internal/metadata/consensus/quorum"
	"github.com/tidewater-imaging/varve/proto/consensuspb"
)

// All that a fresh read needs of a notary is that this knows of no later start or era. So it sends a read check: a question that changes
// nothing, and waits for no disk. That leaves together with the request for the voters' echoes, so the read takes one round trip.
// A check must be sent after its round has begun, and counts only with the echoes of the starts that it has named. model/read_check.pml
// checks this. If checks are slow, the read is noted as a commit is, so that the group can say whom it waits for.

const (
	// SlowNoteTicks have passed at least one whole tick.
	SlowNoteTicks = 2
	// maxReadChecks may be out. The rounds that begin meanwhile share the next.
	maxReadChecks = 8
)

// readCheck is the request for a round of reads, and for all before it.
type readCheck struct {
	*Request
	round uint64
}

// countReadChecks takes the last round that a majority has echoed.
func (b *Backing) countReadChecks(echoed uint64) {
	b.readChecks = slices.DeleteFunc(b.readChecks, func(check readCheck) bool {
		if !b.namesThePromisedStarts(check.note) {
			check.drop()
		}
		return check.dropped
	})
	for _, check := range b.readChecks {
		round := min(check.round, echoed)
		if round > b.backed.Read && b.isHeld(Extent{Read: round}, check.Sets, check.HasAgreed, nobody) {
			b.backed.Read = round
			// The wait of a commit must go on being counted.
			if b.backed.covers(b.noting) {
				b.EndWait()
			}
		}
	}
}

// checkReads sends a check for the last round, unless the voters are likely to be enough.
func (b *Backing) checkReads(state State) {
	if !state.Reading {
		b.dropReadChecks()
		return
	}
	for len(b.readChecks) > 0 && b.readChecks[0].round <= b.backed.Read {
		b.readChecks[0].drop()
		b.readChecks = slices.Delete(b.readChecks, 0, 1)
	}
	checked := b.backed.Read
	if len(b.readChecks) > 0 {
		checked = b.readChecks[len(b.readChecks)-1].round
	}
	if b.round <= checked || len(b.readChecks) >= maxReadChecks {
		return
	}
	needsNotaries := b.overdue || b.note != nil || b.votersAreTooFew() || b.lacksSuspect(Extent{Read: b.round})
	// A set of level 1 counts only notes.
	if sets := b.sets(); needsNotaries && slices.ContainsFunc(sets, quorum.IsStrict) {
		b.sendReadCheck(state.Group, sets)
	}
}

func (b *Backing) sendReadCheck(group uint64, sets [][]uint64) {
	question := &consensuspb.Note{Group: group, Starts: b.promisedStarts()}
	request := b.outbox.NewRequest(b.replica, question, sets, func(answer *consensuspb.Note) {
		if len(answer.Starts) > 0 {
			b.dropReadChecks()
		}
	})
	request.kind, request.Relays = notary.KindReadCheck, b.relays()
	b.readChecks = append(b.readChecks, readCheck{request, b.round})
	b.sendToFew(request, Extent{Read: b.backed.Read})
}

// readChecksSuffice reports whether the reads that wait can do without a note for now.
func (b *Backing) readChecksSuffice() bool {
	return len(b.readChecks) > 0 && !b.readChecks[0].isSlow()
}

func (b *Backing) dropReadChecks() {
	for _, check := range b.readChecks {
		check.drop()
	}
	b.readChecks = slices.Delete(b.readChecks, 0, len(b.readChecks))
}
