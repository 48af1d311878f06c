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
//
// On its disk a notary keeps only an index, after which no removal lies. By that alone a replica that has missed one removal could serve
// no snapshot at all. So it also has the latest snapshots' names in memory, and the replica does without just those.

// maxNamedRemovals of each group are remembered.
const maxNamedRemovals = 64

// namedRemovals are a group's latest, oldest first. No other lies after the entry `unnamed`.
type namedRemovals struct {
	named   []*consensuspb.Removal
	unnamed uint64
}

// lastUnnamedRemoval returns an entry after which the note names every removal that it tells of.
func lastUnnamedRemoval(note *consensuspb.Note) uint64 {
	if len(note.RemovedNamed) == 0 {
		return note.Removed
	}
	return note.RemovedUnnamed
}

// rememberNames must see each note before it is noted.
func (n *Notary) rememberNames(note *consensuspb.Note) {
	r, known := n.removals[note.Group]
	if !known && len(note.RemovedNamed) == 0 {
		return
	}
	if !known {
		r.unnamed = n.noted[note.Group].removed
	}
	r.unnamed = max(r.unnamed, lastUnnamedRemoval(note))
	for _, removal := range note.RemovedNamed {
		// A removal that is pending is repeated. Its first index covers it, since a name is never given again.
		isRepeat := slices.ContainsFunc(r.named, func(other *consensuspb.Removal) bool { return other.Snapshot == removal.Snapshot })
		if !isRepeat {
			r.named = append(r.named, removal)
		}
	}
	for len(r.named) > maxNamedRemovals {
		r.unnamed, r.named = max(r.unnamed, r.named[0].Index), r.named[1:]
	}
	n.removals[note.Group] = r
}

// RecordRemoval tells one node of each machine that a group has removed something, in an entry up to `index`: a snapshot, or with "" anything.
// It returns once enough have synced that, or else with those that have not.
func RecordRemoval(ctx context.Context, net *transport.Net, machines []transport.Peer, group, index uint64, snapshot string) (unheard []transport.Peer) {
	record := &consensuspb.Note{Group: group, Removed: index}
	if snapshot != "" {
		record.RemovedNamed = []*consensuspb.Removal{{Snapshot: snapshot, Index: index}}
	}
	const relayAfter, relays = 100 * time.Millisecond, 6
	answers, awaited := make(chan transport.Peer, (1+relays)*len(machines)), 0
	send := func(peer, through transport.Peer) {
		notes := &consensuspb.Notes{Notes: []*consensuspb.Note{record}}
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

// MissedRemovals returns the snapshots whose removals the replica may not have applied, if enough machines can name all that they know of.
// They must be enough of the replica's own set too, since nodes that have joined later know of no earlier removal. machineOf returns
// the one of `machines` that speaks for a node, or none if that has been removed.
//
// A cluster that is too small for a strict set records nothing. So the rows must have one, and enough of it must still be members.
func MissedRemovals(
	ctx context.Context, net *transport.Net, asker Asker, machines []transport.Peer, machineOf func(transport.Peer) transport.Peer,
) (snapshots []string, known bool) {
	set := asker.Set
	var ofTheSet []transport.Peer
	for _, peer := range set.Peers() {
		if machine := machineOf(peer); slices.Contains(machines, machine) {
			ofTheSet = append(ofTheSet, machine)
		}
	}
	if !set.Strict() || len(ofTheSet) < quorum.LeastStrict {
		return nil, false
	}
	ctx, cancel := context.WithTimeout(ctx, answerTimeout)
	defer cancel()
	answered, fellows := 0, 0
	for machine, note := range askEach(ctx, net, machines, &consensuspb.Note{Group: asker.Group}) {
		if era.OfTerm(note.Term) > era.Of(asker.Applied) {
			return nil, false
		}
		if note.LastTerm == CannotTell || lastUnnamedRemoval(note) > asker.Applied {
			continue
		}
		for _, removal := range note.RemovedNamed {
			if removal.Index > asker.Applied && !slices.Contains(snapshots, removal.Snapshot) {
				snapshots = append(snapshots, removal.Snapshot)
			}
		}
		answered++
		if machine != machineOf(asker.Self) && slices.Contains(ofTheSet, machine) && !replaces(machine, set) {
			fellows++
		}
		// A read waits for this, so the machines that are silent must not hold it up.
		if answered >= quorum.Confirmers(len(machines)) && 1+fellows >= quorum.Confirmers(len(set)) {
			return snapshots, true
		}
	}
	return nil, false
}

// replaces reports whether a peer is a new disk in the place of a member.
func replaces(peer transport.Peer, set quorum.Notaries) bool {
	return slices.ContainsFunc(set.Peers(), func(member transport.Peer) bool { return member.Node == peer.Node && member != peer })
}
