// Package heal mends lost files that came as S3 multipart uploads, from later uploads of the same content.
//
// An upload heals any other lost file by itself, since it has the same blocks. These have blocks that end where their parts did.
// So once a file of such a size has been written, it is read back, cut in that way, and the blocks that match are stored again.
package heal

import (
	"context"
	"log/slog"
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
}

// New returns one that works until the context ends.
func New(ctx context.Context, commits *commit.Pipeline, reads *read.Reader, log *slog.Logger) *Healer {
	return &Healer{commits: commits, reads: reads, log: log, ctx: ctx, next: map[string]*round{}}
}

// Offer is told of large files that have been written. It does not wait behind another's round, which may be long.
func (h *Healer) Offer(namespace string, files []commit.Written) {
	h.mu.Lock()
	r, busy := h.next[namespace]
	if !busy {
		r = &round{done: make(chan struct{})}
		h.next[namespace] = r
		go h.work(namespace)
	}
	r.files = append(r.files, files[:min(len(files), maxWaiting-len(r.files))]...)
	h.mu.Unlock()
	if !busy {
		select {
		case <-r.done:
		case <-time.After(replyWait):
		}
	}
}

func (h *Healer) work(namespace string) {
	for r := h.take(namespace); r != nil; {
		if err := h.heal(h.ctx, namespace, r.files); err != nil && h.ctx.Err() == nil {
			h.log.Info("an upload could not be tried on the lost files that came in parts", "namespace", namespace, "error", err)
		}
		done := r.done
		r = h.take(namespace)
		close(done)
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
	h.next[namespace] = &round{done: make(chan struct{})}
	return r
}
