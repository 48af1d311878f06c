package consensus

import "go.etcd.io/raft/v3/raftpb"

const (
	// catchUpBytesPerTurn bounds what the loop reads from the disk for lagging followers between two looks
	// at its clock and its messages. The last append may pass it.
	catchUpBytesPerTurn = 1 << 20
	// busyCatchUpBytesPerTurn takes its place while requests wait for the loop. A commit needs four turns, and this adds about half a millisecond to each.
	busyCatchUpBytesPerTurn = 64 << 10
	// readCostBytes is charged for each entry, since each may take a read of its own.
	readCostBytes = 512
)

// catchUp is what the loop may still read for followers.
type catchUp struct {
	sending   bool // Raft is reading entries to send them, and so can do with none
	leftBytes int
}

func (c *catchUp) beginTurn(requestsWait bool) {
	if requestsWait {
		c.leftBytes = max(c.leftBytes, busyCatchUpBytesPerTurn)
	} else {
		c.leftBytes = catchUpBytesPerTurn
	}
}

// outpace takes new entries. A leader that is overloaded has few turns, and its follower must still gain on the writers.
func (c *catchUp) outpace(proposed []*proposal) {
	const lead = 3
	for _, p := range proposed {
		c.leftBytes = min(c.leftBytes+lead*(readCostBytes+len(p.data)), catchUpBytesPerTurn)
	}
}

// stepResponse steps a follower's response, to which Raft answers with as much of the log as the window holds.
func (r *replica) stepResponse(m *raftpb.Message) {
	_ = r.stepSending(m) // Raft's only complaint is of one who is no longer a member.
}

// stepSending takes a response or a proposal. After either, Raft also sends to a follower that lags.
func (r *replica) stepSending(m *raftpb.Message) error {
	c := &r.host.loop.catchUp
	c.sending = true
	defer func() { c.sending = false }()
	r.noteStep()
	return r.raft.Step(m)
}

// Entries holds back applied entries, which are not cached, once the turn has read its share. Raft asks
// again at the follower's next response, or the next proposal.
func (s storage) Entries(lo, hi, maxBytes uint64) ([]*raftpb.Entry, error) {
	c := &s.replica.host.loop.catchUp
	if lo > s.replica.seen.Index || !c.sending {
		return s.Reader.Entries(lo, hi, maxBytes)
	}
	if c.leftBytes <= 0 {
		return nil, nil
	}
	entries, err := s.Reader.Entries(lo, hi, min(maxBytes, uint64(max(c.leftBytes, busyCatchUpBytesPerTurn))))
	for _, e := range entries {
		c.leftBytes -= readCostBytes + len(e.GetData())
	}
	return entries, err
}
