package consensus

import (
	"slices"

	"go.etcd.io/raft/v3"

	"github.com/tidewater-imaging/varve/internal/metadata/consensus/quorum"
	"github.com/tidewater-imaging/varve/proto/consensuspb"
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
	// until is the tick of the loop at which a turn that has begun ends.
	until uint64
}

func (r *replica) tickSuccession() {
	switch {
	case r.role == raft.StatePreCandidate:
		r.turn.ticks = 0
	case r.role != raft.StateFollower:
		r.turn = succession{}
	case r.leader != 0:
		r.turn = succession{}
		if r.missesItsLeader() {
			place, _ := r.placeInTurn()
			r.turn = succession{term: r.term, ticks: firstTurnTicks + turnTicks*place}
			_ = r.raft.ForgetLeader() // It cannot fail.
		}
	case r.turn.ticks > 0 && r.turn.term == r.term:
		r.turn.ticks--
		if r.turn.ticks == 0 {
			r.turn.until = r.host.loop.ticks + electionTicks/2
			_ = r.raft.Campaign() // It cannot fail, and does nothing on a learner.
		}
	}
}

func (r *replica) missesItsLeader() bool {
	return r.leader != 0 && r.silentTicks > heartbeatTicks && r.host.loop.peer(r.leader.Peer()).suspect
}

// awaitsItsTurn stops Raft's own clock, which could run out just in another's turn, and split the vote.
func (r *replica) awaitsItsTurn() bool {
	return r.role == raft.StateFollower && (r.missesItsLeader() || r.turn.ticks > 0 && r.turn.term == r.term)
}

// placeInTurn returns how many of its leader's followers stand before this one, and how many there are.
func (r *replica) placeInTurn() (place, followers int) {
	others := slices.DeleteFunc(slices.Clone(r.seen.Voters), func(id uint64) bool { return id == uint64(r.leader) })
	return max(0, slices.Index(others, uint64(r.id))), len(others)
}

// keepsTurn hears a pre-vote, and reports whether to leave it unanswered. On a busy machine two turns can meet, and two
// that grant each other's pre-vote split the vote. So of two with the same log the later in turn gives way, and one
// that grants a pre-vote before its turn has come lets that pass.
func (r *replica) keepsTurn(m *consensuspb.Message) bool {
	s, theirs, mine := r.raft.BasicStatus(), quorum.Position{Term: m.LogTerm, Index: m.Index}, r.lastPosition()
	if r.turn.term != s.GetTerm() || m.Term != r.turn.term+1 {
		return false
	}
	if theirs.Before(mine) {
		// Of three voters, it cannot win without this one, so its turn is over.
		if len(r.seen.Voters) <= 3 {
			r.turn.ticks = min(r.turn.ticks, 1)
		}
		return false
	}
	r.turn.ticks = 0
	if s.RaftState != raft.StatePreCandidate || r.host.loop.ticks >= r.turn.until || theirs != mine || m.From < uint64(r.id) {
		return false
	}
	// The other may have been asked while it still believed in the leader.
	_ = r.raft.Campaign() // It cannot fail.
	return true
}
