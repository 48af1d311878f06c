package lean

import (
	"time"

	"github.com/tidewater-imaging/varve/internal/base/prefetch"
)

const (
	// A connection whose requests come at least leisurelyGap apart loses little by waiting for the poller's beat. One that
	// asks again and again, as in the download of a folder, would lose most of its speed.
	leisurelyGap = 20 * time.Millisecond
	// It is parked once such requests lead the others by so many, and stays until they no longer lead.
	leisurelyLead = 4
	// With fewer connections than these there is little to gather.
	crowd = 32
	// The poller costs a request a millisecond, so it takes connections only from this strain on, and keeps them while there is any.
	parkingStrain = 0.5
)

// pace follows how often a connection is used.
type pace struct {
	last time.Duration
	lead int
}

func (p *pace) note(now time.Duration) {
	if now-p.last >= leisurelyGap {
		p.lead = min(p.lead+1, 2*leisurelyLead)
	} else {
		p.lead = max(p.lead-1, 0)
	}
	p.last = now
}

// settle chooses who is to wake the connection for its next request. Nothing may be reading it.
func (c *conn) settle() {
	switch {
	case c.socket == nil:
	case c.pace.lead == 0 || c.server.Strain() == 0:
		c.socket.Unpark()
	case c.pace.lead >= leisurelyLead && c.server.crowded.Load() && c.server.Strain() >= parkingStrain:
		c.socket.Park(&c.server.poller)
	}
}

// prefetch is for a connection whose handler has waited, and is about to answer.
func (c *conn) prefetch() {
	prefetch.Callers()
	if c.socket != nil {
		c.socket.Prefetch()
	}
}
