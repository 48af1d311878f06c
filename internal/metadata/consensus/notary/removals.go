package notary

import (
	"context"
	"slices"
	"time"

	"github.com/tidewater-imaging/varve/internal/base/era"
	"github.com/tidewater-imaging/varve/internal/base/transport"
	"github.com/tidewater-imaging/varve/internal/metadata/consensus/quorum"
	"github.com/tidewater-imaging/varve/proto/consensuspb"
)

// What a replica has applied is right even on an old disk, but for what has been removed since. So removals are recorded with the notaries.

// RecordRemoval tells one node of each machine that a group has removed something, in an entry up to `index`.
// It returns once enough have synced that, or else with those that have not.
func RecordRemoval(ctx context.Context, net *transport.Net, machines []transport.Peer, group, index uint64) (unheard []transport.Peer) {
	const relayAfter, relays = 100 * time.Millisecond, 6
	answers, awaited := make(chan transport.Peer, (1+relays)*len(machines)), 0
	send := func(peer, through transport.Peer) {
		notes := &consensuspb.Notes{Notes: []*consensuspb.Note{{Group: group, Removed: index}}}
		awaited++
		if through != peer {
			notes.PassTo = uint64(quorum.NewReplicaID(peer, 0))
		}
		net.Go(through, transport.Control, KindNotes, notes, CallTimeout, func(_ []byte, err error) {
			if err != nil {
				peer = transport.Peer{}
			}
			answers <- peer
		})
	}
	for _, peer := range machines {
		send(peer, peer)
	}
	var heard []transport.Peer
	unheard = slices.Clone(machines)
	for late := time.After(relayAfter); len(heard) < quorum.Recorders(len(machines)); {
		if awaited == 0 && late == nil {
			return unheard
		}
		select {
		case peer := <-answers:
			awaited--
			if i := slices.Index(unheard, peer); i >= 0 {
				heard, unheard = append(heard, peer), slices.Delete(unheard, i, i+1)
			}
		case <-late:
			late = nil
			for _, relay := range heard[:min(len(heard), relays)] {
				for _, peer := range unheard {
					send(peer, relay)
				}
			}
		case <-ctx.Done():
			return unheard
		}
	}
	return nil
}

// Asker is a replica that asks of its group's removals.
type Asker struct {
	Group, Applied uint64
	Self           transport.Peer
	// Set is the one that its rows name.
	Set quorum.Notaries
}

// LastRemoval returns an entry after which no acknowledged removal lies, if enough machines can tell. They must be enough of the
// replica's own set too, since nodes that have joined later know of no earlier removal. machineOf returns the one of `machines`
// that speaks for a node, or none if that has been removed.
//
// A cluster that is too small for a strict set records nothing. So the rows must have one, and enough of it must still be members.
func LastRemoval(
	ctx context.Context, net *transport.Net, asker Asker, machines []transport.Peer, machineOf func(transport.Peer) transport.Peer,
) (index uint64, known bool) {
	set := asker.Set
	var ofTheSet []transport.Peer
	for _, peer := range set.Peers() {
		if machine := machineOf(peer); slices.Contains(machines, machine) {
			ofTheSet = append(ofTheSet, machine)
		}
	}
	if !set.Strict() || len(ofTheSet) < quorum.LeastStrict {
		return 0, false
	}
	ctx, cancel := context.WithTimeout(ctx, answerTimeout)
	defer cancel()
	answered, fellows := 0, 0
	for machine, note := range askEach(ctx, net, machines, &consensuspb.Note{Group: asker.Group}) {
		if era.OfTerm(note.Term) > era.Of(asker.Applied) {
			return 0, false
		}
		index = max(index, note.Removed)
		if note.LastTerm == CannotTell {
			continue
		}
		answered++
		if machine != machineOf(asker.Self) && slices.Contains(ofTheSet, machine) && !replaces(machine, set) {
			fellows++
		}
		// A read waits for this, so the machines that are silent must not hold it up.
		if answered >= quorum.Confirmers(len(machines)) && 1+fellows >= quorum.Confirmers(len(set)) {
			return index, true
		}
	}
	return index, false
}

// replaces reports whether a peer is a new disk in the place of a member.
func replaces(peer transport.Peer, set quorum.Notaries) bool {
	return slices.ContainsFunc(set.Peers(), func(member transport.Peer) bool { return member.Node == peer.Node && member != peer })
}
