package consensus

import (
	"sync"
	"time"

	"github.com/tidewater-imaging/varve/internal/base/beat"
	"github.com/tidewater-imaging/varve/internal/base/pulse"
	"github.com/tidewater-imaging/varve/internal/base/transport"
	"github.com/tidewater-imaging/varve/internal/metadata/consensus/backing"
)

// task is work for the loop. What is frequent is a task itself, and so needs no closure.
type task interface{ run() }

type taskFunc func()

func (f taskFunc) run() { f() }

// inbox is the work that other goroutines have for the loop. Each kind of work is bounded where it is made.
type inbox struct {
	mu       sync.Mutex
	work     []task
	beat     gathering
	suspects map[uint32]struct{}
	closed   bool
	wake     chan struct{}
}

// post reports false if the loop has ended, and will never run the work.
func (in *inbox) post(work func()) bool {
	defer signal(in.wake)
	return in.add(taskFunc(work))
}

// add is post for a caller that has more to add, and then wakes the loop itself.
func (in *inbox) add(work task) bool {
	in.mu.Lock()
	defer in.mu.Unlock()
	if !in.closed {
		in.work = append(in.work, work)
	}
	return !in.closed
}

func (in *inbox) take(spare []task, last bool) (work []task, suspects map[uint32]struct{}) {
	in.mu.Lock()
	defer in.mu.Unlock()
	work, suspects = in.work, in.suspects
	if in.beat.due || last {
		work = in.beat.takeInto(work)
	}
	in.work, in.suspects, in.closed = spare[:0], nil, last
	return work, suspects
}

// loop is the state of the goroutine that drives Raft. Each turn takes all the work that waits, advances
// the replicas that it touched, and sends one batch to each peer.
type loop struct {
	host     *Host
	ticks    uint64
	now      time.Time             // when the turn began
	awake    map[*replica]struct{} // only these are ticked
	marked   []*replica
	visiting []*replica
	peers    map[transport.Peer]*peer
	unsent   []*peer
	logBytes int64 // when the reclaimer was last told to look
	// takenBytes of entries have been given to Raft, and not yet to the log.
	takenBytes int64
	sending    int // snapshots on their way out
	// syncing says that this turn has given the log something that is waited for.
	syncing bool
	// These are answered at the end of the turn.
	answers []*proposal
	fresh   []*read
	// begun are the reads whose rounds leave at the end of the turn.
	begun []*read
	// unsavedCommits are the replicas whose commit index the log may not have been given.
	unsavedCommits []*replica

	// These are by Config.Uptime.
	tickedAt   time.Time
	tickLasted time.Duration

	outgoing outgoing
	incoming incoming

	appends, noRoom wait
	syncs           uint64 // of the log, at the last tick
	trailing        trailing
	catchUp         catchUp

	queue  beat.Queue // of commits
	late   late
	outbox *backing.Outbox
}

func newLoop(h *Host) loop {
	return loop{host: h, awake: map[*replica]struct{}{}, peers: map[transport.Peer]*peer{}, outbox: backing.NewOutbox()}
}

func (l *loop) run() {
	h := l.host
	ticker := pulse.NewTicker(h.config.Tick)
	defer ticker.Stop()
	var spare []task
	l.tickUptime()
	for ticksEach := 1; h.ctx.Err() == nil; ticker.SetPeriod(time.Duration(ticksEach) * h.config.Tick) {
		tick := false
		select {
		case <-h.inbox.wake:
		case <-ticker.C:
			tick = true
			for slept := ticksEach - 1; slept > 0 && len(l.awake) == 0; slept-- {
				l.tick()
			}
		case <-h.ctx.Done():
		}
		work, suspects := h.inbox.take(spare, false)
		l.now = time.Now()
		l.catchUp.beginTurn(h.inFlight.requests.Load() > 0)
		l.fetchFor(work)
		for _, t := range work {
			t.run()
		}
		clear(work)
		spare = work
		l.suspect(suspects)
		// Messages come first, so that a loop that was held up does not mistake its own delay for silence.
		l.advance()
		if tick {
			l.tick()
			l.advance()
		}
		l.speak()
		if l.syncing || tick {
			l.syncing = false
			h.log.Wake()
		}
		l.answerAll()
		h.appliers.wake()
		if tick || h.log.Bytes() != l.logBytes {
			l.logBytes = h.log.Bytes()
			signal(h.reclaim)
		}
		ticksEach = l.ticksToSleep()
	}
	l.end()
}

// ticksToSleep lets a node whose groups are all idle take its ticks a few at a time. Whatever wakes a group wakes the loop at once.
func (l *loop) ticksToSleep() int {
	const whileIdle = 5
	if len(l.awake)+len(l.unsavedCommits)+len(l.unsent) > 0 || l.appends.outstanding+l.noRoom.outstanding > 0 {
		return 1
	}
	return whileIdle
}

func (l *loop) mark(r *replica) {
	if !r.marked {
		r.marked = true
		l.marked = append(l.marked, r)
	}
}

func (l *loop) advance() {
	for _, r := range l.marked {
		if r.stopped() == nil {
			r.guard(r.advance)
		}
		r.marked = false
	}
	clear(l.marked)
	l.marked, l.takenBytes = l.marked[:0], 0
}

func (l *loop) tick() {
	l.ticks++
	l.outbox.Tick()
	l.tickUptime()
	l.tickDisk()
	l.tickPeers()
	now := time.Now()
	for r := range l.awake {
		r.do(func() { r.tick(now) })
	}
	l.host.stretch.tickedAt.Store(&now)
	l.host.inbox.beat.queueDelay.Store(int64(l.queue.Delay(now)))
	l.late.tick(l.ticks, l.outbox.TakeNeedless())
	l.saveCommits()
	l.incoming = incoming{} // It keeps entries alive.
}

// end answers everything that is still waiting.
func (l *loop) end() {
	h := l.host
	work, _ := h.inbox.take(nil, true)
	l.saveCommits()
	for _, r := range h.allReplicas() {
		r.stop(h.stopped())
	}
	for _, t := range work {
		t.run()
	}
	l.syncing = false
	l.speak()
	l.answerAll()
	h.log.Wake()
	h.appliers.close()
	close(h.loopDone)
}
