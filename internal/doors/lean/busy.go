package lean

import (
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tidewater-imaging/varve/proto/varvepb"
)

const (
	// A server is busy once it has given busyAnswers late ones in each of two rounds in a row. What one stall has held up ends
	// all at once, and a gateway that is cut off has only failures to give.
	busyRound   = 250 * time.Millisecond
	busyAnswers = 8
	busyLine    = varvepb.HeaderBusy + ": 1\r\n"
)

// lateness tells a standing queue from other trouble, so that clients can be told not to add to it by hedging (journal 149).
// Its times are on the server's clock.
type lateness struct {
	busyUntil atomic.Int64

	mu            sync.Mutex
	round         time.Duration
	count, before int
}

// waitsByDesign is true of a watch, whose late answer is no sign of a queue.
func waitsByDesign(r *http.Request) bool { return r.URL.Path == "/v1/Watch" }

// note counts a late answer.
func (l *lateness) note(now time.Duration) {
	l.mu.Lock()
	defer l.mu.Unlock()
	switch round := now.Truncate(busyRound); {
	case round > l.round+busyRound:
		l.round, l.before, l.count = round, 0, 0
	case round > l.round:
		l.round, l.before, l.count = round, l.count, 0
	}
	if l.count++; l.count == busyAnswers && (l.before >= busyAnswers || l.busy(now)) {
		l.busyUntil.Store(int64(now + 3*busyRound))
	}
}

func (l *lateness) busy(now time.Duration) bool { return int64(now) < l.busyUntil.Load() }

// Busy reports whether late answers keep coming.
func (s *Server) Busy() bool { return s.lateness.busy(s.clock()) }

func (s *Server) appendBusy(head []byte) []byte {
	if s.Busy() {
		return append(head, busyLine...)
	}
	return head
}

func (s *Server) setBusy(reply http.Header) {
	if s.Busy() {
		reply.Set(varvepb.HeaderBusy, "1")
	}
}
