package background

import (
	"context"
	"sync"
	"time"
)

// Pace keeps one large transfer to a rate, for as long as small work needs the machine. A nil Pace never waits.
type Pace struct {
	BytesPerSecond int
	// Needed is asked at each step.
	Needed func() bool

	mu   sync.Mutex
	next time.Time
}

// Step returns how many of `most` bytes may move now, after waiting for their turn. It returns early if ctx ends.
func (p *Pace) Step(ctx context.Context, most int) int {
	const stepBytes = 128 << 10
	if p == nil || !p.Needed() {
		return most
	}
	bytes := min(most, stepBytes)
	p.mu.Lock()
	pause := max(time.Until(p.next), 0)
	p.next = time.Now().Add(pause + time.Duration(bytes)*time.Second/time.Duration(p.BytesPerSecond))
	p.mu.Unlock()
	select {
	case <-time.After(pause):
	case <-ctx.Done():
	}
	return bytes
}

type paceKey struct{}

// WithPace has all that is streamed under the context share one pace.
func WithPace(ctx context.Context, p *Pace) context.Context {
	return context.WithValue(ctx, paceKey{}, p)
}

// PaceOf returns the context's pace, or nil.
func PaceOf(ctx context.Context) *Pace {
	p, _ := ctx.Value(paceKey{}).(*Pace)
	return p
}
