package backing

import (
	"slices"

	"github.com/tidewater-imaging/varve/internal/base/transport"
	"github.com/tidewater-imaging/varve/internal/metadata/consensus/notary"
	"github.com/tidewater-imaging/varve/internal/metadata/consensus/quorum"
	"github.com/tidewater-imaging/varve/proto/consensuspb"
)

// Sender is the replica that a Request belongs to.
type Sender interface {
	HasStopped() bool
	// IsFencedOut reports whether a notary's answer shows that the replica's era has ended. It then counts as a failure.
	IsFencedOut(answer *consensuspb.Note) bool
	// LearnStarts hears of later starts than those that a note rested on.
	LearnStarts(later []*consensuspb.Start)
	// Do runs a step of the replica's, unless that has stopped, and has the loop look at the outcome.
	Do(step func())
}

// Request is a note on its way to notaries, be it a leader's or the question of a replica in recovery.
type Request struct {
	// Sets have the notaries that it is for.
	Sets [][]uint64
	// Relays are voters that this replica has heard from, and that may reach notaries which it cannot.
	Relays []quorum.ReplicaID

	outbox *Outbox
	sender Sender
	kind   transport.Kind
	note   *consensuspb.Note
	// heard is called with each answer. One that has starts is a refusal.
	heard func(answer *consensuspb.Note)

	circle *circle // if it has only one set
	madeAt uint64  // a tick
	// notaries are those that it has been queued for.
	notaries                    []asked
	widened, sentToAll, dropped bool

	roomForNotaries [5]asked
}

// asked is how a request stands with one notary.
type asked struct {
	peer     transport.Peer
	failures int32
	// out says that it is queued or sent, and agreed that it was taken. A notary that is faulty has answered, but cannot save, or may have lost a note.
	out, agreed, faulty bool
}

// NewRequest returns one that is not sent yet.
func (o *Outbox) NewRequest(sender Sender, note *consensuspb.Note, sets [][]uint64, heard func(answer *consensuspb.Note)) *Request {
	r := &Request{Sets: sets, outbox: o, sender: sender, kind: notary.KindNotes, note: note, heard: heard, madeAt: o.ticks}
	r.notaries = r.roomForNotaries[:0]
	if len(sets) == 1 {
		r.circle = o.circleOf(sets[0])
	}
	switch {
	case note.LastIndex == 0:
	case r.circle != nil:
		note.Sets = r.circle.encoded
	default:
		note.Sets = notary.EncodeSets(sets)
	}
	return r
}

// with returns how it stands with a notary.
func (r *Request) with(peer transport.Peer) asked {
	if i := r.placeOf(peer); i >= 0 {
		return r.notaries[i]
	}
	return asked{peer: peer}
}

func (r *Request) placeOf(peer transport.Peer) int {
	return slices.IndexFunc(r.notaries, func(n asked) bool { return n.peer == peer })
}

// Sender returns whose it is.
func (r *Request) Sender() Sender { return r.sender }

// Send queues it for those that neither have it nor are being asked. So it may be called again and again.
func (r *Request) Send() {
	r.sentToAll = true
	for _, set := range r.Sets {
		for _, id := range set {
			r.sendTo(quorum.ReplicaID(id).Peer())
		}
	}
}

// widen sends it, once, to the rest of those that pass the test.
func (r *Request) widen(wanted func(transport.Peer) bool) {
	if r == nil || r.sentToAll || r.widened {
		return
	}
	r.widened = true
	for _, peer := range r.circle.set.Peers() {
		if wanted(peer) {
			r.sendTo(peer)
		}
	}
}

// tick is Send, unless the few that it was sent to may yet answer soon.
func (r *Request) tick() {
	if r.sentToAll || r.isSlow() || slices.ContainsFunc(r.notaries, func(n asked) bool { return n.failures > 0 }) {
		r.Send()
	}
}

func (r *Request) isSlow() bool { return r.outbox.ticks >= r.madeAt+SlowNoteTicks }

func (r *Request) sendTo(peer transport.Peer) {
	i := r.placeOf(peer)
	if i < 0 {
		i, r.notaries = len(r.notaries), append(r.notaries, asked{peer: peer})
	}
	if n := &r.notaries[i]; !n.out && !n.agreed {
		n.out = true
		r.outbox.queue(r.wayTo(*n), r)
	}
}

// wayTo tries each in turn.
func (r *Request) wayTo(n asked) way {
	w := way{notary: quorum.NewReplicaID(n.peer, 0), kind: r.kind}
	if turn := int(n.failures) % (len(r.Relays) + 1); turn > 0 {
		w.relay = quorum.NewReplicaID(r.Relays[turn-1].Peer(), 0)
	}
	return w
}

// mayReach reports whether some way to a notary has not failed yet.
func (r *Request) mayReach(peer transport.Peer) bool {
	n := r.with(peer)
	return n.agreed || int(n.failures) <= len(r.Relays)
}

func (r *Request) moot() bool { return r.dropped || r.sender.HasStopped() }

func (r *Request) drop() {
	if r != nil {
		r.dropped = true
	}
}

// HasAgreed reports whether a notary has the note on its disk.
func (r *Request) HasAgreed(peer transport.Peer) bool { return r.with(peer).agreed }

// IsFaulty reports whether a notary has said that it cannot save, or may have lost a note.
func (r *Request) IsFaulty(peer transport.Peer) bool { return r.with(peer).faulty }

// HasAnswered reports whether a notary has done either.
func (r *Request) HasAnswered(peer transport.Peer) bool { return r.HasAgreed(peer) || r.IsFaulty(peer) }

// Notaries returns those of all its sets that pass the test, as IDs of generation 0.
func (r *Request) Notaries(test func(transport.Peer) bool) []quorum.ReplicaID {
	var peers []transport.Peer
	for _, id := range slices.Concat(r.Sets...) {
		if peer := quorum.ReplicaID(id).Peer(); test(peer) {
			peers = append(peers, peer)
		}
	}
	return slices.Compact(quorum.PlainNotaries(peers))
}

// hear takes a notary's answer, or nil if the call has failed. Its replica then sends it again at a tick.
func (r *Request) hear(from transport.Peer, answer *consensuspb.Note) {
	n := &r.notaries[r.placeOf(from)]
	n.out = false
	if answer == nil || r.moot() || r.sender.IsFencedOut(answer) {
		n.failures++
		return
	}
	isNews := n.noteFaults(answer)
	if !isNews {
		return
	}
	n.agreed = len(answer.Starts) == 0 && !answer.Unsaved
	r.sender.LearnStarts(answer.Starts)
	if !r.dropped {
		r.sender.Do(func() { r.heard(answer) })
	}
}

// noteFaults takes an answer that is unsaved for a failure too, and for news only the first time.
func (n *asked) noteFaults(answer *consensuspb.Note) (isNews bool) {
	wasFaulty := n.faulty
	n.faulty = answer.Unsaved || answer.LastTerm == notary.CannotTell
	if answer.Unsaved {
		n.failures++
		return !wasFaulty
	}
	return true
}
