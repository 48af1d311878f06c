package bind

import (
	"cmp"
	"context"
	"sync"
	"time"

	"github.com/tidewater-imaging/varve/internal/base/errs"
	"github.com/tidewater-imaging/varve/internal/base/names"
	"github.com/tidewater-imaging/varve/internal/metadata/route"
	"github.com/tidewater-imaging/varve/proto/clusterpb"
	pb "github.com/tidewater-imaging/varve/proto/namespacepb"
)

// A query costs its group a round of messages, however many files it finds. So the reads that come while one is out share the next.
// None joins a query that has left, and so each is answered by a round that began after it came (journal 159).
const (
	// longestGathering is how long a query waits for the one before it.
	longestGathering = 4 * time.Millisecond
	maxSharers       = 512
	// apartFor is how long a namespace's reads share nothing once a shared query has failed. Its replicas may disagree about
	// one file, which must not keep the others from being read.
	apartFor = 30 * time.Second
)

// topic is what the sharers of a query have in common.
type topic struct {
	namespace             *clusterpb.Namespace
	ref                   string
	describes, piggybacks bool
}

// sharedQuery is asked by its first sharer. Its outcome is set before done is closed, and is for all of them to read.
type sharedQuery struct {
	files   []*pb.Locate
	sharers int
	left    bool
	done    chan struct{}
	// held is set if it waits for the gateway's next batch of commits.
	held *heldQuery

	answer  *pb.Answer
	leader  uint32
	version *pb.Located
	err     error
}

type sharedQueries struct {
	mu         sync.Mutex
	last       map[topic]*sharedQuery
	apartUntil map[uint64]time.Time
	// reads counts the sharers of the queries that have not ended.
	reads int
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
		t := topic{namespace: ns, ref: ref, piggybacks: !n.hadOutage(ns)}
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
		if s.gather(q, ahead); q.sharers == 1 {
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
	if q = s.last[t]; q == nil || q.left || q.sharers == maxSharers {
		if ahead, q = q, (&sharedQuery{done: make(chan struct{})}); s.isApart(t.namespace.GetId()) {
			ahead = nil
		} else if t.piggybacks {
			if !s.expected && s.reads >= crowdedReads && len(s.last) >= crowdedTopics {
				s.expectBeat()
			}
			s.hold(t, q)
		}
		q.left = ahead == nil && q.held == nil
		s.last[t] = q
	}
	if place = len(q.files); file != nil {
		q.files = append(q.files, file)
	}
	q.sharers, s.reads = q.sharers+1, s.reads+1
	return q, place, q.sharers == 1, ahead
}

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
		case <-time.After(longestGathering):
		}
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	q.left = true
}

func (s *sharedQueries) end(t topic, q *sharedQuery) {
	defer close(q.done)
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.reads -= q.sharers; s.last[t] == q {
		delete(s.last, t)
	}
	if len(q.files) > 1 && errs.Is(q.err, errs.Unavailable) {
		s.apartUntil[t.namespace.GetId()] = time.Now().Add(apartFor)
	}
}
