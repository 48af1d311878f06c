package consensus

import (
	"slices"

	"go.etcd.io/raft/v3"
)

// When a leader's process ends its links break, and its followers need not wait out an election's time-out. Each forgets
// the leader once a heartbeat is overdue, and they campaign in turn, so that they do not split the vote. A follower that is
// wrong does no harm: its pre-vote fails unless a majority has lost touch too.
const (
	firstTurnTicks = 2
	turnTicks      = 3
)

// succession counts down to a follower's turn in one term.
type succession struct {
	term  uint64
	ticks int
}

func (r *replica) tickSuccession() {
	switch {
	case r.role != raft.StateFollower:
		r.turn = succession{}
	case r.leader != 0:
		r.turn = succession{}
		if r.silentTicks > heartbeatTicks && r.host.loop.peer(r.leader.Peer()).suspect {
			others := slices.DeleteFunc(slices.Clone(r.seen.Voters), func(id uint64) bool { return id == uint64(r.leader) })
			r.turn = succession{r.term, firstTurnTicks + turnTicks*max(0, slices.Index(others, uint64(r.id)))}
			_ = r.raft.ForgetLeader() // It cannot fail.
		}
	case r.turn.ticks > 0 && r.turn.term == r.term:
		if r.turn.ticks--; r.turn.ticks == 0 {
			_ = r.raft.Campaign() // It cannot fail, and does nothing on a learner.
		}
	}
}
