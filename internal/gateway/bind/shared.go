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
	namespace uint64
	ref       string
	describes bool
}

// sharedQuery is asked by its first sharer. Its outcome is set before done is closed, and is for all of them to read.
type sharedQuery struct {
	files   []*pb.Locate
	sharers int
	left    bool
	// It leaves when `after` is closed, if that is set.
	after, done chan struct{}

	answer  *pb.Answer
	leader  uint32
	version *pb.Located
	err     error
}

type sharedQueries struct {
	mu         sync.Mutex
	last       map[topic]*sharedQuery
	apartUntil map[uint64]time.Time
	// beat is closed at the gateway's next, and is nil unless one is expected.
	beat chan struct{}
}

// ExpectBeat holds queries back until the gateway's next batch of commits is due. A busy leader would keep them for that anyway.
func (n *Namespaces) ExpectBeat(at time.Time) {
	s, beat := &n.shared, make(chan struct{})
	s.mu.Lock()
	defer s.mu.Unlock()
	s.beat = beat
	time.AfterFunc(time.Until(at), func() {
		defer close(beat)
		s.mu.Lock()
		defer s.mu.Unlock()
		if s.beat == beat {
			s.beat = nil
		}
	})
}

// Locate finds a file, and says whether the ref names a branch. Without a file it finds only the ref's version, in a Located that others share.
func (n *Namespaces) Locate(ctx context.Context, ns *clusterpb.Namespace, ref string, file *pb.Locate) (found *pb.Located, branch bool, err error) {
	if len(file.GetPath()) > names.MaxPathBytes+1 {
		return nil, false, names.CheckPath(file.Path) // It must not make the others' query too large.
	}
	for {
		q, place, err := n.shared.ask(ctx, topic{namespace: ns.Id, ref: ref}, file, func(ctx context.Context, q *sharedQuery) {
			q.answer, q.err = n.Ask(ctx, ns, &pb.Query{Ref: ref, Op: &pb.Query_LocateMany{LocateMany: &pb.LocateMany{Files: q.files}}})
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
		if ahead, q = q, (&sharedQuery{after: s.beat, done: make(chan struct{})}); s.isApart(t.namespace) {
			ahead, q.after = nil, nil
		}
		q.left = ahead == nil && q.after == nil
		s.last[t] = q
	}
	if place = len(q.files); file != nil {
		q.files = append(q.files, file)
	}
	q.sharers++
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

// gather lets others join until the gateway's beat, or else for as long as the query ahead is out.
func (s *sharedQueries) gather(q, ahead *sharedQuery) {
	switch {
	case q.after != nil:
		<-q.after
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
	if s.last[t] == q {
		delete(s.last, t)
	}
	if len(q.files) > 1 && errs.Is(q.err, errs.Unavailable) {
		s.apartUntil[t.namespace] = time.Now().Add(apartFor)
	}
}
