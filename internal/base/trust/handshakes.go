package trust

import (
	"net"
	"runtime"
	"sync"
	"time"

	"github.com/tidewater-imaging/varve/internal/base/socket"
)

const (
	// A busy node begins one handshake of a client in this time, for each of its processors.
	handshakeGap = 50 * time.Millisecond
	// One that has no turn within handshakeWait goes ahead then. That is before a client would try another gateway.
	handshakeWait = 750 * time.Millisecond
	// Those that wait must leave room for the connections of nodes.
	maxWaitingHandshakes = maxStrangers * 3 / 4
)

// handshakes paces those of clients while the node is overloaded. Most are then for hedges, which are soon called off. To
// serve them at once would make more answers late, and so bring more hedges (journal 204).
type handshakes struct {
	mu       sync.Mutex
	busy     func() bool
	nextTurn time.Time
	waiting  int
}

// PaceWhile says how to tell that the node is overloaded.
func (p *Port) PaceWhile(busy func() bool) {
	p.handshakes.mu.Lock()
	defer p.handshakes.mu.Unlock()
	p.handshakes.busy = busy
}

// await fails if the client has left meanwhile.
func (h *handshakes) await(conn net.Conn) error {
	wait := h.join()
	if wait == 0 {
		return nil
	}
	time.Sleep(wait)
	h.mu.Lock()
	h.waiting--
	h.mu.Unlock()
	if s, is := conn.(*socket.Gathering); is && s.Descriptor() != nil && s.Descriptor().HasEnded() {
		return net.ErrClosed
	}
	return nil
}

func (h *handshakes) join() (wait time.Duration) {
	h.mu.Lock()
	defer h.mu.Unlock()
	if h.busy == nil || !h.busy() || h.waiting >= maxWaitingHandshakes {
		return 0
	}
	if wait = min(max(time.Until(h.nextTurn), 0), handshakeWait); wait < handshakeWait {
		h.nextTurn = time.Now().Add(wait + handshakeGap/time.Duration(runtime.GOMAXPROCS(0)))
	}
	if wait > 0 {
		h.waiting++
	}
	return wait
}
