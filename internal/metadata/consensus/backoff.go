package consensus

import (
	"slices"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/tidewater-imaging/varve/internal/metadata/consensus/quorum"
	"github.com/tidewater-imaging/varve/proto/consensuspb"
)

// Each term that ends without a leader doubles the election's time-out, in case votes take that long to sync. But a group that
// lacks its notaries needs every vote, so its terms also fail while a voter is away, and whenever any but the longest log stands.
// Neither must keep the one who can win waiting. Only time depends on this.
const (
	// maxDoublings make it 1,280 to 2,560 ticks. It must come to outlast the sync of a vote, and a disk counts as hung only after a minute.
	maxDoublings = 7
	// termsAfterAReturn make it 160 to 320 ticks, which outlasts the slowest syncs at which commits go on.
	termsAfterAReturn = 5
	// awayTicks of silence show that a voter was away, since those that have no leader nudge each other all the time.
	awayTicks = 2 * absentTicks
)

// backoff is what has happened since a leader was last known.
type backoff struct {
	leaderlessTerms int
	// outrunTerm is the last whose candidate had a shorter log than this replica.
	outrunTerm uint64
	// These are the last in which it stood, and in which a candidate did that ranks below it, or above.
	stoodTerm, worseRivalTerm, betterRivalTerm uint64
	// These are ticks of the loop.
	firstTermAt  uint64
	voterHeardAt map[ReplicaID]uint64
}

// doublings gives the first election the usual time-out. A pre-vote begins no term, so being cut off lengthens nothing.
func (r *replica) doublings() int {
	if r.term == r.outrunTerm {
		return 0
	}
	return min(max(r.leaderlessTerms-1, 0), maxDoublings)
}

func (r *replica) countElections(previousTerm uint64) {
	if r.leader != 0 {
		r.backoff = backoff{}
	} else if r.term != previousTerm {
		if r.role == raft.StateCandidate {
			r.stoodTerm, r.ticksForVotes = r.term, 0
		}
		r.leaderlessTerms++
		if r.leaderlessTerms == 1 {
			r.firstTermAt = r.host.loop.ticks
		}
	}
}

// rankRival goes by the logs, and then by the IDs.
func (r *replica) rankRival(m *consensuspb.Message) {
	switch theirs, mine := (quorum.Position{Term: m.LogTerm, Index: m.Index}), r.lastPosition(); {
	case theirs.Before(mine):
		r.outrunTerm, r.worseRivalTerm = m.Term, m.Term
	case theirs == mine && m.From > uint64(r.id):
		r.worseRivalTerm = m.Term
	default:
		r.betterRivalTerm = m.Term
	}
}

// hearWithoutALeader shortens the time-out if the message shows that an election may now succeed.
func (r *replica) hearWithoutALeader(m *consensuspb.Message) {
	if r.leaderlessTerms == 0 || !slices.Contains(r.seen.Voters, m.From) {
		return
	}
	if raftpb.MessageType(m.Type) == raftpb.MsgVote && m.Term >= r.term {
		r.rankRival(m)
	}
	from, now := ReplicaID(m.From), r.host.loop.ticks
	switch {
	case now < max(r.voterHeardAt[from], r.firstTermAt)+awayTicks:
	case r.backing.WaitedTicks() > 0:
		r.leaderlessTerms = 1 // A majority's votes came in time.
	default:
		r.leaderlessTerms = min(r.leaderlessTerms, termsAfterAReturn)
	}
	if r.voterHeardAt == nil {
		r.voterHeardAt = map[ReplicaID]uint64{}
	}
	r.voterHeardAt[from] = now
}
