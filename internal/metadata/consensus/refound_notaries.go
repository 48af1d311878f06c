package consensus

import (
	"context"
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/tidewater-imaging/varve/internal/base/era"
	"github.com/tidewater-imaging/varve/internal/base/transport"
	"github.com/tidewater-imaging/varve/internal/metadata/consensus/notary"
	"github.com/tidewater-imaging/varve/internal/metadata/consensus/quorum"
	"github.com/tidewater-imaging/varve/proto/consensuspb"
)

// Whatever the old group decides without its survivor rests on a note (package backing). So its notaries can say what the survivor lacks,
// and once they hold a term of a later era they back nothing more: an old majority that still runs can neither commit nor read.

// fencedOut reports whether a notary's answer shows that the replica's era has ended. It then counts as no answer, so the
// replica never takes that term.
func (r *replica) fencedOut(answer *consensuspb.Note) bool {
	return era.OfTerm(answer.Term) > era.Of(r.last)
}

// Weigh returns the last entry that an heir of the node's retired replica would keep, and what it would say of the rest.
func (h *Host) Weigh(ctx context.Context, group uint64, next Refounding) (keep uint64, loss Loss) {
	defer h.lock(group)()
	remains, found := h.remains(group)
	applied, err := h.readApplied(group)
	if !found || err != nil {
		return remains.Committed, loss
	}
	keep, loss = h.weighTail(ctx, group, applied, next)
	return max(keep, remains.Committed), loss
}

// weighTail returns the last entry to keep of a survivor that has applied all that it knows to be committed.
//
// The entries after that were, as a rule, committed too. But a later leader may have replaced them, and given their versions to other
// commits. So they are kept only if the notaries show that none has. Those hear nothing of what the survivor acknowledged,
// so for one whose disk may be old they vouch only for the entries that they have noted.
func (h *Host) weighTail(ctx context.Context, group uint64, applied *consensuspb.Applied, next Refounding) (keep uint64, loss Loss) {
	remains, _ := h.remains(group)
	noted, known, proved := h.fenceNotaries(ctx, group, applied, next.Era)
	keep = applied.Index
	mayBeOld := next.OnlyCommitted || h.replica(group).unsettled.Load()
	if known && !mayBeOld && noted.Term <= remains.LastTerm && slices.Contains(applied.Voters, applied.Replica) && h.onlyCommands(group, keep+1, remains.LastIndex) {
		keep = remains.LastIndex
		loss.None = proved && !quorum.Position{Term: remains.LastTerm, Index: keep}.Before(noted)
	}
	// An entry of the note's term, and all before it, are those that were noted. The log may go on in a later term.
	for index := min(noted.Index, remains.LastIndex); known && index > keep; index-- {
		if term, err := h.log.Reader(group).Term(index); err == nil && term == noted.Term {
			keep = index
		}
	}
	keep = max(keep, next.Committed.Index)
	if !loss.None && era.Of(noted.Index) == era.Of(keep) {
		loss.Entries = max(noted.Index, keep) - keep
	}
	return keep, loss
}

// fenceNotaries returns the last entry that any has noted, and whether so many have answered that no other can have been.
// That takes them at their word. For a proof, a strict set must have answered as it would a restart, which bears old disks among them.
func (h *Host) fenceNotaries(ctx context.Context, group uint64, applied *consensuspb.Applied, next uint32) (last quorum.Position, known, proved bool) {
	set := quorum.NotariesFromWire(applied.Notaries)
	notes := notary.FenceAll(ctx, h.config.Net, set.Peers(), group, next)
	var all notary.Noted
	silent := map[transport.Peer]bool{}
	for i, note := range notes {
		if note == nil || note.LastTerm == notary.CannotTell {
			silent[set[i].Peer()] = true
		} else {
			all = all.With(note)
		}
	}
	// Another voter holds a decision in its log, of which its notary need know nothing.
	for _, voter := range applied.Voters {
		if set.Strict() && voter != applied.Replica {
			silent[ReplicaID(voter).Peer()] = true
		}
	}
	known = !set.CanNote(func(peer transport.Peer) bool { return silent[peer] })
	return all.Last, known, !set.Strict() || set.CanAnswer(transport.Peer{}, func(peer transport.Peer) bool { return !silent[peer] })
}

// onlyCommands reports whether some entries leave the voters and the notaries as they are.
func (h *Host) onlyCommands(group, first, last uint64) bool {
	changes := func(e *raftpb.Entry) bool { return e.GetType() != raftpb.EntryNormal && !isCheckpoint(e.GetType()) }
	for first <= last {
		entries, err := h.log.Reader(group).Entries(first, last+1, maxAppendBytes)
		if err != nil || slices.ContainsFunc(entries, changes) {
			return false
		}
		first += uint64(len(entries))
	}
	return true
}
