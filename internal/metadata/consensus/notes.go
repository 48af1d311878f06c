package consensus

import (
	"slices"

	"github.com/tidewater-imaging/varve/internal/base/transport"
	"github.com/tidewater-imaging/varve/internal/metadata/consensus/notary"
	"github.com/tidewater-imaging/varve/internal/metadata/consensus/quorum"
	"github.com/tidewater-imaging/varve/proto/consensuspb"
)

const (
	// maxNotesInACall keep it small when all of a node's groups ask at once.
	maxNotesInACall = 16 << 10
	// maxSetsRemembered is far more than the homes that one node leads in.
	maxSetsRemembered = 1024
)

// errand is a note on its way to notaries, be it a leader's or the question of a replica in recovery.
type errand struct {
	replica *replica
	note    *consensuspb.Note
	sets    [][]uint64
	// relays are voters that this replica has heard from, and that may reach notaries which it cannot.
	relays []ReplicaID
	// out are the notaries that it is queued for or sent to, and agreed those that have taken it.
	out, agreed map[transport.Peer]bool
	failures    map[transport.Peer]int
	// faulty are those that have answered, but cannot save, or may have lost a note.
	faulty []transport.Peer
	// heard is called with each answer. One that has starts is a refusal.
	heard   func(answer *consensuspb.Note)
	dropped bool
	// onlyLooks says that the notaries are to keep nothing of it (look.go).
	onlyLooks bool
}

// way leads to a notary, straight or through a relay. Looks have ways of their own, so that they wait behind no note.
type way struct {
	notary, relay ReplicaID
	kind          transport.Kind
}

// wayTo tries each in turn.
func (e *errand) wayTo(peer transport.Peer) way {
	w := way{notary: NewReplicaID(peer, 0), kind: notary.KindNotes}
	if e.onlyLooks {
		w.kind = notary.KindReadCheck
	}
	if turn := e.failures[peer] % (len(e.relays) + 1); turn > 0 {
		w.relay = NewReplicaID(e.relays[turn-1].Peer(), 0)
	}
	return w
}

// mayReach reports whether some way to a notary has not failed yet.
func (e *errand) mayReach(peer transport.Peer) bool {
	return e.agreed[peer] || e.failures[peer] <= len(e.relays)
}

// desk is what the loop keeps for one way. Unless it is slow, one call is out at a time, and all that has gathered meanwhile
// shares the next, so a note costs by the node and not by the entry.
type desk struct {
	queue []*errand
	// calls are out, of which the last went at the tick sentAt.
	calls  int
	sentAt uint64
}

func (r *replica) newErrand(note *consensuspb.Note, sets [][]uint64, heard func(*consensuspb.Note)) *errand {
	if note.Group = r.group; note.LastIndex > 0 {
		note.Sets = notary.EncodeSets(sets)
	}
	return &errand{
		replica: r, note: note, sets: sets, heard: heard, out: map[transport.Peer]bool{}, agreed: map[transport.Peer]bool{}, failures: map[transport.Peer]int{},
	}
}

// send queues it for those that neither have it nor are being asked. So it may be called again and again.
func (e *errand) send() { e.sendTo(func(transport.Peer) bool { return true }) }

// sendToFew spares the rest of a set a call and its syncs. It asks as many as it takes, and first those that made the set's last note
// count, be that another group's. The next tick sends it to all.
func (e *errand) sendToFew(enough func(noted func(transport.Peer) bool) bool) {
	set, quickest := quorum.NotariesFromWire(e.sets[0]), e.replica.host.loop.quickest[keyOf(e.sets[0])]
	if len(e.sets) == 1 && len(quickest) > 0 && set.Wide() && set.Bears().Nodes > 0 {
		var few []transport.Peer
		among := func(peer transport.Peer) bool { return slices.Contains(few, peer) }
		for _, peer := range slices.Concat(quickest, set.Peers()) {
			if e.replica.voterOn(peer) != 0 || among(peer) {
				continue
			}
			if few = append(few, peer); enough(among) {
				e.sendTo(among)
				return
			}
		}
	}
	e.send()
}

type setKey [quorum.MaxNotaries]uint64

func keyOf(set []uint64) (key setKey) {
	copy(key[:], set)
	return key
}

// succeed ends an errand whose note counts.
func (e *errand) succeed() {
	l := &e.replica.host.loop
	if len(l.quickest) >= maxSetsRemembered {
		clear(l.quickest)
	}
	agreed := make([]transport.Peer, 0, len(e.agreed))
	for _, id := range e.sets[0] {
		if peer := ReplicaID(id).Peer(); e.agreed[peer] && e.replica.voterOn(peer) == 0 {
			agreed = append(agreed, peer)
		}
	}
	l.quickest[keyOf(e.sets[0])] = agreed
	e.drop()
}

func (e *errand) sendTo(wanted func(peer transport.Peer) bool) {
	l := &e.replica.host.loop
	for _, set := range e.sets {
		for _, member := range set {
			id := ReplicaID(member).Peer()
			if e.out[id] || e.agreed[id] || !wanted(id) {
				continue
			}
			w := e.wayTo(id)
			d := l.desks[w]
			if d == nil {
				d = &desk{}
				l.desks[w] = d
			}
			// A notary that is paused must not gather every note that the others have settled.
			if len(d.queue) == cap(d.queue) {
				d.queue = slices.DeleteFunc(d.queue, (*errand).moot)
			}
			e.out[id], d.queue, l.notesDue = true, append(d.queue, e), true
		}
	}
}

func (e *errand) moot() bool { return e.dropped || e.replica.stopped() != nil }

func (e *errand) drop() {
	if e != nil {
		e.dropped = true
	}
}

func (e *errand) hasAgreed(peer transport.Peer) bool { return e.agreed[peer] }

func (e *errand) hasAnswered(peer transport.Peer) bool {
	return e.agreed[peer] || slices.Contains(e.faulty, peer)
}

// notaries returns those of all its sets that pass the test, as IDs of generation 0.
func (e *errand) notaries(test func(peer transport.Peer) bool) []ReplicaID {
	var peers []transport.Peer
	for _, id := range slices.Concat(e.sets...) {
		if peer := ReplicaID(id).Peer(); test(peer) {
			peers = append(peers, peer)
		}
	}
	return slices.Compact(quorum.PlainNotaries(peers))
}

// flushNotes ends each turn.
func (l *loop) flushNotes() {
	if !l.notesDue {
		return
	}
	l.notesDue = false
	for w, d := range l.desks {
		if d.calls > 0 && l.ticks < d.sentAt+overlapTicks {
			continue
		}
		errands, notes := slices.DeleteFunc(d.queue, (*errand).moot), &consensuspb.Notes{EvenUnsaved: true}
		if d.queue = nil; len(errands) == 0 {
			if d.calls == 0 {
				delete(l.desks, w)
			}
			continue
		}
		d.calls, d.sentAt = d.calls+1, l.ticks
		if len(errands) > maxNotesInACall {
			errands, d.queue = errands[:maxNotesInACall], errands[maxNotesInACall:]
		}
		for _, e := range errands {
			notes.Notes = append(notes.Notes, e.note)
		}
		to := w.notary
		if w.relay != 0 {
			to, notes.PassTo = w.relay, uint64(w.notary)
		}
		l.host.notesSent.Add(1)
		l.host.config.Net.Go(to.Peer(), transport.Control, w.kind, notes, notary.CallTimeout, func(response []byte, err error) {
			answers := &consensuspb.Notes{}
			if err != nil || answers.UnmarshalVT(response) != nil || len(answers.Notes) != len(errands) {
				answers.Notes = nil
			}
			l.host.inbox.post(func() { l.hearNotary(w, errands, answers.Notes) })
		})
	}
}

// hearNotary is given no answers if the call has failed. Each replica tries again at a tick.
func (l *loop) hearNotary(w way, errands []*errand, answers []*consensuspb.Note) {
	h, id := l.host, w.notary.Peer()
	l.desks[w].calls--
	l.notesDue = true
	for i, e := range errands {
		if delete(e.out, id); answers == nil || e.moot() || e.replica.fencedOut(answers[i]) {
			e.failures[id]++
			continue
		}
		if !e.takes(id, answers[i]) {
			continue
		}
		h.learnStarts(answers[i].Starts)
		for _, later := range answers[i].Starts {
			if notary.PeerOf(later) == h.config.Net.Self() {
				l.overtake(later.Number)
			}
		}
		if e.agreed[id] = len(answers[i].Starts) == 0 && !answers[i].Unsaved; !e.dropped {
			e.replica.do(func() { e.heard(answers[i]) })
		}
	}
}

// takes reports whether an answer is news. One that is unsaved is a failure too.
func (e *errand) takes(peer transport.Peer, answer *consensuspb.Note) bool {
	known := slices.Contains(e.faulty, peer)
	if !known && (answer.Unsaved || answer.LastTerm == notary.CannotTell) {
		e.faulty = append(e.faulty, peer)
	}
	if answer.Unsaved {
		e.failures[peer]++
		return !known
	}
	if known && answer.LastTerm != notary.CannotTell {
		e.faulty = slices.DeleteFunc(e.faulty, func(other transport.Peer) bool { return other == peer })
	}
	return true
}

// NotesSent returns how many calls the replicas here have made to notaries.
func (h *Host) NotesSent() uint64 { return h.notesSent.Load() }
