// Package rig owns the seams through which disks and links are made to fail: a vfs.FS, and a wrapper for connections.
//
// It promises to work on any vfs.FS and net.Conn, to wait only on channels and timers, and to draw all that is
// random from a seed, so that real processes and the simulation meet the same faults. It never reorders or alters
// the bytes of a connection, since TCP does not.
package rig

import (
	"context"
	"net"
	"syscall"
	"time"
)

// Link is what happens to the bytes that one node sends to another. The zero Link is sound.
type Link struct {
	// Cut holds bytes and dials back in silence. What was held arrives when the cut ends, however late.
	Cut bool `json:"cut,omitempty"`
	// Refused fails every dial and write at once, as a firewall that rejects does.
	Refused bool `json:"refused,omitempty"`
	// Delay, and up to Jitter more, passes before a write arrives.
	Delay  time.Duration `json:"delay,omitempty"`
	Jitter time.Duration `json:"jitter,omitempty"`
	// Loss is the chance that a write seems to succeed, but is lost, and its connection with it.
	// On the way back from a node, that loses the replies to what it has already done.
	Loss float64 `json:"loss,omitempty"`
}

// Wire is one direction between two nodes. It acts on what is written, so each end of a connection is
// wrapped by the Wire that leads away from it.
type Wire struct{ setting[Link] }

// NewWire returns a sound wire.
func NewWire(seed uint64) *Wire {
	w := &Wire{}
	w.init(seed)
	return w
}

// Set changes the link, also for the connections that are open.
func (w *Wire) Set(link Link) { w.set(link) }

// Pass is called before a dial. It returns nil once the dial may go ahead.
func (w *Wire) Pass(ctx context.Context) error {
	for {
		link, changed := w.get()
		switch {
		case link.Refused:
			return &net.OpError{Op: "dial", Net: "tcp", Err: syscall.ECONNREFUSED}
		case !link.Cut:
			return nil
		}
		select {
		case <-changed:
		case <-ctx.Done():
			return &net.OpError{Op: "dial", Net: "tcp", Err: ctx.Err()}
		}
	}
}

// Wrap returns a connection whose writes go over the wire. While the link is sound they go straight through.
func (w *Wire) Wrap(inner net.Conn) net.Conn {
	return &conn{Conn: inner, wire: w, moved: make(chan struct{})}
}
