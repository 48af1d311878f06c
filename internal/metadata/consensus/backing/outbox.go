package backing

import (
	"maps"
	"slices"
	"time"

	"github.com/tidewater-imaging/varve/internal/base/transport"
	"github.com/tidewater-imaging/varve/internal/metadata/consensus/notary"
	"github.com/tidewater-imaging/varve/internal/metadata/consensus/quorum"
	"github.com/tidewater-imaging/varve/proto/consensuspb"
)

const (
	// maxNotesInACall keep it small when all of a node's groups ask at once.
	maxNotesInACall = 16 << 10
	// maxCalls may be out to a notary before the next waits. Each turn of a busy leader then finds one free, and if the notary's disk
	// is slow, all that gathers meanwhile shares the next.
	maxCalls = 3
)

// Outbox gathers the requests of all of a host's replicas. Those of one turn share a call to each notary, so a note costs by the node, and not by the entry.
type Outbox struct {
	ticks uint64
	// reviews counts the times at which the best notaries may have become others.
	reviews     uint64
	desks       map[way]*desk
	due         bool // some desk may have a call to make
	circles     map[setKey]*circle
	ailingUntil map[transport.Peer]uint64 // a tick
	delays      delays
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
	// calls are out, of which the last went at the tick sentAt. None has been answered since the tick awaitedSince.
	calls                int
	sentAt, awaitedSince uint64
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
	return &Outbox{desks: map[way]*desk{}, circles: map[setKey]*circle{}, ailingUntil: map[transport.Peer]uint64{}, delays: delays{}}
}

// Tick comes before that of any Backing.
func (o *Outbox) Tick() {
	o.ticks++
	o.reviews++
	if o.ticks%exploreTicks == 0 {
		o.delays.forgetOld(o.ticks)
	}
	o.due = o.due || len(o.desks) > 0
	maps.DeleteFunc(o.ailingUntil, func(_ transport.Peer, until uint64) bool { return until <= o.ticks })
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
		if d.calls >= maxCalls && o.ticks < d.sentAt+OverlapTicks {
			continue
		}
		requests := d.take()
		if len(requests) > 0 {
			if d.calls == 0 {
				d.awaitedSince = o.ticks
			}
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
	call.Notes.Notes = make([]*consensuspb.Note, len(requests))
	for i, r := range requests {
		call.Notes.Notes[i] = r.note
	}
	if w.relay != 0 {
		call.To, call.Notes.PassTo = w.relay.Peer(), uint64(w.notary)
	}
	return call
}

// Hear takes the answers to a call. Unless there is one for each note, the call has failed.
func (o *Outbox) Hear(call *Call, answers []*consensuspb.Note, took time.Duration) {
	d := o.desks[call.way]
	d.calls, d.awaitedSince, o.due = d.calls-1, o.ticks, true
	if len(answers) != len(call.requests) || answers[0].GetUnsaved() {
		o.ailingUntil[call.way.notary.Peer()] = o.ticks + ailingTicks
		o.reviews++
	} else if call.Kind == notary.KindNotes {
		o.delays.note(call.way.notary.Peer(), took, o.ticks)
	}
	for i, request := range call.requests {
		var answer *consensuspb.Note
		if len(answers) == len(call.requests) {
			answer = answers[i]
		}
		request.hear(call.way.notary.Peer(), answer)
	}
}
