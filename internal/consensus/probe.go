package consensus

import (
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/tidewater-imaging/varve/proto/consensuspb"
)

const (
	// maxProbeTicks is the longest pause between probes. It can be long, since one who returns is probed at once.
	maxProbeTicks = 2 * electionTicks
	// maxAsked is far more than a group has members.
	maxAsked = 64
)

// inquiry is what a replica has asked and been told since its probation began.
type inquiry struct {
	nonce   uint64
	asked   map[ReplicaID]uint64              // the tick of the last probe
	answers map[ReplicaID]*consensuspb.Answer // the last from each
	lost    map[ReplicaID]bool                // by its last word, be that an answer or none
	leader  ReplicaID                         // the last that acted as one
	vouched *consensuspb.Answer               // a leader's, until enough voters have recorded this run
	// ofStart says that nothing is held against the replica but that its node has restarted. Its log then ended at logEnd.
	ofStart bool
	logEnd  position

	nextRound, pauseTicks uint64
}

func newInquiry(nonce uint64) *inquiry {
	return &inquiry{nonce: nonce, asked: map[ReplicaID]uint64{}, answers: map[ReplicaID]*consensuspb.Answer{}, lost: map[ReplicaID]bool{}}
}

func (q *inquiry) restart(now uint64) { q.nextRound, q.pauseTicks = now+heartbeatTicks, heartbeatTicks }

// due reports whether it is time to ask again, and if so makes the next pause longer.
func (q *inquiry) due(now uint64) bool {
	if now < q.nextRound {
		return false
	}
	q.nextRound, q.pauseTicks = now+q.pauseTicks, min(2*q.pauseTicks, maxProbeTicks)
	return true
}

func (r *replica) probe(to ReplicaID, plea bool) {
	q, l := r.inquiry, &r.host.loop
	if _, known := q.asked[to]; !known && len(q.asked) >= maxAsked {
		return
	}
	if len(q.asked) == 0 {
		q.restart(l.ticks)
	}
	q.asked[to] = l.ticks
	probe := &consensuspb.Probe{Nonce: q.nonce, Plea: plea, Members: r.members(), Applied: r.seen.Index, LastTerm: r.lastTerm, LastIndex: r.last}
	l.enqueue(&consensuspb.Message{Group: r.group, From: uint64(r.id), To: uint64(to), Probe: probe}, nil)
}

// tickStanding asks again. Only then does it plead, so a restart among living voters adds nothing to any log.
//
// A floor is reviewed too, while there is no leader. The entry that it names may have been uncommitted, and
// since lost or overwritten, so that no candidate could ever reach it.
func (r *replica) tickStanding() {
	q, now := r.inquiry, r.host.loop.ticks
	switch {
	case q == nil || r.held:
	case r.served && r.silentTicks < electionTicks:
		q.restart(now)
		r.publishStanding(nil)
	case len(q.asked) == 0:
		r.sleep() // It is empty, and has nobody to ask until it is spoken to.
	case q.due(now):
		r.askAgain()
	}
}

// askAgain asks even those who have answered, since they may have applied a change of members by now.
func (r *replica) askAgain() {
	q := r.inquiry
	r.review()
	if r.inquiry == nil {
		return
	}
	if r.onProbation() && q.leader != 0 && q.vouched == nil {
		r.probe(q.leader, true)
	}
	for _, id := range r.witnesses() {
		r.probe(id, false)
	}
}

// noteSignOfLife probes one who has just spoken, be it a voter that is back or one that this replica has forgotten.
func (r *replica) noteSignOfLife(m *consensuspb.Message) {
	q, from, now := r.inquiry, ReplicaID(m.From), r.host.loop.ticks
	r.wake()
	if raftpb.MessageType(m.Type) == raftpb.MsgHeartbeat && q.leader != from {
		q.leader = from
		q.restart(now)
	}
	if at, asked := q.asked[from]; q.answers[from] == nil && (!asked || at < now || m.Probe != nil) {
		r.probe(from, false)
	}
}

func (r *replica) hearAnswer(from ReplicaID, a *consensuspb.Answer) {
	q := r.inquiry
	if q == nil || a.Nonce != q.nonce {
		return
	}
	if _, asked := q.asked[from]; !asked {
		return
	}
	if !a.Vouches {
		if q.lost[from] = a.Lost; !a.NoLog {
			q.answers[from] = a
		}
		r.learnMembers(a.Members)
		r.review()
	} else if r.onProbation() {
		q.vouched = a
		r.learnMembers(a.Members)
		r.endOnVouch()
	}
}

// review ends probation, or sets the floor anew, if all have answered.
func (r *replica) review() {
	if r.acquit() || r.onProbation() && r.endOnVouch() {
		return
	}
	var missing []ReplicaID
	q, witnesses := r.inquiry, r.awaited()
	for _, id := range witnesses {
		if _, asked := q.asked[id]; !asked {
			r.probe(id, false)
		}
		if q.answers[id] == nil || r.onProbation() && !r.recordedBy(id) {
			missing = append(missing, id)
		}
	}
	if len(missing) > 0 || r.members().Index == 0 {
		if r.onProbation() || r.silentTicks >= electionTicks {
			r.publishStanding(missing)
		}
		return
	}
	floor, holder := r.newestLog(witnesses)
	if r.onProbation() {
		var term uint64
		for _, a := range q.answers {
			term = max(term, a.Term)
		}
		r.endProbation(term, floor)
	} else if r.floor = floor; r.belowFloor() && r.silentTicks >= electionTicks {
		r.publishStanding([]ReplicaID{holder})
	}
}

// newestLog passes over a replica that cannot campaign, since nobody could reach a floor that it alone holds.
// It cannot do so if that replica and this one may have been a majority by themselves. Any number of voters may be
// lost, so these are passed over only if a majority besides them and this one has answered.
func (r *replica) newestLog(witnesses []ReplicaID) (newest position, holder ReplicaID) {
	voters, leaders := r.possibleVoters(), 0
	for _, id := range witnesses {
		if r.inquiry.answers[id].MayLead {
			leaders++
		}
	}
	for _, id := range witnesses {
		a := r.inquiry.answers[id]
		counts := a.MayLead || len(voters) <= 3 && slices.Contains(voters, id) || a.Lost && leaders <= len(voters)/2
		if last := (position{a.LastTerm, a.LastIndex}); counts && newest.before(last) {
			newest, holder = last, id
		}
	}
	return newest, holder
}

// hearProbe answers even on probation, or voters that crash together would wait for each other. The last entry
// need not be synced: a leader sends entries, and may have them acknowledged, before its own disk has them.
func (r *replica) hearProbe(from ReplicaID, probe *consensuspb.Probe) {
	r.learnMembers(probe.Members)
	r.host.loop.answer(r.group, r.id, from, &consensuspb.Answer{
		Nonce: probe.Nonce, Term: r.term, LastTerm: r.lastTerm, LastIndex: r.last,
		MayLead: r.mayLead(), Members: r.members(), Promotions: r.promotions(), Changes: r.changesSince(probe),
	})
	if probe.Plea && r.leads() {
		r.vouch(from, probe.Nonce)
	}
}

// vouch commits an empty entry. A round of heartbeats would not do: a candidate may hold the forgotten vote, and
// win later with the votes of those who answered the round. Once they have this entry, they refuse it.
func (r *replica) vouch(to ReplicaID, nonce uint64) {
	if _, begun := r.pleas[to]; begun || r.admit(0) != nil {
		return
	}
	if r.pleas == nil {
		r.pleas = map[ReplicaID]struct{}{}
	}
	r.pleas[to] = struct{}{}
	p := &proposal{replica: r, kind: raftpb.EntryNormal, deadline: time.Now().Add(answerWait)}
	p.done = func(_ any, err error) {
		if delete(r.pleas, to); err == nil {
			r.host.loop.answer(r.group, r.id, to, &consensuspb.Answer{
				Nonce: nonce, Term: r.term, LastTerm: p.term, LastIndex: p.index, Vouches: true, Members: r.members(),
			})
		}
	}
	p.arrive()
}

func (l *loop) answer(group uint64, from, to ReplicaID, a *consensuspb.Answer) {
	l.enqueue(&consensuspb.Message{Group: group, From: uint64(from), To: uint64(to), Answer: a}, nil)
}
