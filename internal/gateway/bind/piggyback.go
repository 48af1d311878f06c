package bind

import (
	"sync"
	"time"

	"github.com/tidewater-imaging/varve/internal/metadata/route"
	pb "github.com/tidewater-imaging/varve/proto/namespacepb"
)

// A busy leader begins a round when its gateways' batches come. So a gateway that has a batch in every beat keeps its reads for that.
// They then need no message of their own, and more of them share a query (journal 196). Only time depends on this.

// A gateway that has no batches, and is crowded with reads of several namespaces, gives them a beat of their own (journal 251).
// With fewer, a reader that asks again at once would lose more than the leaders gain.
const (
	crowdedReads, crowdedTopics = 64, 8
	readBeat                    = 4 * time.Millisecond
	// A gateway whose next batch may be so far off has doubled its beat.
	sparingWait = 20 * time.Millisecond
)

// piggyback is under the lock of sharedQueries.
type piggyback struct {
	expected bool
	// sparing is set while the beat is so long that even reads which need no leader are to save their messages.
	sparing bool
	waiting []*sharedQuery
	// overdue sends them without a batch.
	overdue  *time.Timer
	sendHeld func()
}

// heldQuery is sent by whoever sends the batch. Its first sharer sleeps until that attempt has ended.
type heldQuery struct {
	topic
	locating
	sent  route.SentQuery
	heard sync.WaitGroup
}

// locating is a query for files, with its parts.
type locating struct {
	query pb.Query
	op    pb.Query_LocateMany
	many  pb.LocateMany
}

func (l *locating) of(ref string, files []*pb.Locate) *pb.Query {
	l.query.Ref, l.query.Op, l.op.LocateMany, l.many.Files = ref, &l.op, &l.many, files
	return &l.query
}

// expectBeat goes by the time of day, as batches do, so that a leader has one round for all its gateways.
func (p *piggyback) expectBeat() {
	now := time.Now()
	p.expected, p.overdue = true, time.AfterFunc(readBeat-now.Sub(now.Truncate(readBeat)), p.sendHeld)
}

func (p *piggyback) hold(t topic, q *sharedQuery) {
	if p.expected && (p.sparing || !t.fixed) {
		q.held, p.waiting = &heldQuery{topic: t}, append(p.waiting, q)
		q.held.heard.Add(1)
	}
}

// SendQueries sends those that wait for a batch of commits. Unless `next` is 0, later ones wait for the next call, but no longer than that.
// It never blocks.
func (n *Namespaces) SendQueries(next time.Duration) {
	for _, q := range n.takeHeld(next) {
		n.meta.SendQuery(&q.held.sent, q.held.namespace, q.held.of(q.held.ref, q.files), q.held.heard.Done)
	}
}

func (n *Namespaces) takeHeld(next time.Duration) (held []*sharedQuery) {
	s := &n.shared
	s.mu.Lock()
	defer s.mu.Unlock()
	held, s.waiting, s.expected = s.waiting, make([]*sharedQuery, 0, 2*len(s.waiting)), next > 0
	s.sparing = next >= sparingWait
	for _, q := range held {
		q.leave()
	}
	if s.overdue != nil {
		s.overdue.Stop()
	}
	if s.overdue = nil; s.expected {
		s.overdue = time.AfterFunc(next, s.sendHeld)
	}
	return held
}
