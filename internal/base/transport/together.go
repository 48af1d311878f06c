package transport

import (
	"sync"
	"sync/atomic"
	"time"
)

// writers is what all the outboxes of a Net share.
type writers struct {
	written atomic.Uint64

	mu      sync.Mutex
	holding int
	held    []*outbox
}

// wake starts an outbox's writer, or leaves that to the end of a Together.
func (w *writers) wake(o *outbox) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.holding > 0 {
		w.held = append(w.held, o)
	} else {
		o.wakeWriter()
	}
}

// Together has all that send sends and answers leave in one write for each link. It holds up the node's other
// messages too, so send must be brief, and must not block.
func (n *Net) Together(send func()) {
	w := &n.writers
	w.mu.Lock()
	w.holding++
	w.mu.Unlock()
	defer func() {
		w.mu.Lock()
		defer w.mu.Unlock()
		w.holding--
		for _, o := range w.held {
			o.wakeWriter()
		}
		clear(w.held)
		w.held = w.held[:0]
	}()
	send()
}

// Passenger is a message that leaves with the link's next write, or by itself after Wait. It is for a sender who
// expects such a write. An answer waits only while its link has other calls to answer.
type Passenger struct {
	Message
	Wait time.Duration
}

// Messages counts this node's writes to its links, each of any number of frames, and the two directions of its streams.
func (n *Net) Messages() uint64 { return n.writers.written.Load() }
