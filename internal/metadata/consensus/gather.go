package consensus

import (
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
)

// A result needs the sum of only one follower. So while all is well a busy leader tells the others that there is no hurry, and they
// apply a few beats' entries at a time. Those share the cost of a batch, and find the rows in the processor's cache (journal 146).
// Only time depends on this.
const (
	gatherTicks = 2
	// Raft hands out no more entries while maxApplyBytes are unapplied.
	gatheredBytes = maxApplyBytes / 2
	// A leader is busy while its beats have so many requests.
	busyBeat = 8
	// hurryTicks is for how long all followers hurry once a sum has been late.
	hurryTicks = 2 * electionTicks
)

// NoteLate has followers on other nodes asked for their word before those on this one, until another node is late.
func (h *Host) NoteLate(node uint32) { h.lateNode.Store(node) }

// Rank is lowest for the follower whose word a leader here wants first. A node keeps to the next one above it, so that
// all its groups share their messages, and the nodes of a home share the work.
func (h *Host) Rank(voter ReplicaID) uint64 {
	node := voter.Peer().Node
	above := uint64(node - h.config.Net.Self().Node)
	if node == h.lateNode.Load() {
		return 1<<32 + above
	}
	return above
}

// mayRelax reports whether a follower's sums are not needed, since a voter that ranks before it keeps pace.
func (r *replica) mayRelax(follower ReplicaID) bool {
	h, l := r.host, &r.host.loop
	return l.busy && l.ticks >= l.hurryUntil && !r.digests.disputed.Load() && slices.ContainsFunc(r.caughtUp, func(id ReplicaID) bool {
		return id != r.id && h.Rank(id) < h.Rank(follower) && r.promised(id).index >= r.commit && slices.Contains(r.seen.Voters, uint64(id))
	})
}

// gathered holds Raft's requests to apply entries.
type gathered struct {
	requests []*raftpb.Message
	bytes    int
	last     uint64 // the index of the newest entry
	until    time.Time
	// relaxed is the leader's last word, until something has need of the entries.
	relaxed bool
}

func (g *gathered) add(m *raftpb.Message) {
	g.requests = append(g.requests, m)
	for _, e := range m.GetEntries() {
		g.bytes, g.last = g.bytes+entryBytes+len(e.GetData()), e.GetIndex()
		if e.GetType() != raftpb.EntryNormal {
			g.bytes = gatheredBytes // It is more than a command, such as a change of members.
		}
	}
}

// applyGathered gives the requests to the appliers, unless they can wait for more. They cannot if more is committed,
// since Raft may be keeping that back until these are applied.
func (r *replica) applyGathered() {
	g, l := &r.gathered, &r.host.loop
	if len(g.requests) == 0 {
		return
	}
	if g.relaxed && g.bytes < gatheredBytes && g.last >= r.commit && r.role == raft.StateFollower && !r.busy() && r.marks.allowGathering() {
		if g.until.IsZero() {
			g.until = l.now.Add(gatherTicks * r.host.config.Tick)
			l.gathering = append(l.gathering, gathering{r, g.until})
		}
		if l.now.Before(g.until) {
			return
		}
	}
	for range g.requests {
		r.applies.begin(l.ticks)
	}
	r.host.appliers.add(r, g.requests)
	*g = gathered{requests: slices.Delete(g.requests, 0, len(g.requests))}
}

type gathering struct {
	replica *replica
	until   time.Time
}

// markGathered looks in every turn. At ticks alone, the work of all groups would come at once.
func (l *loop) markGathered() {
	for len(l.gathering) > 0 && !l.now.Before(l.gathering[0].until) {
		l.mark(l.gathering[0].replica)
		l.gathering = dropFirst(l.gathering)
	}
}
