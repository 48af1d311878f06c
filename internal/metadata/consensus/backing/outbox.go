package backing

import (
	"slices"

	"github.com/tidewater-imaging/varve/internal/base/transport"
	"github.com/tidewater-imaging/varve/internal/metadata/consensus/quorum"
	"github.com/tidewater-imaging/varve/proto/consensuspb"
)

const (
	// maxNotesInACall keep it small when all of a node's groups ask at once.
	maxNotesInACall = 16 << 10
	// maxSetsRemembered is far more than the homes that one node leads in.
	maxSetsRemembered = 1024
)

// Outbox gathers the requests of all of a host's replicas. Unless a notary is slow, one call to it is out at a time, and all that
// has gathered meanwhile shares the next. So a note costs by the node, and not by the entry.
type Outbox struct {
	ticks uint64
	desks map[way]*desk
	due   bool // some desk may have a call to make
	// quickest are the notaries that made each set's last note count.
	quickest map[setKey][]transport.Peer
	// needless counts the notes that a voter has overtaken, less those that it has not.
	needless int
}

// way leads to a notary, straight or through a relay. Read checks have ways of their own, so that they wait behind no note.
type way struct {
	notary, relay quorum.ReplicaID
	kind          transport.Kind
}

// desk is what an Outbox keeps for one way.
type desk struct {
	queue []*Request
	// calls are out, of which the last went at the tick sentAt.
	calls  int
	sentAt uint64
}

// Call is for the host to make. Whatever comes of it must be given to Hear.
type Call struct {
	To    transport.Peer
	Kind  transport.Kind
	Notes *consensuspb.Notes

	way      way
	requests []*Request
}

// NewOutbox returns an empty one.
func NewOutbox() *Outbox {
	return &Outbox{desks: map[way]*desk{}, quickest: map[setKey][]transport.Peer{}}
}

// Tick comes before that of any Backing.
func (o *Outbox) Tick() {
	o.ticks++
	o.due = o.due || len(o.desks) > 0
}

// TakeNeedless returns by how many the notes that a late voter has made needless outnumber those that counted, since the last call.
func (o *Outbox) TakeNeedless() int {
	needless := o.needless
	o.needless = 0
	return needless
}

func (o *Outbox) queue(w way, request *Request) {
	d := o.desks[w]
	if d == nil {
		d = &desk{}
		o.desks[w] = d
	}
	// A notary that is paused must not gather every note that the others have settled.
	if len(d.queue) == cap(d.queue) {
		d.queue = slices.DeleteFunc(d.queue, (*Request).moot)
	}
	d.queue, o.due = append(d.queue, request), true
}

// Flush ends each turn.
func (o *Outbox) Flush(send func(*Call)) {
	if !o.due {
		return
	}
	o.due = false
	for w, d := range o.desks {
		if d.calls > 0 && o.ticks < d.sentAt+OverlapTicks {
			continue
		}
		requests := d.take()
		if len(requests) > 0 {
			d.calls, d.sentAt = d.calls+1, o.ticks
			send(newCall(w, requests))
		} else if d.calls == 0 {
			delete(o.desks, w)
		}
	}
}

// take returns the requests of one call.
func (d *desk) take() []*Request {
	requests := slices.DeleteFunc(d.queue, (*Request).moot)
	d.queue = nil
	if len(requests) > maxNotesInACall {
		requests, d.queue = requests[:maxNotesInACall], requests[maxNotesInACall:]
	}
	return requests
}

func newCall(w way, requests []*Request) *Call {
	call := &Call{To: w.notary.Peer(), Kind: w.kind, Notes: &consensuspb.Notes{EvenUnsaved: true}, way: w, requests: requests}
	for _, r := range requests {
		call.Notes.Notes = append(call.Notes.Notes, r.note)
	}
	if w.relay != 0 {
		call.To, call.Notes.PassTo = w.relay.Peer(), uint64(w.notary)
	}
	return call
}

// Hear takes the answers to a call. Unless there is one for each note, the call has failed.
func (o *Outbox) Hear(call *Call, answers []*consensuspb.Note) {
	o.desks[call.way].calls--
	o.due = true
	for i, request := range call.requests {
		var answer *consensuspb.Note
		if len(answers) == len(call.requests) {
			answer = answers[i]
		}
		request.hear(call.way.notary.Peer(), answer)
	}
}

type setKey [quorum.MaxNotaries]uint64

func keyOf(set []uint64) (key setKey) {
	copy(key[:], set)
	return key
}

// rememberQuickest takes a note that has just come to count.
func (o *Outbox) rememberQuickest(note *Request, isVoter func(transport.Peer) bool) {
	if len(o.quickest) >= maxSetsRemembered {
		clear(o.quickest)
	}
	agreed := make([]transport.Peer, 0, len(note.agreed))
	for _, id := range note.Sets[0] {
		if peer := quorum.ReplicaID(id).Peer(); note.agreed[peer] && !isVoter(peer) {
			agreed = append(agreed, peer)
		}
	}
	o.quickest[keyOf(note.Sets[0])] = agreed
}
