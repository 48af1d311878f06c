package transport

import (
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

// A write costs its two ends as much as a hundred frames do. So on a busy node the frames of the Calls lane wait for the node's
// next beat, and then leave in one write for each link. A beat lasts as long as the node's open calls would take if each
// were written alone, so waiting never limits a caller more than the writes would. But distance keeps calls open too, so all of
// that is scaled by the node's strain: with cores to spare, nothing waits. Only time depends on this (journals 142 and 380).
const (
	// freeCalls may be open with no beat at all. That is more than one publish or read makes.
	freeCalls   = 16
	beatPerCall = 50 * time.Microsecond
	longestBeat = 4 * time.Millisecond
	// companyWait is the least that an answer may wait for those to the calls that came with its own.
	companyWait = 2 * time.Millisecond
	// Strain is kept in so many steps.
	fullStrain = 8
)

// haste says what a frame may wait for.
type haste uint8

const (
	atOnce      haste = iota
	onBeat            // if the node is busy
	withCompany       // also if it has few calls open
)

// beat says when the outboxes of a Net write.
type beat struct {
	written atomic.Uint64
	// open counts the unanswered calls of the Calls lane, to this node and from it.
	open  atomic.Int64
	corks atomic.Int32 // it changes only under mu
	// ease is fullStrain less the strain, so that a node which cannot measure that counts as short of cores.
	ease atomic.Int64

	mu sync.Mutex
	// corked outboxes write at the end of a Together, and waiting ones when the timer fires.
	corked, waiting []*outbox
	timer           *time.Timer
	running         bool
}

func (b *beat) length() time.Duration {
	return b.scaled(min(time.Duration(b.open.Load()-freeCalls)*beatPerCall, longestBeat))
}

func (b *beat) scaled(wait time.Duration) time.Duration {
	return wait * time.Duration(fullStrain-b.ease.Load()) / fullStrain
}

// Strain is 0 while the node has cores to spare, and rises to 1 as they run short. It is 1 without a Config.Strain.
func (n *Net) Strain() float64 { return float64(fullStrain-n.beat.ease.Load()) / fullStrain }

func (n *Net) measureStrain() {
	if n.config.Strain != nil {
		n.beat.ease.Store(fullStrain - int64(n.config.Strain()*fullStrain))
	}
}

// schedule is called when an outbox has a new frame, under its lock. It reports whether the caller is to flush it.
func (b *beat) schedule(o *outbox, when haste) (now bool) {
	if o.due || when != atOnce && o.waiting.Load() && b.corks.Load() == 0 {
		return false
	}
	b.mu.Lock()
	defer b.mu.Unlock()
	switch {
	case b.corks.Load() > 0:
		o.due, b.corked = true, append(b.corked, o)
	case when == withCompany && b.scaled(companyWait) > 0 || when == onBeat && b.running && b.length() > 0:
		if !b.running {
			b.begin(max(b.length(), b.scaled(companyWait), time.Microsecond))
		}
		if !o.waiting.Swap(true) {
			b.waiting = append(b.waiting, o)
		}
	default:
		// A frame that comes after a quiet beat waits for nothing.
		if o.due, now = true, true; when == onBeat && !b.running {
			b.begin(b.length())
		}
	}
	return now
}

// begin starts a beat, if the node is busy enough for one.
func (b *beat) begin(length time.Duration) {
	switch b.running = length > 0; {
	case !b.running:
	case b.timer == nil:
		b.timer = time.AfterFunc(length, b.end)
	default:
		b.timer.Reset(length)
	}
}

func (b *beat) end() {
	b.mu.Lock()
	if b.running = false; len(b.waiting) > 0 {
		b.begin(b.length())
	}
	for _, o := range b.waiting {
		o.waiting.Store(false)
	}
	b.unlockAndFlush(&b.waiting)
}

func (b *beat) unlockAndFlush(list *[]*outbox) {
	due := append(make([]*outbox, 0, 32), *list...)
	*list = slices.Delete(*list, 0, len(due))
	b.mu.Unlock()
	for _, o := range due {
		o.flush()
	}
}

// Together has all that send sends and answers leave in one write for each link, as soon as it returns. It holds up the
// node's other messages too, so send must be brief, and must not block.
func (n *Net) Together(send func()) {
	n.beat.cork()
	defer n.beat.uncork()
	send()
}

func (b *beat) cork() {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.corks.Add(1)
}

// uncork does not wait for other corks, which could overlap for ever.
func (b *beat) uncork() {
	b.mu.Lock()
	b.corks.Add(-1)
	b.unlockAndFlush(&b.corked)
}

// Messages counts this node's writes to its links, each of any number of frames, and the two directions of its streams.
func (n *Net) Messages() uint64 { return n.beat.written.Load() }
