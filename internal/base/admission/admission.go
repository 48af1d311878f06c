// Package admission decides which work is refused before it costs anything (rule 10; docs/admission.md).
//
// A Limiter keeps queues short in time: each flow has a window of work in flight that follows the delay which
// that work meets. What does not fit waits in the flow's own line, and is refused once that is long. Nothing is held
// back unless a queue has stood for a while, nor of a flow that has little in flight.
package admission

import (
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tidewater-imaging/varve/internal/base/errs"
)

const (
	// A flow may have freePerFlow in flight whatever its window: a quiet one must not pay for a neighbour's queue, and
	// a busy one needs that many to fill its batches. A key has only freePerKey of those, or it could get round its
	// windows by using many namespaces.
	freePerFlow, freePerKey = 48, 144
	// Work goes ahead after this long in line, so that it hears for itself of a group that has stopped.
	longestWait = time.Second
	// Idle flows are forgotten once there are more than this.
	fewFlows = 256
)

// Flow is the work of one key in one namespace, which is what gets a fair share.
type Flow struct {
	Namespace uint64
	Key       string
}

// Limiter holds the windows of one kind of work.
type Limiter struct {
	what    string
	target  time.Duration
	refused atomic.Uint64

	mu      sync.Mutex
	windows map[Flow]*window
	// free counts, by key, the work in flight that is within freePerFlow.
	free    map[string]int
	sweepAt int
}

// NewLimiter returns a limiter that holds the mean delay of an overloaded flow at the target. It begins
// when that has stood at four times the target. `what` names the work in a refusal.
func NewLimiter(what string, target time.Duration) *Limiter {
	return &Limiter{what: what, target: target, windows: map[Flow]*window{}, free: map[string]int{}, sweepAt: fewFlows}
}

// Check refuses a flow whose line is long. It is apart from Begin so that a request can be refused before its body is read,
// while a slow sender neither fills the window nor counts as delay.
func (l *Limiter) Check(f Flow) error {
	l.mu.Lock()
	w := l.windows[f]
	if w == nil || !w.refuses() {
		l.mu.Unlock()
		return nil
	}
	retry := w.refuse(time.Now())
	l.mu.Unlock()
	l.refused.Add(1)
	err := errs.New(errs.Overloaded, "more %s are coming than can be served in time; nothing was applied", l.what)
	err.RetryAfterMs = uint32(retry.Milliseconds())
	return err
}

// Refused returns how often Check has refused.
func (l *Limiter) Refused() uint64 { return l.refused.Load() }

// Work is one piece of work in flight.
type Work struct {
	limiter *Limiter
	window  *window
	key     string
	began   time.Time
}

// Begin waits for the flow's turn, and counts work as in flight until its End.
func (l *Limiter) Begin(f Flow) Work {
	w, turn := l.join(f, true)
	if turn != nil {
		select {
		case <-turn:
		case <-time.After(longestWait):
			l.jump(w, f.Key, turn)
		}
	}
	return Work{l, w, f.Key, time.Now()}
}

// BeginAtOnce is Begin for a caller that must not block.
func (l *Limiter) BeginAtOnce(f Flow) Work {
	w, _ := l.join(f, false)
	return Work{l, w, f.Key, time.Now()}
}

// join returns a channel if the work has to wait.
func (l *Limiter) join(f Flow, mayWait bool) (*window, chan struct{}) {
	now := time.Now()
	l.mu.Lock()
	defer l.mu.Unlock()
	w := l.windows[f]
	if w == nil {
		l.sweep(now)
		w = &window{}
		l.windows[f] = w
	}
	if w.idle(now) {
		*w = window{roundBegan: now}
	}
	if !mayWait || len(w.line) == 0 && l.hasRoom(w, f.Key) {
		l.enter(w, f.Key)
		return w, nil
	}
	turn := make(chan struct{})
	w.line, w.lastHeld = append(w.line, turn), now
	return w, turn
}

func (l *Limiter) jump(w *window, key string, turn chan struct{}) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if i := slices.Index(w.line, turn); i >= 0 {
		w.line = slices.Delete(w.line, i, i+1)
		l.enter(w, key)
	}
}

func (l *Limiter) hasRoom(w *window, key string) bool {
	return !w.full() || w.inFlight < freePerFlow && l.free[key] < freePerKey
}

func (l *Limiter) enter(w *window, key string) {
	if w.inFlight++; w.inFlight <= freePerFlow {
		l.free[key]++
	}
}

// End is called once. Only work that was served tells how long the queue is: a failure may be quick, or a time-out.
func (work Work) End(served bool) {
	l, w := work.limiter, work.window
	l.mu.Lock()
	defer l.mu.Unlock()
	if w.inFlight <= freePerFlow {
		l.free[work.key]--
	}
	w.inFlight--
	if now := time.Now(); served {
		w.observe(now, now.Sub(work.began), l.target)
	}
	for ; len(w.line) > 0 && l.hasRoom(w, work.key); w.line = w.line[1:] {
		l.enter(w, work.key)
		close(w.line[0])
	}
}

func (l *Limiter) sweep(now time.Time) {
	if len(l.windows) < l.sweepAt {
		return
	}
	maps.DeleteFunc(l.windows, func(_ Flow, w *window) bool { return w.idle(now) })
	maps.DeleteFunc(l.free, func(_ string, n int) bool { return n == 0 })
	l.sweepAt = max(2*len(l.windows), fewFlows)
}
