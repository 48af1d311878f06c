package consensus

import (
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
)

// While nobody waits for a follower to apply an entry, one whose group is busy gathers a few beats' worth. They then share
// the cost of a batch, and find the code and the rows in the processor's cache. Only time depends on this.
const (
	// Either is a millisecond or two of work, for which a group that this node leads may have to wait.
	gatheredEntries, gatheredBytes = 8, 16 << 10
	// A group is busy from busyPace on. The pace is halved at each tick, so what has gathered waits for a few at most.
	busyPace, topPace = 4, 12
)

// gathered holds Raft's requests to apply entries.
type gathered struct {
	requests       []*raftpb.Message
	entries, bytes int
	last           uint64 // the index of the newest
	// urgent says that an entry is more than a command, such as a change of members.
	urgent bool
	// pace counts the recent requests.
	pace int
}

func (g *gathered) add(m *raftpb.Message) {
	g.requests, g.pace = append(g.requests, m), min(g.pace+1, topPace)
	for _, e := range m.GetEntries() {
		g.entries, g.bytes, g.last = g.entries+1, g.bytes+len(e.GetData()), e.GetIndex()
		g.urgent = g.urgent || e.GetType() != raftpb.EntryNormal
	}
}

func (g *gathered) mayWait() bool {
	return g.pace >= busyPace && !g.urgent && g.entries < gatheredEntries && g.bytes < gatheredBytes
}

// applyGathered gives the requests to the appliers, unless they can wait for more. They cannot if more is committed,
// since Raft may be keeping that back until these are applied.
func (r *replica) applyGathered() {
	g := &r.gathered
	if len(g.requests) == 0 || g.mayWait() && g.last >= r.commit && r.host.config.Beat > 0 && r.role == raft.StateFollower && !r.idle && !r.busy() &&
		!r.marks.any() {
		return
	}
	for range g.requests {
		r.applies.begin(r.host.loop.ticks)
	}
	r.host.appliers.add(r, g.requests)
	clear(g.requests)
	*g = gathered{requests: g.requests[:0], pace: g.pace}
}
