package consensus

import (
	"context"
	"slices"

	"github.com/tidewater-imaging/varve/internal/base/era"
	"github.com/tidewater-imaging/varve/internal/base/transport"
	"github.com/tidewater-imaging/varve/proto/consensuspb"
)

// What a replica has applied is right even on an old disk, but for what has been removed since. A group that waits lacks the answers
// of its set, so removals are recorded more widely: on so many of all machines that any who can confirm a replica have three in common
// with them. model/removals.pml checks this.

// confirmers of so many machines are left after the loss of a replica and all that its blocks' protection covers, if three are.
func confirmers(machines int) int { return max(FaultyDisks+1, min(machines/2+1, machines-3)) }

func recorders(machines int) int { return machines - confirmers(machines) + FaultyDisks + 1 }

// RecordRemoval tells one node of each machine that a group has removed something, in an entry up to `index`.
// It returns once enough have synced that, or else with those that have not.
func RecordRemoval(ctx context.Context, net *transport.Net, machines []transport.Peer, group, index uint64) (unheard []transport.Peer) {
	notes, answers := &consensuspb.Notes{Notes: []*consensuspb.Note{{Group: group, Removed: index}}}, make(chan transport.Peer, len(machines))
	for _, peer := range machines {
		net.Go(peer, transport.Control, kindNotes, notes, notePatience, func(_ []byte, err error) {
			if err != nil {
				peer = transport.Peer{}
			}
			answers <- peer
		})
	}
	unheard = slices.Clone(machines)
	for range machines {
		select {
		case heard := <-answers:
			unheard = slices.DeleteFunc(unheard, func(peer transport.Peer) bool { return peer == heard })
			if len(machines)-len(unheard) >= recorders(len(machines)) {
				return nil
			}
		case <-ctx.Done():
			return unheard
		}
	}
	return unheard
}

// LastRemoval returns an entry after which no acknowledged removal lies, if enough machines can tell. Two of them must be others of the
// replica's own set, since nodes that have joined later know of no earlier removal. Rows without a strict set may lack one that was never recorded.
func (h *Host) LastRemoval(ctx context.Context, machines []transport.Peer, group uint64) (index uint64, known bool) {
	status, _ := h.Status(group)
	set := Notaries(status.Notaries)
	if !set.Strict() || len(machines) < LeastStrict {
		return 0, false
	}
	answered, ofTheSet := 0, 0
	for i, note := range tellNotaries(ctx, h.config.Net, machines, &consensuspb.Note{Group: group}) {
		if era.OfTerm(note.GetTerm()) > era.Of(status.Applied) {
			return 0, false
		}
		if index = max(index, note.GetRemoved()); note == nil || note.LastTerm == cannotTell {
			continue
		}
		if answered++; machines[i] != status.Self.Peer() && slices.Contains(set.peers(), machines[i]) {
			ofTheSet++
		}
	}
	return index, answered >= confirmers(len(machines)) && ofTheSet >= FaultyDisks
}
