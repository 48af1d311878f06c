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

	// out are the notaries that it is queued for or sent to, and agreed those that have taken it.
	out, agreed map[transport.Peer]bool
	failures    map[transport.Peer]int
	// faulty are those that have answered, but cannot save, or may have lost a note.
	faulty  []transport.Peer
	dropped bool
}

// NewRequest returns one that is not sent yet.
func (o *Outbox) NewRequest(sender Sender, note *consensuspb.Note, sets [][]uint64, heard func(answer *consensuspb.Note)) *Request {
	if note.LastIndex > 0 {
		note.Sets = notary.EncodeSets(sets)
	}
	return &Request{
		Sets: sets, outbox: o, sender: sender, kind: notary.KindNotes, note: note, heard: heard,
		out: map[transport.Peer]bool{}, agreed: map[transport.Peer]bool{}, failures: map[transport.Peer]int{},
	}
}

// Sender returns whose it is.
func (r *Request) Sender() Sender { return r.sender }

// Send queues it for those that neither have it nor are being asked. So it may be called again and again.
func (r *Request) Send() { r.sendTo(func(transport.Peer) bool { return true }) }

// sendToFew spares the rest of a set a call and its syncs. It asks as many as it takes, and first those that made the set's last note
// count, be that another group's. The next tick sends it to all.
func (r *Request) sendToFew(isVoter func(transport.Peer) bool, enough func(noted func(transport.Peer) bool) bool) {
	set, quickest := quorum.NotariesFromWire(r.Sets[0]), r.outbox.quickest[keyOf(r.Sets[0])]
	hasSomeToSpare := set.Wide() && set.Bears().Nodes > 0
	if len(r.Sets) == 1 && len(quickest) > 0 && hasSomeToSpare {
		var few []transport.Peer
		among := func(peer transport.Peer) bool { return slices.Contains(few, peer) }
		for _, peer := range slices.Concat(quickest, set.Peers()) {
			if isVoter(peer) || among(peer) {
				continue
			}
			few = append(few, peer)
			if enough(among) {
				r.sendTo(among)
				return
			}
		}
	}
	r.Send()
}

func (r *Request) sendTo(wanted func(transport.Peer) bool) {
	for _, set := range r.Sets {
		for _, id := range set {
			peer := quorum.ReplicaID(id).Peer()
			if !r.out[peer] && !r.agreed[peer] && wanted(peer) {
				r.out[peer] = true
				r.outbox.queue(r.wayTo(peer), r)
			}
		}
	}
}

// wayTo tries each in turn.
func (r *Request) wayTo(peer transport.Peer) way {
	w := way{notary: quorum.NewReplicaID(peer, 0), kind: r.kind}
	if turn := r.failures[peer] % (len(r.Relays) + 1); turn > 0 {
		w.relay = quorum.NewReplicaID(r.Relays[turn-1].Peer(), 0)
	}
	return w
}

// mayReach reports whether some way to a notary has not failed yet.
func (r *Request) mayReach(peer transport.Peer) bool {
	return r.agreed[peer] || r.failures[peer] <= len(r.Relays)
}

func (r *Request) moot() bool { return r.dropped || r.sender.HasStopped() }

func (r *Request) drop() {
	if r != nil {
		r.dropped = true
	}
}

// HasAgreed reports whether a notary has the note on its disk.
func (r *Request) HasAgreed(peer transport.Peer) bool { return r.agreed[peer] }

// IsFaulty reports whether a notary has said that it cannot save, or may have lost a note.
func (r *Request) IsFaulty(peer transport.Peer) bool { return slices.Contains(r.faulty, peer) }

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
	delete(r.out, from)
	if answer == nil || r.moot() || r.sender.IsFencedOut(answer) {
		r.failures[from]++
		return
	}
	isNews := r.noteFaults(from, answer)
	if !isNews {
		return
	}
	r.sender.LearnStarts(answer.Starts)
	r.agreed[from] = len(answer.Starts) == 0 && !answer.Unsaved
	if !r.dropped {
		r.sender.Do(func() { r.heard(answer) })
	}
}

// noteFaults takes an answer that is unsaved for a failure too, and for news only the first time.
func (r *Request) noteFaults(from transport.Peer, answer *consensuspb.Note) (isNews bool) {
	wasFaulty, cannotTell := r.IsFaulty(from), answer.LastTerm == notary.CannotTell
	if !wasFaulty && (answer.Unsaved || cannotTell) {
		r.faulty = append(r.faulty, from)
	}
	if answer.Unsaved {
		r.failures[from]++
		return !wasFaulty
	}
	if wasFaulty && !cannotTell {
		r.faulty = slices.DeleteFunc(r.faulty, func(peer transport.Peer) bool { return peer == from })
	}
	return true
}
