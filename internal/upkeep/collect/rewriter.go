package collect

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tidewater-imaging/varve/internal/base/background"
	"github.com/tidewater-imaging/varve/internal/base/pulse"
	"github.com/tidewater-imaging/varve/internal/metadata/host"
	"github.com/tidewater-imaging/varve/internal/storage/packs"
	pb "github.com/tidewater-imaging/varve/proto/namespacepb"
)

const (
	pollInterval = 200 * time.Millisecond
	longestBeat  = 2 * time.Second
	// What is remembered of a namespace is kept this long after it last had anything to move.
	rememberFor = time.Hour
	// roundTimeout keeps a namespace whose stores are silent from holding a slot for long.
	roundTimeout = time.Minute
	// On a slow disk the surveys alone may take that long, so a round has twice as long as the last one took, up to this.
	longestRound = time.Hour
)

// rewriter is a leader's side of upkeep. It looks at the namespaces that this node leads, and gives those that
// need some duty a round of it each, in turn.
type rewriter struct {
	Config
	mover        *mover
	packs        *packs.Packs
	pacer        *pacer
	readBacks    readBacks
	due          backlog
	recodedBytes atomic.Uint64
	mergedBytes  atomic.Uint64
	// Surveys take turns, so that those of one beat do not crowd commits off a small machine.
	surveying sync.Mutex
	slice     background.Slice

	// Only run's goroutine touches these, and a turn that is running belongs to its round.
	queues   []*queue
	states   map[uint64]*state
	finished chan func()
	rounds   sync.WaitGroup
	// beat is the time between beats, of which the last was at beatAt.
	beat             time.Duration
	beatAt, prunedAt time.Time
	// committedAt is when any replica on this node was last seen to have applied a commit.
	committedAt time.Time
}

// state is what is remembered of a namespace while this node leads it.
type state struct {
	// head is its newest version, which was first seen at seenAt.
	head             uint64
	seenAt, polledAt time.Time
	quiet            bool
	recoding         recoding
	raising          raising
	// releaseFrom is the key of the previous copy to go on with.
	releaseFrom []byte
	// releaseByBlock says that some new pack did not read, so the next survey must say where each block was.
	releaseByBlock bool
}

// queue is the namespaces that need a duty.
type queue struct {
	duty
	turns   map[uint64]*turn
	running int
	// pressing says that some turn would begin if it had a slot.
	pressing bool
}

type turn struct {
	duty    *duty
	running bool
	// lastTook belongs to the rounds.
	lastTook time.Duration
	// led, state and plan are as they were at plannedAt, for the round that is next or running.
	led       host.Led
	state     *state
	plan      *pb.Survey
	plannedAt time.Time
	beat      time.Duration
	// dueAt is when it should have its next round, and behindSince when it first had work that is still not done.
	dueAt, behindSince time.Time
	backoff            time.Duration
	// hurried says that it does not wait for a beat.
	hurried bool
	// unreadable has the packs to leave alone, and until when.
	unreadable map[packKey]time.Time
}

func newRewriter(c Config) *rewriter {
	r := &rewriter{Config: c, mover: newMover(c), pacer: newPacer(), packs: packs.NewUnhurried(c.Net, c.Maps), states: map[uint64]*state{}}
	r.readBacks.packs = r.packs
	slots := 0
	for _, d := range r.duties() {
		r.queues, slots = append(r.queues, &queue{duty: d, turns: map[uint64]*turn{}}), slots+d.slots
	}
	r.finished = make(chan func(), slots)
	return r
}

func (r *rewriter) run(ctx context.Context) {
	defer r.mover.leases.Close()
	defer r.rounds.Wait()
	r.rounds.Go(func() { r.merge(ctx) })
	ticker := pulse.NewTicker(pollInterval)
	defer ticker.Stop()
	for ctx.Err() == nil {
		select {
		case <-ctx.Done():
		case finish := <-r.finished:
			for finish(); len(r.finished) > 0; {
				(<-r.finished)()
			}
			if slices.ContainsFunc(r.queues, func(q *queue) bool { return q.pressing }) {
				r.poll(ctx)
			}
		case <-ticker.C:
			idle := r.poll(ctx)
			ticker.SetPeriod(pulse.Period(pollInterval, idle))
		}
	}
}

func (r *rewriter) poll(ctx context.Context) (idle bool) {
	led, now := r.Server.Untidy(), time.Now()
	r.keepBeat(led, now)
	if r.Server.TakeCommitted() {
		r.committedAt = now
	}
	r.mover.throttle.quiet.Store(now.Sub(r.committedAt) >= r.QuietAfter)
	for _, l := range led {
		s := r.states[l.Group]
		if s == nil {
			s = &state{head: l.Head, seenAt: now}
			r.states[l.Group] = s
		}
		if s.head != l.Head {
			s.head, s.seenAt = l.Head, now
		}
		s.polledAt, s.quiet = now, now.Sub(s.seenAt) >= r.QuietAfter
	}
	if now.Sub(r.prunedAt) > rememberFor {
		r.prunedAt = now
		maps.DeleteFunc(r.states, func(_ uint64, s *state) bool { return now.Sub(s.polledAt) > rememberFor })
	}
	var oldest time.Time
	for _, q := range r.queues {
		r.serve(ctx, q, led, now)
		for _, t := range q.turns {
			oldest = earlier(oldest, t.behindSince)
		}
	}
	r.due.set(oldest)
	return len(led) == 0
}

// keepBeat has a beat come whenever about a batch of copies has fallen due on this node, and before any is late.
func (r *rewriter) keepBeat(led []host.Led, now time.Time) {
	waitingBytes := uint64(1)
	for _, l := range led {
		waitingBytes += l.RecodableBytes
	}
	r.pacer.keepUp(waitingBytes, r.RecodeAfter+r.RecodeAfter/graceShare/2)
	r.beat = time.Duration(min(float64(r.RecodeAfter)*batchBytes/float64(waitingBytes), float64(min(r.RecodeAfter/graceShare, longestBeat))))
	if now.Sub(r.beatAt) > r.beat-pollInterval/2 {
		r.beatAt = now
	}
}

// serve fills a duty's free slots with the namespaces that have waited longest.
func (r *rewriter) serve(ctx context.Context, q *queue, led []host.Led, now time.Time) {
	var waiting []*turn
	for _, l := range led {
		t, plan := q.turns[l.Group], q.plan(l.Progress, r.states[l.Group])
		if plan == nil || t != nil && t.running {
			continue
		}
		if t == nil {
			t = &turn{duty: &q.duty, dueAt: now, unreadable: map[packKey]time.Time{}}
			q.turns[l.Group] = t
		}
		t.led, t.state, t.plan, t.plannedAt, t.beat = l, r.states[l.Group], plan, now, r.beat
		if t.isDue(now, r.beatAt) {
			t.behindSince, waiting = earlier(t.behindSince, now), append(waiting, t)
		}
	}
	maps.DeleteFunc(q.turns, func(_ uint64, t *turn) bool { return t.plannedAt != now && !t.running })
	slices.SortFunc(waiting, func(a, b *turn) int { return a.dueAt.Compare(b.dueAt) })
	q.pressing = len(waiting) > q.slots-q.running
	for _, t := range waiting[:min(len(waiting), q.slots-q.running)] {
		t.running = true
		q.running++
		r.rounds.Go(func() {
			o, err := r.round(ctx, t)
			r.finished <- func() { q.finish(t, o, err) }
		})
	}
}

func (t *turn) isDue(now, beatAt time.Time) bool {
	if t.duty.onBeat && !t.hurried {
		return !t.dueAt.After(beatAt)
	}
	return !t.dueAt.After(now)
}

func (r *rewriter) round(ctx context.Context, t *turn) (outcome, error) {
	ns := r.Maps.Map().NamespaceByID(t.led.Group)
	if ns == nil || ns.Tombstone != nil {
		return outcome{}, nil
	}
	began := time.Now()
	patient, cancel := context.WithTimeout(ctx, max(roundTimeout, min(2*t.lastTook, longestRound)))
	defer cancel()
	o, err := t.duty.round(patient, ns, t)
	t.lastTook = time.Since(began)
	if err != nil && ctx.Err() == nil {
		level := slog.LevelWarn
		if errors.As(err, new(noRoomError)) {
			level = slog.LevelDebug
		}
		r.Log.Log(ctx, level, "upkeep could not move blocks, and will try again", "duty", t.duty.name, "namespace", ns.Name, "error", err)
	}
	return o, err
}

func (q *queue) finish(t *turn, o outcome, err error) {
	now := time.Now()
	t.running, t.hurried = false, o.more
	q.pressing = q.pressing || o.more
	q.running--
	if o.late != nil {
		t.behindSince = now.Add(-*o.late)
	}
	switch {
	case errors.As(err, new(doubtfulSwapError)):
		t.backoff, t.dueAt = 0, now.Add(q.rest)
	case err != nil:
		t.backoff = min(max(2*t.backoff, q.rest/2), q.retry)
		t.dueAt = now.Add(t.backoff)
	case o.more:
		t.backoff, t.dueAt = 0, now
	default:
		t.backoff, t.dueAt, t.behindSince = 0, now.Add(cmp.Or(o.rest, q.rest)), time.Time{}
	}
}
