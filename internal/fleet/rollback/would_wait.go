package rollback

import (
	"context"
	"slices"

	"github.com/tidewater-imaging/varve/internal/base/errs"
	"github.com/tidewater-imaging/varve/internal/base/transport"
	"github.com/tidewater-imaging/varve/internal/metadata/consensus"
	"github.com/tidewater-imaging/varve/internal/metadata/consensus/notary"
	"github.com/tidewater-imaging/varve/internal/metadata/consensus/quorum"
)

// A group that is idle has not noticed whom it lacks, so an operator's question works out what its next commit would meet.

// jammedNotaries returns those that answer and cannot save a note, among the notaries of groups that lack somebody already.
// One that is only slow does not count.
func (w *Witness) jammedNotaries(host *consensus.Host, away map[uint32]bool) map[transport.Peer]bool {
	isAway := func(id consensus.ReplicaID) bool { return away[id.Peer().Node] }
	var needed []transport.Peer
	for _, group := range host.Groups() {
		if status, _ := host.Status(group); slices.ContainsFunc(status.Voters, isAway) || slices.ContainsFunc(status.Notaries, isAway) {
			needed = append(needed, convert(slices.DeleteFunc(slices.Clone(status.Notaries), isAway), consensus.ReplicaID.Peer)...)
		}
	}
	ctx, cancel := context.WithTimeout(context.Background(), answerTime/2)
	defer cancel()
	jammed := map[transport.Peer]bool{}
	for peer, err := range notary.Try(ctx, w.Net, needed) {
		jammed[peer] = errs.Is(err, errs.Full)
	}
	return jammed
}

// wouldWaitFor returns those that a group with a majority lacks, if too few are left to decide.
func wouldWaitFor(host *consensus.Host, group uint64, away map[uint32]bool, jammed map[transport.Peer]bool) []transport.Peer {
	status, _ := host.Status(group)
	if status.Stopped != nil || status.Recovering || away[status.Self.Peer().Node] {
		return nil
	}
	set := quorum.Notaries(status.Notaries)
	holds := func(peer transport.Peer) bool {
		// In a strict set a voter's log stands for its note.
		logs := set.Strict() && slices.ContainsFunc(status.Voters, func(voter consensus.ReplicaID) bool { return voter.Peer() == peer })
		return !away[peer.Node] && (logs || !jammed[peer])
	}
	voters := slices.DeleteFunc(convert(status.Voters, consensus.ReplicaID.Peer), func(peer transport.Peer) bool { return !away[peer.Node] })
	if quorum.Blocks(len(voters), len(status.Voters)) || set.CanNote(holds) {
		return nil
	}
	if set.Strict() {
		return slices.DeleteFunc(convert(status.Notaries, consensus.ReplicaID.Peer), holds)
	}
	return voters
}
