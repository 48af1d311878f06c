package route

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/tidewater-imaging/varve/internal/base/transport"
	"github.com/tidewater-imaging/varve/internal/metadata/consensus"
)

// lateCall is a query or a proposal that a replica has not answered within an attempt. It stays out while the search goes on: sent
// again, it would begin again beside itself, take as long, and add to the load that made it slow.
type lateCall struct {
	*transport.Pending
	replica consensus.ReplicaID
	sent    time.Time
}

// call sends the request to the replica whose turn it is, or waits on if that has the request already.
func (s *search) call(ctx context.Context, timeout time.Duration) (data []byte, err error) {
	var pending *transport.Pending
	sent := time.Now()
	if i := slices.IndexFunc(s.late, func(q lateCall) bool { return q.replica == s.asked }); i >= 0 {
		pending, sent = s.late[i].Pending, s.late[i].sent
		s.late = slices.Delete(s.late, i, i+1)
	} else if pending, err = s.net.Begin(s.asked.Peer(), s.lane, s.kind, s.request); err != nil {
		return nil, err
	}
	if data, err = pending.Wait(ctx, timeout); errors.Is(err, transport.ErrPending) {
		s.late = append(s.late, lateCall{pending, s.asked, sent})
	}
	return data, err
}

// atWork returns a replica that has the request and whose node gives signs of life, or 0.
func (s *search) atWork() consensus.ReplicaID {
	for _, q := range s.late {
		if !s.net.Suspect(q.replica.Peer().Node) {
			return q.replica
		}
	}
	return 0
}

// noteOutlasted ends a search that has had no answer. A replica that only waits for its group refuses after a while, and so adds little.
func (s *search) noteOutlasted() {
	for _, q := range s.late {
		if !s.net.Suspect(q.replica.Peer().Node) {
			s.Outlasted(s.request.Group, s.question, time.Since(q.sent))
		}
	}
}

func (s *search) dropLate() {
	for _, q := range s.late {
		q.Drop()
	}
	s.late = nil
}
