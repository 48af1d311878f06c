package consensus

import (
	"slices"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/tidewater-imaging/varve/internal/transport"
	"github.com/tidewater-imaging/varve/proto/consensuspb"
)

// A disk that was stopped cleanly has forgotten nothing, unless its node has run from another image since. So a run
// ends probation only once the nodes of the voters that answered have recorded it, and those are a majority without it.
// A later run finds one of them in any majority of those voters, provided that it has not forgotten.
//
// A replica whose start is proven is therefore acquitted as soon as such a majority has run ever since the stop (or has
// a proven start of its own), has recorded this run, and has shown no other. It then needs no term and no floor.
//
// The voters may have changed since the stop, so the majority must be one of every set that the group has had.

// maxSearchedEntries bounds the loop's work for one probe.
const maxSearchedEntries = 1 << 16

// Records is what the host's owner knows of its runs. Its methods must not block or call the host.
type Records interface {
	// Recorded reports whether a node has recorded this run. If not, the owner sees to it, and then calls Review.
	Recorded(transport.Peer) bool

	// Proven reports that the last stop was clean, and that no node which has recorded this run knew of another since.
	// If one turns out to, the owner closes the host.
	Proven() bool
	// Vouches reports that a node saw that stop, has run ever since, and has this run on its disk.
	Vouches(transport.Peer) bool
	// Stands reports that a node which has restarted is firsthand, and that its own start is proven.
	Stands(transport.Peer) bool

	// Forgoes reports that a voter is lost, and that the last stop is certain enough to do without it.
	Forgoes(Absence) bool
	// Firsthand reports that a node has this run on its disk, and had not crashed since it heard from the last.
	Firsthand(transport.Peer) bool
}

// Consult comes before Release. A host without records needs none to end probation, and acquits no replica.
func (h *Host) Consult(records Records) { h.doubts.records.Store(&records) }

// Review has the replicas on probation look again at the records, and at who is excused.
func (h *Host) Review() {
	h.inbox.post(func() {
		for _, r := range h.allReplicas() {
			if r.onProbation() && !r.held {
				r.do(r.review)
			}
		}
	})
}

// Doubted reports that the next start must not be proven, even if this one was.
func (h *Host) Doubted() bool {
	return h.log.Full() || slices.ContainsFunc(h.allReplicas(), func(r *replica) bool { return r.doubted.Load() })
}

func (h *Host) proven() bool {
	records := h.doubts.records.Load()
	return records != nil && (*records).Proven()
}

// recordedBy leaves alone a node that has not answered the probe, and so may be down.
func (r *replica) recordedBy(id ReplicaID) bool {
	records := r.host.doubts.records.Load()
	_, answered := r.inquiry.lost[id]
	return records == nil || answered && (*records).Recorded(id.Peer())
}

// acquit reports whether it has ended the inquiry. It also lifts a floor that was taken just before the proof came,
// for as long as the log is the one that the proof is about.
func (r *replica) acquit() bool {
	q, records := r.inquiry, r.host.doubts.records.Load()
	if records == nil || !q.ofStart || q.logEnd != (position{r.lastTerm, r.last}) || len(r.possibleVoters()) < 2 {
		return false
	}
	// The voters' records are read first, since what comes with them may spoil the proof.
	believed := func(peer transport.Peer) bool { return (*records).Vouches(peer) || (*records).Stands(peer) }
	if !r.mostAgree(believed) || !(*records).Proven() {
		return false
	}
	r.inquiry, r.floor, r.silentTicks = nil, position{}, 0
	r.publishStanding(nil)
	r.begin()
	return true
}

// awaited returns the witnesses, less those that are lost and can be done without. The last stop says nothing of
// a replica that was not on the disk then, or that a leader has shown to be old.
func (r *replica) awaited() []ReplicaID {
	witnesses, records := r.witnesses(), r.host.doubts.records.Load()
	if records == nil || !r.inquiry.ofStart || !r.mostAgree((*records).Firsthand) {
		return witnesses
	}
	return slices.DeleteFunc(witnesses, func(id ReplicaID) bool {
		return (*records).Forgoes(Absence{Group: r.group, Voter: id, Lost: r.inquiry.lost[id]})
	})
}

// mostAgree reports whether this replica and the voters that can be believed are a majority of each set of voters
// since this disk's own. Each change is then in one of their logs, so no set is missed. One that was promoted or
// removed meanwhile is in only some of the sets: its silence counts against, and its word for nothing.
func (r *replica) mostAgree(believed func(transport.Peer) bool) bool {
	q, changes := r.inquiry, r.pendingChanges()
	for _, a := range q.answers {
		changes.Promoted = append(changes.Promoted, a.Changes.GetPromoted()...)
		changes.Removed = append(changes.Removed, a.Changes.GetRemoved()...)
	}
	ids := slices.Concat(replicaIDs(r.seen.Voters), replicaIDs(changes.Promoted), r.possibleVoters())
	slices.Sort(ids)
	lead := 0
	for _, id := range slices.Compact(ids) {
		agrees := id == r.id || q.answers[id].GetChanges() != nil && !q.lost[id] && r.recordedBy(id) && believed(id.Peer())
		stayed := slices.Contains(r.seen.Voters, uint64(id)) && slices.Contains(r.members().Voters, uint64(id)) &&
			!slices.Contains(changes.Removed, uint64(id))
		if !agrees {
			lead--
		} else if stayed {
			lead++
		}
	}
	return lead > 0
}

func (r *replica) pendingChanges() *consensuspb.Changes {
	changes := &consensuspb.Changes{}
	for _, c := range r.roster.changes {
		if c.index > r.seen.Index {
			addChange(changes, c.kind, c.id)
		}
	}
	return changes
}

// changesSince returns all that the sender of a probe may not know of, or nil if this replica cannot tell.
func (r *replica) changesSince(probe *consensuspb.Probe) *consensuspb.Changes {
	since, changes := probe.Applied, r.pendingChanges()
	if term, err := r.entries.Term(probe.LastIndex); err == nil && term == probe.LastTerm {
		since = probe.LastIndex
	}
	if r.seen.ChangedAt <= since {
		return changes // However much of the log has been cut.
	}
	for index := since + 1; index <= r.seen.Index; index++ {
		if index-since > maxSearchedEntries {
			return nil
		} else if bytes := r.entries.DataBytes(index); bytes == 0 || bytes > maxChangeBytes {
			continue
		}
		entries, err := r.entries.Entries(index, index+1, 0)
		if err != nil {
			return nil
		}
		if c := new(raftpb.ConfChange); entries[0].GetType() == raftpb.EntryConfChange && proto.Unmarshal(entries[0].GetData(), c) == nil {
			addChange(changes, c.GetType(), c.GetNodeId())
		}
	}
	// This comes last, since the log may be cut at any time.
	if first, _ := r.entries.FirstIndex(); first > since+1 {
		return nil
	}
	return changes
}

func addChange(changes *consensuspb.Changes, kind raftpb.ConfChangeType, id uint64) {
	if kind == raftpb.ConfChangeAddNode {
		changes.Promoted = append(changes.Promoted, id)
	} else if kind == raftpb.ConfChangeRemoveNode {
		changes.Removed = append(changes.Removed, id)
	}
}

// endOnVouch ends probation on a leader's word if it can, and reports whether it did.
func (r *replica) endOnVouch() bool {
	a, voters, recorded := r.inquiry.vouched, replicaIDs(r.members().Voters), 0
	if a == nil {
		return false
	}
	for _, id := range voters {
		if id != r.id && r.recordedBy(id) {
			recorded++
		}
	}
	if r.host.doubts.records.Load() != nil && recorded <= len(voters)/2 {
		return false
	}
	r.endProbation(a.Term, position{a.LastTerm, a.LastIndex})
	return true
}
