package consensus

import (
	"cmp"
	"context"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/tidewater-imaging/varve/internal/base/transport"
	"github.com/tidewater-imaging/varve/internal/metadata/consensus/backing"
	"github.com/tidewater-imaging/varve/internal/metadata/consensus/notary"
	"github.com/tidewater-imaging/varve/internal/metadata/consensus/quorum"
)

// maxUnappliedBytes bounds what one call of Vouch reads.
const maxUnappliedBytes = 64 << 20

// Vouch returns the group's voters, if this replica has applied every change of members in its log, and every command there
// that matters to the caller. Otherwise, or if it may have forgotten entries, it returns nil.
//
// A majority holds each committed entry. So if a majority of the same voters vouch, a View that each takes afterwards has
// all that matters of what was committed before they were asked, however far behind they are with the rest.
func (h *Host) Vouch(group uint64, matters func(command []byte) bool) (voters []uint64) {
	r, err := h.running(group)
	if err != nil {
		return nil
	}
	voters, entries := r.unapplied()
	for _, e := range entries {
		switch kind := e.GetType(); {
		case isCheckpoint(kind), kind == backing.EntryNaming:
		case kind != raftpb.EntryNormal, len(e.GetData()) > 0 && matters(e.GetData()):
			return nil
		}
	}
	return voters
}

// MayLack reports whether this replica's rows may lack a command that matters to the caller, and that was committed before its last
// recovery ended. Its node may have been told of such a one, or have applied it, and have forgotten that when it stopped.
func (h *Host) MayLack(group uint64, matters func(command []byte) bool) bool {
	r, err := h.running(group)
	if err != nil || r.returnedTo.Load() == nil {
		return false
	}
	floor := *r.returnedTo.Load()
	rows, err := h.readApplied(group)
	if err != nil {
		return true
	}
	reached := quorum.Position{Term: rows.Term, Index: rows.Index}
	if !reached.Before(floor) {
		return false
	}
	_, entries := r.unapplied()
	for _, e := range entries {
		if e.GetType() == raftpb.EntryNormal && len(e.GetData()) > 0 && matters(e.GetData()) {
			return true
		}
		reached = quorum.Position{Term: e.GetTerm(), Index: e.GetIndex()}
		if !reached.Before(floor) {
			return false
		}
	}
	return true
}

// unapplied returns the voters that the rows have, and all of the log after the rows, or else nothing.
func (r *replica) unapplied() (voters []uint64, entries []*raftpb.Entry) {
	h, group := r.host, r.group
	defer h.lock(group)() // Nobody drops or replaces the log meanwhile.
	if cmp.Or(h.stopped(), r.stopped()) != nil || r.unsettled.Load() {
		return nil, nil
	}
	applied, err := h.readApplied(group)
	if err != nil {
		return nil, nil
	}
	log := h.log.Reader(group)
	if last, _ := log.LastIndex(); last > applied.Index {
		entries, err = log.Entries(applied.Index+1, last+1, maxUnappliedBytes)
		if err != nil || uint64(len(entries)) < last-applied.Index {
			return nil, nil
		}
	}
	return applied.Voters, entries
}

// MissedRemovals is notary.MissedRemovals for this node's replica.
func (h *Host) MissedRemovals(ctx context.Context, machines []transport.Peer, machineOf func(transport.Peer) transport.Peer, group uint64) (snapshots []string, known bool) {
	status, _ := h.Status(group)
	asker := notary.Asker{Group: group, Applied: status.Applied, Self: status.Self.Peer(), Set: status.Notaries}
	return notary.MissedRemovals(ctx, h.config.Net, asker, machines, machineOf)
}
