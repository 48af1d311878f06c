// Package admission decides which work is refused before it costs anything (rule 10; docs/design/commit.md#admission).
//
// A Limiter keeps queues short in time: each flow has a window of work in flight that follows the delay which
// that work meets. What does not fit waits in the flow's own line, and is refused once that is long. Nothing is held
// back unless a queue has stood for a while, nor of a flow that has little in flight.
package admission

import (
	"cmp"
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
	// follows says that its delays do not move the keys' windows.
	follows bool

	// The lock and the keys are shared with the limiters beside it.
	mu      *sync.Mutex
	keys    map[string]*key
	windows map[Flow]*flow
	// free counts, by key, the work in flight that is within freePerFlow.
	free    map[string]*int
	sweepAt int
	usual   usual
}

type flow struct {
	window
	key   *key
	free  *int
	share share
}

// NewLimiter returns a limiter that holds the mean delay of an overloaded flow at the target. It begins
// when that has stood at four times the target. `what` names the work in a refusal.
func NewLimiter(what string, target time.Duration) *Limiter {
	return &Limiter{
		what: what, target: target, mu: new(sync.Mutex), keys: map[string]*key{},
		windows: map[Flow]*flow{}, free: map[string]*int{}, sweepAt: fewFlows,
	}
}

// Beside returns a limiter of another kind of work, which gives way together with this one's where a key overloads many namespaces.
func (l *Limiter) Beside(what string, target time.Duration) *Limiter {
	other := NewLimiter(what, target)
	other.follows, other.mu, other.keys = true, l.mu, l.keys
	return other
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
	flow    *flow
	// It passed its key's line at one time, in a generation, and its flow's at another.
	generation    int
	passed, began time.Time
}

// Begin waits for the key's turn and then the flow's, and counts work as in flight until its End.
func (l *Limiter) Begin(f Flow) Work { return l.begin(f, true) }

// BeginAtOnce is Begin for a caller that must not block.
func (l *Limiter) BeginAtOnce(f Flow) Work { return l.begin(f, false) }

func (l *Limiter) begin(f Flow, mayWait bool) Work {
	now := time.Now()
	l.mu.Lock()
	defer l.mu.Unlock()
	w := l.find(f, now)
	k, work := w.key, Work{limiter: l, passed: now}
	if k.age(now); mayWait && !k.hasRoom() {
		work.generation = l.await(&k.window, now, k.enter)
		work.passed = time.Now()
		w = l.find(f, work.passed)
	} else {
		work.generation = k.enter()
	}
	if work.flow, work.began = w, work.passed; mayWait && (len(w.line) > 0 || !w.hasRoom()) {
		l.await(&w.window, now, w.enter)
		work.began = time.Now()
	} else {
		w.enter()
	}
	return work
}

func (l *Limiter) find(f Flow, now time.Time) *flow {
	w := l.windows[f]
	if w == nil {
		l.sweep(now)
		l.keys[f.Key], l.free[f.Key] = cmp.Or(l.keys[f.Key], new(key)), cmp.Or(l.free[f.Key], new(int))
		w = &flow{key: l.keys[f.Key], free: l.free[f.Key]}
		l.windows[f] = w
	}
	if w.idle(now) {
		w.window = window{roundBegan: now}
	}
	return w
}

// await lets go of the lock while work stands in a line. Whoever ends the wait calls `enter`, whose result it returns.
func (l *Limiter) await(w *window, came time.Time, enter func() int) int {
	turn := make(chan int, 1)
	w.line, w.lastHeld = append(w.line, turn), time.Now()
	l.mu.Unlock()
	select {
	case entered := <-turn:
		l.mu.Lock()
		return entered
	case <-time.After(longestWait - time.Since(came)):
		l.mu.Lock()
	}
	if i := slices.Index(w.line, turn); i >= 0 {
		w.line = slices.Delete(w.line, i, i+1)
		return enter()
	}
	return <-turn
}

func (w *flow) hasRoom() bool {
	return !w.halved() && (!w.full() || w.inFlight < freePerFlow && *w.free < freePerKey)
}

func (w *flow) enter() (inFlight int) {
	if w.inFlight++; w.inFlight <= freePerFlow {
		*w.free++
	}
	return w.inFlight
}

// End is called once. Only work that was served tells how long the queue is: a failure may be quick, or a time-out.
func (work Work) End(served bool) {
	l, w, k := work.limiter, work.flow, work.flow.key
	l.mu.Lock()
	defer l.mu.Unlock()
	if w.inFlight <= freePerFlow {
		*w.free--
	}
	w.inFlight--
	if k.leave(work.generation); served {
		work.observe(time.Now())
	}
	for ; len(w.line) > 0 && w.hasRoom(); w.line = w.line[1:] {
		w.line[0] <- w.enter()
	}
	k.serveLine()
}

func (work Work) observe(now time.Time) {
	w, target := work.flow, work.limiter.target
	work.limiter.usual.note(now, min(now.Sub(work.began), 4*target), w.size > 0 || w.key.limits())
	least := work.limiter.usual.leastAim(target)
	if !work.limiter.follows {
		w.key.note(now, now.Sub(work.passed), target, least, &w.share)
	}
	if w.key.limits() {
		target *= 2 // The queue that the key's window leaves is not the flow's to shorten.
	}
	w.observe(now, now.Sub(work.began), target, least)
}

// sweep leaves the keys, of which a cluster has few.
func (l *Limiter) sweep(now time.Time) {
	if len(l.windows) < l.sweepAt {
		return
	}
	maps.DeleteFunc(l.windows, func(_ Flow, w *flow) bool { return w.idle(now) })
	l.sweepAt = max(2*len(l.windows), fewFlows)
}
