package consensus

import (
	"slices"

	"github.com/tidewater-imaging/varve/internal/transport"
)

// A disk that was stopped cleanly has forgotten nothing, unless its node has run from another image since. So a run
// ends probation only once the nodes of the voters that answered have recorded it, and those are a majority without it.
// Any majority that a later run could work with includes one of them.
//
// A replica whose start is proven is therefore acquitted as soon as such a majority has recorded it, and has shown
// no run that its disk lacks. It takes no term and no floor, and waits for nobody whom Raft would not need anyway.

// Records is what the host's owner knows of its runs. Its methods must not block or call the host.
type Records interface {
	// Recorded reports whether a node has recorded this run. If not, the owner sees to it, and then calls Review.
	Recorded(transport.Peer) bool
	// Proven reports that the last stop was clean, and that no node which has recorded this run knew of another since.
	Proven() bool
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

// endEarly ends probation without some voter's answer if it can, and reports whether it did.
func (r *replica) endEarly() bool {
	q := r.inquiry
	// The records are read first, since what comes with them may spoil the proof.
	agrees := func(id ReplicaID) bool { return id == r.id || q.answers[id] != nil && !q.lost[id] && r.recordedBy(id) }
	if voters := r.possibleVoters(); q.ofStart && len(voters) > 1 && most(voters, agrees) && r.host.proven() {
		r.inquiry, r.silentTicks = nil, 0
		r.publishStanding(nil)
		r.begin()
		return true
	}
	other := func(id ReplicaID) bool { return id != r.id && r.recordedBy(id) }
	if a := q.vouched; a != nil && (r.host.doubts.records.Load() == nil || most(replicaIDs(r.members().Voters), other)) {
		r.endProbation(a.Term, position{a.LastTerm, a.LastIndex})
		return true
	}
	return false
}

func most(ids []ReplicaID, is func(ReplicaID) bool) bool {
	count := 0
	for _, id := range ids {
		if is(id) {
			count++
		}
	}
	return count > len(ids)/2
}
