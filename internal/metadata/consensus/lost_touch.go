package consensus

import (
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"

	"github.com/tidewater-imaging/varve/internal/base/beat"
	"github.com/tidewater-imaging/varve/internal/base/transport"
	"github.com/tidewater-imaging/varve/proto/consensuspb"
)

// Raft's followers stand after a random time of up to twice the election's time-out, and never while anything still trickles in from
// their leader. That suits a leader whose loop is only held up, as under overload. Three other troubles are told from that one, and end
// as soon as the time-out has passed once:
//
//   - A node that is paused or cut off does not even answer a call that its loop has no part in. It becomes a suspect, and its followers
//     stand in turn (succession.go).
//   - A leader that hears nobody, and may still be heard, tells a follower to stand.
//   - Behind a link that is too slow for its load, a leader's messages keep coming, but ever later. Each batch says when it was sent.
//     Followers whose newest word of their leader is older than the time-out elect another, if they hear each other promptly.
//
// Only time depends on this.
const (
	// doubtTicks of silence have missed two heartbeats. The node then has answerTicks to give a sign of life.
	doubtTicks, answerTicks = 2 * heartbeatTicks, electionTicks / 2
	// A link is late if it takes lateLinkTicks longer than at best.
	lateLinkTicks = 4
	// Once followers have left a late leader they leave no other on that node for so long, in case all links are as slow under its load.
	restTicks = 120 * electionTicks
)

// touch is how promptly a peer is heard. It belongs to the loop.
type touch struct {
	doubtedAt uint64 // a tick

	// transit has the peer's batches' times on their way, each plus the same unknown difference between the two clocks.
	transit beat.Queue
	sentMs  uint64
	// delay is how much longer than at best the last batch took, which came at the tick heardAt.
	delay   time.Duration
	heardAt uint64
	// While leaving, the groups that it leads are to elect another. That does not begin again before the tick restUntil.
	leaving   bool
	restUntil uint64
}

// doubt asks a node for a sign of life. If nothing at all is heard of it in time, the call makes it a suspect.
func (l *loop) doubt(to transport.Peer) {
	p, h := l.peer(to), l.host
	if p.suspect || p.doubtedAt > 0 && l.ticks < p.doubtedAt+answerTicks {
		return
	}
	p.doubtedAt = l.ticks
	h.config.Net.Go(to, transport.Control, kindBatch, h.newBatch(nil), answerTicks*h.config.Tick, func([]byte, error) {})
}

// doubtIfSilent takes a member, and for how long it has not been heard.
func (r *replica) doubtIfSilent(id ReplicaID, silentTicks int) {
	if silentTicks > 0 && silentTicks <= absentTicks && silentTicks%doubtTicks == 0 {
		r.host.loop.doubt(id.Peer())
	}
}

// clockMs is what a batch says of when it was sent. It is never 0.
func (h *Host) clockMs(now time.Time) uint64 { return 1 + uint64(now.Sub(h.openedAt).Milliseconds()) }

// noteTransit takes a batch of the lane that carries heartbeats.
func (l *loop) noteTransit(p *peer, batch *consensuspb.Batch, arrived time.Time) {
	const beyondAnyClock = 100 * 365 * 24 * time.Hour
	if batch.SentMs == 0 || batch.SentMs > uint64(beyondAnyClock.Milliseconds()) {
		return
	}
	if batch.SentMs < p.sentMs || batch.Start != p.start {
		p.transit = beat.Queue{} // Its clock has begun anew.
	}
	p.sentMs, p.heardAt = batch.SentMs, l.ticks
	p.transit.Note(arrived, beyondAnyClock+arrived.Sub(l.host.openedAt)-time.Duration(batch.SentMs)*time.Millisecond)
	p.delay = p.transit.Delay(arrived)
}

func (l *loop) isLate(p *peer) bool { return p.delay >= lateLinkTicks*l.host.config.Tick }

func (l *loop) tickTouch(p *peer) {
	ageTicks := uint64(p.delay/l.host.config.Tick) + l.ticks - p.heardAt
	isLate := l.isLate(p) && l.ticks <= p.heardAt+absentTicks
	switch {
	case p.leaving && !isLate:
		p.leaving, p.restUntil = false, l.ticks+restTicks
	case !p.leaving && isLate && ageTicks >= electionTicks && l.ticks >= p.restUntil:
		p.leaving = true
		l.host.Suspect(p.to.Node) // Its idle groups wake, and leave it too.
	}
}

func (r *replica) leavesItsLeader() bool {
	return r.leader != 0 && !r.leads() && r.host.loop.peer(r.leader.Peer()).leaving
}

// tickLateLeader has the followers of a late leader stand in turn, again and again, since any append ends a pre-vote.
func (r *replica) tickLateLeader() {
	if !r.leavesItsLeader() {
		r.leavingTicks = 0
		return
	}
	r.leavingTicks++
	place, followers := r.placeInTurn()
	if r.leavingTicks%(turnTicks*max(followers, 1)) == firstTurnTicks+turnTicks*place {
		_ = r.raft.Campaign() // It cannot fail, and does nothing on a learner.
	}
}

// giveUpLateLeader comes before a request for a vote, which Raft would ignore while it hears of a leader.
func (r *replica) giveUpLateLeader(candidate ReplicaID) {
	if l := &r.host.loop; r.leavesItsLeader() && !l.isLate(l.peer(candidate.Peer())) {
		_ = r.raft.ForgetLeader() // It cannot fail.
	}
}

// handOverIfDeaf comes just before Raft would have the leader step down in silence.
func (r *replica) handOverIfDeaf() {
	hears := func(id ReplicaID) bool {
		f := r.followers[id]
		return f == nil || f.silentTicks < electionTicks || !r.host.loop.peer(id.Peer()).suspect
	}
	if r.abdicatedTerm == r.term || r.isMajority(hears) {
		return
	}
	// The one that was heard last is the likeliest to be there.
	var heir ReplicaID
	for _, id := range r.seen.Voters {
		if f := r.followers[ReplicaID(id)]; f != nil && !hears(ReplicaID(id)) && (heir == 0 || f.silentTicks < r.followers[heir].silentTicks) {
			heir = ReplicaID(id)
		}
	}
	r.abdicatedTerm = r.term
	r.tellToStand(heir, r.commit)
}

// hurryHandOver is for a successor that is far away. Raft tells it to stand once its acknowledgement of the last entry counts, which takes two
// round trips with the notaries', and gives up after an election's time. But a word that follows the last entry comes after it in any case.
func (r *replica) hurryHandOver() {
	const unhurriedTicks = 3
	to := ReplicaID(r.raft.BasicStatus().LeadTransferee)
	if to == 0 {
		r.handOverTicks = 0
		return
	}
	r.handOverTicks++
	f := r.followers[to]
	if f == nil || r.handOverTicks < unhurriedTicks {
		return
	}
	isSound := r.host.loop.ticks <= f.report.until && f.report.troubleTicks < unhurriedTicks
	var isSentAll bool
	r.raft.WithProgress(func(number uint64, _ raft.ProgressType, p tracker.Progress) {
		isSentAll = isSentAll || ReplicaID(number) == to && p.State == tracker.StateReplicate && p.Next > r.last
	})
	if isSound && isSentAll {
		r.tellToStand(to, r.last)
	}
}

// tellToStand is Raft's word to a successor, which counts only if that has the log up to an entry. A build of level 2 would stand in any case.
func (r *replica) tellToStand(to ReplicaID, index uint64) {
	if r.host.config.AtLevelThree() {
		r.send(&raftpb.Message{Type: raftpb.MsgTimeoutNow.Enum(), To: new(uint64(to)), Term: new(r.term), Index: new(index)})
	}
}

// noteLeader tells of an election that has put this replica in another's place.
func (r *replica) noteLeader() {
	if former := r.lastLeader; r.role == raft.StateLeader && former != 0 && former != r.id && r.host.config.Elected != nil {
		r.host.config.Elected(r.group, r.id, former)
	}
	if r.leader != 0 {
		r.lastLeader = r.leader
	}
}
