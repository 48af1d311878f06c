package bind

import (
	"cmp"
	"context"
	"sync"
	"time"

	"github.com/tidewater-imaging/varve/internal/base/beat"
	"github.com/tidewater-imaging/varve/internal/base/errs"
	"github.com/tidewater-imaging/varve/internal/base/names"
	"github.com/tidewater-imaging/varve/internal/metadata/route"
	"github.com/tidewater-imaging/varve/proto/clusterpb"
	pb "github.com/tidewater-imaging/varve/proto/namespacepb"
)

// A query costs its group a round of messages, however many files it finds. So the reads that come while one is out share the next.
// None joins a query that has left, and so each is answered by a round that began after it came (journal 159).
const (
	// longestGathering bounds how long a query waits for the one before it. It waits only while reads are many, or queue (journal 380).
	longestGathering = 4 * time.Millisecond
	maxSharers       = 512
	// apartFor is how long a namespace's reads share nothing once a shared query has failed. Its replicas may disagree about
	// one file, which must not keep the others from being read.
	apartFor = 30 * time.Second
)

// topic is what the sharers of a query have in common.
type topic struct {
	namespace                    *clusterpb.Namespace
	ref                          string
	describes, piggybacks, fixed bool
}

// sharedQuery is asked by its first sharer. Its outcome is set before done is closed, and is for all of them to read.
type sharedQuery struct {
	files   []*pb.Locate
	sharers int
	left    bool
	done    chan struct{}
	// gathering is how long it may wait for the one ahead.
	gathering time.Duration
	leftAt    time.Time
	// held is set if it waits for the gateway's next batch of commits.
	held *heldQuery

	answer  *pb.Answer
	leader  uint32
	version *pb.Located
	err     error
}

type sharedQueries struct {
	// strain is that of the node, or nil for none.
	strain func() float64

	mu         sync.Mutex
	last       map[topic]*sharedQuery
	apartUntil map[uint64]time.Time
	// reads counts the sharers of the queries that have not ended.
	reads    int
	arrivals beat.Rate
	rounds   beat.Queue
	piggyback
}

// Locate finds a file, and says whether the ref names a branch. Without a file it finds only the ref's version, in a Located that others share.
func (n *Namespaces) Locate(ctx context.Context, ns *clusterpb.Namespace, ref string, file *pb.Locate) (found *pb.Located, branch bool, err error) {
	if len(file.GetPath()) > names.MaxPathBytes+1 {
		return nil, false, names.CheckPath(file.Path) // It must not make the others' query too large.
	}
	if err := n.Resolve(ctx, ns, &ref); err != nil {
		return nil, false, err
	}
	for {
		t := topic{namespace: ns, ref: ref, piggybacks: !n.hadOutage(ns), fixed: n.seemsFixed(ns, ref)}
		q, place, err := n.shared.ask(ctx, t, file, func(ctx context.Context, q *sharedQuery) {
			if q.held != nil {
				q.answer, q.err = n.askResolved(ctx, ns, &q.held.query, &q.held.sent)
			} else {
				q.answer, q.err = n.askResolved(ctx, ns, new(locating).of(ref, q.files), nil)
			}
			if q.sharers > len(q.files) {
				q.version = &pb.Located{At: q.answer.GetDatedVersion()}
			}
		})
		switch {
		case err != nil:
			return nil, false, err
		case file == nil:
			return q.version, q.answer.Branch, nil
		case place >= len(q.answer.Many): // The answer has ended early.
		case q.answer.Many[place].Error != nil:
			return nil, false, q.answer.Many[place].Error
		default:
			return q.answer.Many[place], q.answer.Branch, nil
		}
	}
}

// ask returns once a query that left after the call has ended. The file, if there is one, has that place among its files.
func (s *sharedQueries) ask(ctx context.Context, t topic, file *pb.Locate, run func(context.Context, *sharedQuery)) (q *sharedQuery, place int, err error) {
	q, place, first, ahead := s.join(t, file)
	if first {
		s.gather(q, ahead)
		if q.sharers == 1 {
			run(ctx, q)
		} else {
			run(context.Background(), q) // Neither the leaving nor the rights of one caller may count for the others.
		}
		s.end(t, q)
	} else {
		<-q.done // A search ends by itself.
	}
	if q.err != nil && q.sharers > 1 {
		return nil, 0, cmp.Or(route.Permitted(ctx), error(errs.From(q.err, errs.Unavailable).CloneVT()))
	}
	return q, place, q.err
}

func (s *sharedQueries) join(t topic, file *pb.Locate) (q *sharedQuery, place int, first bool, ahead *sharedQuery) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.last == nil {
		s.last, s.apartUntil = map[topic]*sharedQuery{}, map[uint64]time.Time{}
	}
	s.arrivals.Note(time.Now())
	q = s.last[t]
	if q == nil || q.left || q.sharers == maxSharers {
		q, ahead = s.open(t)
	}
	if place = len(q.files); file != nil {
		q.files = append(q.files, file)
	}
	q.sharers, s.reads = q.sharers+1, s.reads+1
	return q, place, q.sharers == 1, ahead
}

// open begins a topic's next query, and returns the one that it is to wait for, if any.
func (s *sharedQueries) open(t topic) (q, ahead *sharedQuery) {
	q = &sharedQuery{done: make(chan struct{}), gathering: s.beatLength()}
	apart := s.isApart(t.namespace.GetId())
	if !apart && q.gathering > 0 {
		ahead = s.last[t]
	}
	if !apart && t.piggybacks {
		crowded := s.reads >= crowdedReads && len(s.last) >= crowdedTopics && q.gathering >= readBeat && !t.fixed
		if crowded && !s.expected {
			s.expectBeat()
		}
		s.hold(t, q)
	}
	if ahead == nil && q.held == nil {
		q.leave()
	}
	s.last[t] = q
	return q, ahead
}

func (s *sharedQueries) beatLength() time.Duration {
	now := time.Now()
	load := beat.Load{PerSecond: s.arrivals.PerSecond(now), UnderWay: s.reads + 1, Queue: s.rounds.Delay(now)}
	if s.strain != nil {
		load.Strain = s.strain()
	}
	return min(beat.Length(longestGathering, load), longestGathering)
}

func (q *sharedQuery) leave() { q.left, q.leftAt = true, time.Now() }

func (s *sharedQueries) isApart(namespace uint64) bool {
	until, listed := s.apartUntil[namespace]
	if listed && time.Now().After(until) {
		delete(s.apartUntil, namespace)
		return false
	}
	return listed
}

// gather lets others join until the gateway's next batch, or else for as long as the query ahead is out.
func (s *sharedQueries) gather(q, ahead *sharedQuery) {
	switch {
	case q.held != nil:
		q.held.heard.Wait()
		return
	case ahead == nil:
		return
	default:
		select {
		case <-ahead.done:
		case <-time.After(q.gathering):
		}
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	q.leave()
}

func (s *sharedQueries) end(t topic, q *sharedQuery) {
	defer close(q.done)
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.reads -= q.sharers; s.last[t] == q {
		delete(s.last, t)
	}
	if q.err == nil && names.IsMoving(t.ref) { // Other refs take a shorter way.
		now := time.Now()
		s.rounds.Note(now, now.Sub(q.leftAt))
	}
	if len(q.files) > 1 && errs.Is(q.err, errs.Unavailable) {
		s.apartUntil[t.namespace.GetId()] = time.Now().Add(apartFor)
	}
}
