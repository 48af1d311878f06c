// Package heal mends lost files that came as S3 multipart uploads or by appends, from later uploads of the same content.
//
// An upload heals any other lost file by itself, since it has the same blocks. These have blocks that end where their parts did.
// So once a file of such a size has been written, it is read back, cut in that way, and the blocks that match are stored again.
package heal

import (
	"context"
	"log/slog"
	"slices"
	"sync"
	"time"

	"github.com/tidewater-imaging/varve/internal/gateway/commit"
	"github.com/tidewater-imaging/varve/internal/gateway/read"
)

const (
	// replyWait is how long a writer's answer waits for the healing, which then goes on without it.
	replyWait = time.Second
	// maxWaiting bounds the files of one namespace that wait for a round.
	maxWaiting = 10_000
	// restFor is how long small files wait after a round that has found nothing lost. Every write of a namespace is offered while one of
	// its stores is down, which is the worst time to ask a question for each.
	restFor = 5 * time.Second
)

// Healer has one round under way for each namespace, however many uploads come.
type Healer struct {
	commits *commit.Pipeline
	reads   *read.Reader
	log     *slog.Logger
	ctx     context.Context

	mu sync.Mutex
	// next has a round for each namespace that is being worked on.
	next map[string]*round
}

type round struct {
	files []commit.Written
	done  chan struct{}
	// resting is set while nothing but restFor holds the round back, and hurry ends that.
	resting bool
	hurry   chan struct{}
}

func newRound() *round { return &round{done: make(chan struct{}), hurry: make(chan struct{}, 1)} }

// New returns one that works until the context ends.
func New(ctx context.Context, commits *commit.Pipeline, reads *read.Reader, log *slog.Logger) *Healer {
	return &Healer{commits: commits, reads: reads, log: log, ctx: ctx, next: map[string]*round{}}
}

// Offer is told of files that have been written. Only the writer of a large one waits, and not behind another's round, which may be long.
func (h *Healer) Offer(namespace string, files []commit.Written) {
	large := slices.ContainsFunc(files, commit.Written.IsLarge)
	h.mu.Lock()
	r, begun := h.next[namespace]
	if !begun {
		r = newRound()
		h.next[namespace] = r
		go h.work(namespace)
	}
	if len(r.files) < maxWaiting {
		r.files = append(r.files, files...)
	}
	waits := large && (!begun || r.resting)
	if large || len(r.files) >= maxWaiting/2 {
		r.resting = false
		select {
		case r.hurry <- struct{}{}:
		default:
		}
	}
	h.mu.Unlock()
	if waits {
		select {
		case <-r.done:
		case <-time.After(replyWait):
		}
	}
}

func (h *Healer) work(namespace string) {
	for r := h.take(namespace); r != nil; r = h.take(namespace) {
		anyLost, err := h.heal(h.ctx, namespace, r.files)
		if err != nil && h.ctx.Err() == nil {
			h.log.Info("an upload could not be tried on the lost files that came in parts", "namespace", namespace, "error", err)
		}
		h.mu.Lock()
		next := h.next[namespace]
		next.resting = !anyLost && len(next.hurry) == 0
		h.mu.Unlock()
		close(r.done)
		if !anyLost {
			h.rest(next)
		}
	}
}

func (h *Healer) rest(next *round) {
	select {
	case <-next.hurry:
	case <-time.After(restFor):
	case <-h.ctx.Done():
	}
}

// take returns nil, and ends the work, if no file waits.
func (h *Healer) take(namespace string) *round {
	h.mu.Lock()
	defer h.mu.Unlock()
	r := h.next[namespace]
	if len(r.files) == 0 {
		delete(h.next, namespace)
		return nil
	}
	h.next[namespace] = newRound()
	return r
}
