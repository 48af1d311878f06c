package harness

import (
	"slices"
	"sync"
	"testing"

	"github.com/tidewater-imaging/varve/internal/base/transport"
)

// Message is what one node said to another in a tapped cluster.
type Message struct {
	From, To string
	Kind     transport.Kind
	Request  []byte
	// Answer is set in what a trap for Answers has caught. If the call Failed, it is an encoded error, or empty.
	Answer []byte
	Failed bool
}

// Side says what a trap catches of the messages that it matches.
type Side int

const (
	// Requests are caught before the receiver has seen them.
	Requests Side = iota
	// Answers are caught after the receiver has done its work, and before the caller knows.
	Answers
)

// Trap catches messages until it is ended, at the latest with its test. Other messages pass those that it holds, so no
// link falls silent.
type Trap struct {
	of    *traps
	side  Side
	holds bool
	match func(Message) bool

	mu     sync.Mutex
	ended  bool
	caught []Message
	held   []heldFrame
}

type heldFrame struct {
	flow  *flow
	frame []byte
	// delivering is called before the frame goes on.
	delivering func()
}

type traps struct {
	mu      sync.RWMutex
	set     []*Trap
	severed []*severance
}

// Hold keeps back what matches. match is called from many goroutines, and sees no answer.
func (c *Cluster) Hold(t testing.TB, side Side, match func(Message) bool) *Trap {
	return c.traps.add(t, &Trap{side: side, match: match, holds: true})
}

// Watch only takes note of what matches.
func (c *Cluster) Watch(t testing.TB, side Side, match func(Message) bool) *Trap {
	return c.traps.add(t, &Trap{side: side, match: match})
}

func (ts *traps) add(t testing.TB, trap *Trap) *Trap {
	trap.of = ts
	t.Cleanup(trap.Release)
	ts.mu.Lock()
	defer ts.mu.Unlock()
	ts.set = append(ts.set, trap)
	return trap
}

func (ts *traps) matching(side Side, message Message) (matches []*Trap) {
	ts.mu.RLock()
	defer ts.mu.RUnlock()
	for _, trap := range ts.set {
		if trap.side == side && trap.match(message) {
			matches = append(matches, trap)
		}
	}
	return matches
}

// spring shows a frame to traps, and reports whether one of them has taken it.
func spring(traps []*Trap, message Message, frame heldFrame) (taken bool) {
	for _, trap := range traps {
		trap.mu.Lock()
		if !trap.ended {
			trap.caught = append(trap.caught, message)
			if trap.holds && !taken {
				frame.flow.held.Add(1)
				trap.held, taken = append(trap.held, frame), true
			}
		}
		trap.mu.Unlock()
	}
	return taken
}

// Caught returns what has been caught so far, oldest first.
func (t *Trap) Caught() []Message {
	t.mu.Lock()
	defer t.mu.Unlock()
	return slices.Clone(t.caught)
}

// Release ends the trap, and delivers what it held, even if the sender has died since.
func (t *Trap) Release() {
	hangUp := t.ReleaseKeepingLinks()
	hangUp()
}

// ReleaseKeepingLinks is Release, but the link of a sender that has died stays open until hangUp is called.
// So its receiver acts on the message before it learns of the death.
func (t *Trap) ReleaseKeepingLinks() (hangUp func()) {
	frames := t.end()
	for _, held := range frames {
		held.delivering()
		held.flow.write(held.frame, true)
	}
	return func() {
		for _, held := range frames {
			held.flow.held.Done()
		}
	}
}

// Drop ends the trap, and loses what it held.
func (t *Trap) Drop() {
	for _, held := range t.end() {
		held.flow.held.Done()
	}
}

func (t *Trap) end() (held []heldFrame) {
	t.of.mu.Lock()
	t.of.set = slices.DeleteFunc(t.of.set, func(other *Trap) bool { return other == t })
	t.of.mu.Unlock()
	t.mu.Lock()
	defer t.mu.Unlock()
	held, t.held, t.ended = t.held, nil, true
	return held
}
