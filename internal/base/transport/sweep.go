package transport

import (
	"errors"
	"iter"
	"maps"
	"slices"
	"time"

	"github.com/tidewater-imaging/varve/internal/base/pulse"
)

// One goroutine looks over all connections on a slow tick, and finds those that have gone silent or
// idle. It asks the peer's process, not its kernel, so a paused node is found as a cut one is. It
// counts ticks, not time, so a node that was itself paused blames nobody when it wakes.
const (
	tick = 250 * time.Millisecond

	pingTicks     = int(time.Second / tick)        // of silence, between requests for a sign of life
	silentTicks   = int(3 * time.Second / tick)    // of silence, before a link is given up
	stalledTicks  = int(5 * time.Second / tick)    // likewise for a stream, whose probe may have to dial
	unreadTicks   = int(time.Minute / tick)        // before giving up on a silent peer that reads no answers
	idleTicks     = int(2 * time.Minute / tick)    // before an unused link is closed
	interestTicks = int32(10 * time.Second / tick) // of probing a suspect, after the last question about it

	// A backlog arrives in full packets, so nothing waits behind fewer bytes than these.
	leastBacklogBytes = 256
)

var errSilent = errors.New("the peer has gone silent")

func (n *Net) sweepUntilClosed() {
	ticker := pulse.NewTicker(tick)
	defer ticker.Stop()
	var w warming
	var all swept
	for {
		select {
		case <-n.ctx.Done():
			return
		case <-ticker.C:
			n.sweep(&all)
			n.warm(&w)
			n.measureStrain()
		}
	}
}

// swept keeps its memory from tick to tick, which would be most of an idle node's garbage.
type swept struct {
	links    []*link
	accepted []*acceptedLink
	remotes  []*remote
}

func refill[T any](list []T, from iter.Seq[T]) []T {
	clear(list)
	return slices.AppendSeq(list[:0], from)
}

func (n *Net) sweep(all *swept) {
	n.mu.RLock()
	*all = swept{refill(all.links, maps.Values(n.links)), refill(all.accepted, maps.Keys(n.accepted)), refill(all.remotes, maps.Values(n.remotes))}
	n.mu.RUnlock()
	for _, l := range all.links {
		if e := l.ended.Load(); e == nil {
			l.sweep()
		} else if time.Since(e.retryAt) > time.Minute {
			n.forget(l)
		}
	}
	for _, a := range all.accepted {
		a.sweep()
	}
	for _, r := range all.remotes {
		wanted := r.probeTicks.Load() > 0 && r.probeTicks.Add(-1) >= 0 && r.suspect.Load()
		if r.sweepStreams() || wanted {
			n.probe(r.node)
		}
	}
}

func (n *Net) forget(l *link) {
	n.mu.Lock()
	defer n.mu.Unlock()
	if n.links[l.route] == l {
		delete(n.links, l.route)
	}
}

// sweep ends the link if the peer owes a sign of life for too long, or if nobody uses it.
func (l *link) sweep() {
	if !l.up.Load() {
		return
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.heard.Swap(false) {
		l.owed, l.quietTicks = false, 0
	}
	if l.idleTicks++; l.used || len(l.calls) > 0 {
		l.idleTicks = 0
	}
	l.owed = l.owed || l.sentBlind || len(l.calls) > 0
	l.used, l.sentBlind = false, false
	if !l.owed {
		if l.idleTicks >= idleTicks {
			// Closing under the lock sends the next message to a new link, instead of losing it.
			l.abort(errIdle)
			l.ended.Store(&ending{cause: errIdle})
			l.outbox.close()
		}
		return
	}
	if l.quietTicks++; l.quietTicks > silentTicks {
		l.abort(errSilent)
	} else if l.quietTicks%pingTicks == 0 {
		// With the queue full there is no need: the peer speaks up while it is reading.
		_ = l.outbox.add(header{typ: framePing}, nil)
	}
}

// sweep vouches for this node while bytes keep coming and none go back, since on a slow network a ping may be seconds
// behind them. It also ends a link whose dialler has vanished without closing it.
func (a *acceptedLink) sweep() {
	if a.outbox.wrote.Swap(false) {
		a.busyTicks = 0
	}
	bytes := a.heardBytes.Swap(0)
	if bytes >= leastBacklogBytes {
		if a.busyTicks++; a.busyTicks%pingTicks == 0 {
			a.signal(header{typ: framePong})
		}
	}
	if bytes > 0 {
		a.quietTicks = 0
		return
	}
	a.quietTicks++
	if a.quietTicks > 2*idleTicks || (a.quietTicks > unreadTicks && !a.outbox.isEmpty()) {
		a.abort(errSilent)
	}
}

// sweepStreams ends the streams that stand still while the node answers nothing, and reports whether
// to probe it. A slow handler is no fault as long as its node answers.
func (r *remote) sweepStreams() (probe bool) {
	answered := r.answered.Swap(false)
	r.mu.Lock()
	defer r.mu.Unlock()
	for s := range r.streams {
		if s.moved.Swap(false) || answered {
			s.quietTicks = 0
		} else if s.quietTicks++; s.quietTicks >= stalledTicks {
			s.abort(errSilent)
		} else if s.quietTicks%pingTicks == 0 {
			probe = true
		}
	}
	return probe
}
