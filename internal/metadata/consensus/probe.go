package consensus

import (
	"math/rand/v2"
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/tidewater-imaging/varve/internal/base/transport"
	"github.com/tidewater-imaging/varve/internal/metadata/consensus/quorum"
	"github.com/tidewater-imaging/varve/proto/consensuspb"
)

const (
	// maxProbeTicks is the longest pause between probes. It can be long, since one who returns is probed at once.
	maxProbeTicks = 2 * electionTicks
	// maxAsked is far more than a group has members.
	maxAsked = 64
)

// inquiry is what a replica has asked and been told since its recovery began. It asks in rounds, each of which begins
// when the last is complete, and goes by two in a row. One would not do for five voters: a voter that has answered may
// then acknowledge an entry that this replica has forgotten, and the leader lose its disk before it is asked.
type inquiry struct {
	// A probe's nonce is the sum of these two.
	nonce, round uint64
	asked        map[ReplicaID]uint64              // in this round: the tick of the last probe
	answers      map[ReplicaID]*consensuspb.Answer // in this round: the last from each
	previous     summary                           // of the round before, if there was one

	noLog   map[ReplicaID]bool      // have answered that their logs are lost
	givenUp map[transport.Peer]bool // by an operator
	leader  ReplicaID               // the last that acted as one
	doubted bool                    // it is a lone voter that waits for its directory

	askAt, pauseTicks uint64
	passing
}

// summary is what a complete round has told.
type summary struct {
	witnesses []ReplicaID
	term      uint64
	newest    quorum.Position
	holder    ReplicaID // of the newest log
}

func newInquiry() *inquiry {
	return &inquiry{
		nonce: rand.Uint64(), asked: map[ReplicaID]uint64{}, answers: map[ReplicaID]*consensuspb.Answer{},
		noLog: map[ReplicaID]bool{}, givenUp: map[transport.Peer]bool{}, passing: passing{heardAt: map[ReplicaID]uint64{}},
	}
}

func (q *inquiry) restart(now uint64) {
	q.askAt, q.pauseTicks = now+heartbeatTicks, heartbeatTicks
	q.aheadSince, q.aheadTicks = 0, 0
}

// due reports whether it is time to ask again, and if so makes the next pause longer.
func (q *inquiry) due(now uint64) bool {
	if now < q.askAt {
		return false
	}
	q.askAt, q.pauseTicks = now+q.pauseTicks, min(2*q.pauseTicks, maxProbeTicks)
	return true
}

func (r *replica) probe(to ReplicaID, plea bool) {
	q, l := r.inquiry, &r.host.loop
	if _, known := q.asked[to]; !known && len(q.asked) >= maxAsked {
		return
	}
	if q.pauseTicks == 0 {
		q.restart(l.ticks)
	}
	if _, known := q.heardAt[to]; !known {
		q.heardAt[to] = l.ticks
	}
	q.asked[to] = l.ticks
	probe := &consensuspb.Probe{Nonce: q.nonce + q.round, Plea: plea, Members: r.members()}
	m := &consensuspb.Message{Group: r.group, From: uint64(r.id), To: uint64(to), Probe: probe}
	if r.served {
		m.Index, m.LogTerm = r.last, r.lastTerm // It is below its floor, and would be lent what follows.
	}
	l.enqueue(m, nil)
}

// tickStanding asks again. Only then does it plead, so a restart among living voters adds nothing to any log.
//
// A floor is reviewed too, while there is no leader. The entry that it names may have been uncommitted, and
// since lost or overwritten, so that no candidate could ever reach it.
func (r *replica) tickStanding() {
	q, now := r.inquiry, r.host.loop.ticks
	switch {
	case q == nil:
	case r.served && r.silentTicks < electionTicks:
		q.restart(now)
		r.publishStanding(nil)
	case len(q.asked) == 0 && r.members().Index == 0:
		r.sleep() // It is empty, and has nobody to ask until it is spoken to.
	case q.due(now):
		r.askAgain()
	case q.doubted:
		r.review()
	}
}

// askAgain asks even those who have answered, since they may have applied a change of members by now.
func (r *replica) askAgain() {
	q := r.inquiry
	silent := slices.DeleteFunc(r.witnesses(), func(id ReplicaID) bool {
		_, asked := q.asked[id]
		return !asked || q.answers[id] != nil
	})
	if r.served && len(silent) > 0 {
		r.publishStanding(silent)
	}
	for _, id := range r.witnesses() {
		r.probe(id, false)
	}
	r.review()
	if r.inRecovery() && q.leader != 0 {
		r.probe(q.leader, true)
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
	if q == nil {
		return
	}
	switch _, asked := q.asked[from]; {
	case a.Outvoted:
		go r.obeyVerdict("a majority had outvoted its rows before it restarted")
	case a.Vouches && r.inRecovery() && a.Nonce-q.nonce <= q.round:
		r.learnMembers(a.Members)
		r.endRecovery(a.Term, quorum.Position{Term: a.LastTerm, Index: a.LastIndex})
	case !a.Vouches && asked && a.Nonce == q.nonce+q.round:
		q.noLog[from] = a.NoLog
		if !a.NoLog {
			q.answers[from], q.heardAt[from] = a, r.host.loop.ticks
		}
		r.learnMembers(a.Members)
		r.review()
	}
}

// review closes the round if all have answered, or may be passed over. If the same voters answered the round before, that ends recovery,
// or sets the floor anew. So a voter is passed over only if it was known to be lost before the second round began.
func (r *replica) review() {
	q, witnesses := r.inquiry, r.witnesses()
	var missing []ReplicaID
	for _, id := range witnesses {
		if _, asked := q.asked[id]; !asked {
			r.probe(id, false)
		}
		if q.answers[id] == nil {
			missing = append(missing, id)
		}
	}
	asked, confirmed := witnesses, true
	if len(missing) == 0 {
		confirmed, missing = r.notariesConfirm(witnesses)
	} else if r.mayPassOver(missing) {
		witnesses, missing = slices.DeleteFunc(slices.Clone(asked), func(id ReplicaID) bool { return q.answers[id] == nil }), nil
	}
	if confirmed || len(missing) > 0 {
		q.aheadSince, q.aheadTicks = 0, 0
	}
	q.doubted = false
	if len(missing) == 0 && r.inRecovery() {
		missing, q.doubted = r.doubters()
	}
	if len(missing) > 0 || !confirmed || q.doubted || r.members().Index == 0 {
		if r.inRecovery() || !confirmed {
			r.publishStanding(missing)
		}
		return
	}
	first, second := q.previous, r.summarise(witnesses)
	q.previous, q.round = second, q.round+1
	clear(q.asked)
	clear(q.answers)
	if q.round == 1 || !slices.Equal(first.witnesses, witnesses) {
		r.review()
		return
	}
	if second.newest.Before(first.newest) {
		second.newest, second.holder = first.newest, first.holder
	}
	r.ownUp(asked)
	if r.inRecovery() {
		r.endRecovery(max(first.term, second.term, q.noted.Term), second.newest)
	} else if r.floor = second.newest; r.belowFloor() && r.silentTicks >= electionTicks {
		r.publishStanding([]ReplicaID{second.holder})
	}
}

// ownUp tells the directory of those who would still be waited for, if an operator had not given them up.
func (r *replica) ownUp(witnesses []ReplicaID) {
	q, directory := r.inquiry, r.host.config.Directory
	if len(q.givenUp) == 0 {
		return
	}
	var passed []transport.Peer
	voters := r.voters()
	for _, id := range voters {
		if !slices.Contains(witnesses, id) && !q.noLog[id] && !directory.LostDisk(r.group, id) {
			passed = append(passed, id.Peer())
		}
	}
	if len(voters) == 1 && r.inRecovery() {
		_, passed = directory.Current()
	}
	if q.request != nil && !r.othersAreSettled() {
		for _, id := range q.request.Notaries(func(notary transport.Peer) bool { return !q.request.HasAnswered(notary) }) {
			passed = append(passed, id.Peer())
		}
	}
	for _, peer := range passed {
		if q.givenUp[peer] && peer != r.id.Peer() {
			directory.DoneWithout(peer)
			r.backing.GiveUp(peer) // Its notaries may be what it lacks.
		}
	}
}

// doubters reports whether a lone voter must wait for other nodes than its group's, and for which. Its image may be from
// before the group grew, and then no replica that it knows of can say so.
func (r *replica) doubters() (silent []ReplicaID, doubted bool) {
	if voters := r.voters(); len(voters) != 1 || voters[0] != r.id {
		return nil, false
	}
	current, peers := r.host.config.Directory.Current()
	if current {
		// The directory may have heard of other voters just now.
		return nil, len(r.voters()) > 1
	}
	for _, peer := range peers {
		if !r.inquiry.givenUp[peer] {
			silent = append(silent, NewReplicaID(peer, 0))
		}
	}
	return silent, len(silent) > 0 || len(peers) == 0
}

// summarise passes over the log of a replica that cannot campaign, since nobody could reach a floor that it alone holds.
// It cannot do so if that replica and this one may have been a majority by themselves. Any number of voters may have
// stopped, so these are passed over only if a majority besides them and this one has answered.
func (r *replica) summarise(witnesses []ReplicaID) summary {
	s, voters, leaders := summary{witnesses: witnesses}, r.possibleVoters(), 0
	for id, a := range r.inquiry.answers {
		s.term = max(s.term, a.Term)
		if a.MayLead && slices.Contains(witnesses, id) {
			leaders++
		}
	}
	for _, id := range witnesses {
		a := r.inquiry.answers[id]
		counts := a.MayLead || len(voters) <= 3 && slices.Contains(voters, id) && !neverCounted(id, a) || a.Stopped && !quorum.IsMajority(leaders, len(voters))
		if last := (quorum.Position{Term: a.LastTerm, Index: a.LastIndex}); counts && s.newest.Before(last) {
			s.newest, s.holder = last, id
		}
	}
	return s
}

// hearProbe answers even in recovery, or voters that crash together would wait for each other. The last entry
// need not be synced: a leader sends entries, and may have them acknowledged, before its own disk has them.
func (r *replica) hearProbe(m *consensuspb.Message) {
	from, probe := ReplicaID(m.From), m.Probe
	r.learnMembers(probe.Members)
	answer := r.answer(from, &consensuspb.Answer{
		Nonce: probe.Nonce, Term: r.term, LastTerm: r.lastTerm, LastIndex: r.last, Settled: r.inquiry == nil,
		MayLead: r.mayLead(), Members: r.members(), Promotions: r.promotions(), Removals: r.removals(), Namings: r.backing.NamingsToWire(),
		Upgraded: true, // 120cca21 reads it.

		MayHaveNotaries: len(r.members().Notaries) == 0 && len(r.possibleNotaries()) > 0,
	})
	r.lend(m, answer)
	r.host.loop.enqueue(answer, nil)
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
		delete(r.pleas, to)
		if err == nil {
			r.host.loop.enqueue(r.answer(to, &consensuspb.Answer{
				Nonce: nonce, Term: r.term, LastTerm: p.term, LastIndex: p.index, Vouches: true, Members: r.members(),
			}), nil)
		}
	}
	p.run()
}

func (r *replica) answer(to ReplicaID, a *consensuspb.Answer) *consensuspb.Message {
	a.Outvoted = r.knowsOutvoted(to)
	return &consensuspb.Message{Group: r.group, From: uint64(r.id), To: uint64(to), Answer: a, Starts: r.host.startsOf(r.seen)}
}
