package consensus

import "go.etcd.io/raft/v3/raftpb"

const (
	// catchUpBytesPerTurn bounds what the loop reads from the disk for lagging followers between two looks
	// at its clock and its messages. The last append may pass it.
	catchUpBytesPerTurn = 1 << 20
	// readCostBytes is charged for each entry, since each may take a read of its own.
	readCostBytes = 512
)

// catchUp is what one turn of the loop has read for followers.
type catchUp struct {
	sending bool // Raft is reading entries to send them, and so can do with none
	bytes   int
}

// stepResponse steps a follower's response, to which Raft answers with as much of the log as the window holds.
func (r *replica) stepResponse(m *raftpb.Message) {
	c := &r.host.loop.catchUp
	c.sending = true
	defer func() { c.sending = false }()
	r.step(m)
}

// Entries holds back applied entries, which are not cached, once the turn has read its share. Raft asks
// again at the follower's next response.
func (s storage) Entries(lo, hi, maxBytes uint64) ([]*raftpb.Entry, error) {
	c := &s.replica.host.loop.catchUp
	if lo > s.replica.seen.Index || !c.sending {
		return s.Reader.Entries(lo, hi, maxBytes)
	}
	if c.bytes >= catchUpBytesPerTurn {
		return nil, nil
	}
	entries, err := s.Reader.Entries(lo, hi, maxBytes)
	for _, e := range entries {
		c.bytes += readCostBytes + len(e.GetData())
	}
	return entries, err
}
