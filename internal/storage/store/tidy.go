package store

import (
	"context"
	"math"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tidewater-imaging/varve/internal/base/errs"
)

const (
	defaultTidyEvery = 250 * time.Millisecond
	// The log is quiet once quietTicks have passed in which less than quietBytes were put and purged.
	quietTicks = 8
	quietBytes = 64 << 10
	// retryTicks is how long a segment that could not be rewritten is left alone.
	retryTicks = 120
	// A busy log may also waste about what it has been given in this many ticks, up to maxRecentBytes. Copies die within
	// seconds of each other, and a segment that is rewritten in the middle of that is mostly copied in vain.
	recentTicks    = 32
	maxRecentBytes = 512 << 20
	// A segment of which under one part in nearlyDeadParts is live waits for no allowance. To copy that little costs less than
	// a new file does, which this one can then replace.
	nearlyDeadParts = 8
)

// allowance is how much waste the log may hold: one part in `parts` of its live bytes, and some slack.
type allowance struct{ parts, slackBytes int64 }

// allow is generous to a busy log, since what waits often dies and then needs no copy.
func (t *tidier) allow(quiet, pressed bool) allowance {
	switch {
	case quiet:
		return allowance{quietParts(t.disk.accounts.all()), 16 << 10}
	case pressed:
		return allowance{8, minSegmentBytes}
	}
	return allowance{2, maxSegmentBytes + min(t.recentBytes, maxRecentBytes)}
}

// quietParts is strict with a log of up to 512 MiB, and less so up to 4 GiB. Waste that is spread evenly is given back
// only by copying everything, which a large log should not do for a hundredth of itself (journal 80).
func quietParts(accounts []account) int64 {
	const most, least, leastFromBytes = 64, 8, 4 << 30
	liveBytes := int64(1)
	for _, a := range accounts {
		liveBytes += a.liveBytes
	}
	return min(max(least*leastFromBytes/liveBytes, least), most)
}

// tidier gives the space of purged shards back. It removes the segments that are dead, and while the others
// waste more than is allowed, it rewrites the most wasteful.
type tidier struct {
	disk     *disk
	index    *index
	appender *appender
	every    time.Duration
	stop     func()

	rewrittenBytes atomic.Int64
	behindSince    atomic.Pointer[time.Time]

	churnMark  int64
	quietSince time.Time
	// recentBytes decays at each tick, when the churn was recentMark.
	recentBytes, recentMark int64
}

func startTidier(d *disk, x *index, a *appender, every time.Duration) *tidier {
	t := &tidier{disk: d, index: x, appender: a, every: every, quietSince: time.Now()}
	ctx, cancel := context.WithCancel(context.Background())
	var loops sync.WaitGroup
	loops.Go(func() { t.repeat(ctx, t.catchUp) })
	// Apart, because the index may wait for room that only the other loop can make.
	loops.Go(func() { t.repeat(ctx, x.shrinkIfQuiet) })
	t.stop = func() {
		cancel()
		loops.Wait()
	}
	return t
}

func (t *tidier) repeat(ctx context.Context, work func(context.Context) error) {
	ticker := time.NewTicker(t.every)
	defer ticker.Stop()
	for {
		select {
		case <-ctx.Done():
			return
		case <-ticker.C:
		}
		if t.disk.readers.closeIdle(); t.disk.failure() != nil {
			continue
		}
		if err := work(ctx); err != nil && ctx.Err() == nil && !passing(err) {
			t.disk.log.Warn("could not give disk space back", "dir", t.disk.dir, "error", err)
		}
	}
}

func passing(err error) bool { return errs.Is(err, errs.Full) || errs.Is(err, errs.Overloaded) }

func (t *tidier) catchUp(ctx context.Context) error {
	// Churn counts a shard when it comes and when it goes.
	churn := t.disk.churnBytes.Load()
	t.recentBytes, t.recentMark = t.recentBytes-t.recentBytes/recentTicks+(churn-t.recentMark)/2, churn
	for ctx.Err() == nil {
		if more, err := t.step(ctx, t.noticeQuiet()); err != nil || !more {
			return err
		}
	}
	return nil
}

func (t *tidier) noticeQuiet() bool {
	if churn := t.disk.churnBytes.Load(); churn-t.churnMark >= quietBytes {
		t.churnMark, t.quietSince = churn, time.Now()
	}
	quiet := time.Since(t.quietSince) >= quietTicks*t.every
	t.disk.quiet.Store(quiet)
	return quiet
}

// step rewrites at most one segment, and reports whether there may be more to do.
func (t *tidier) step(ctx context.Context, quiet bool) (more bool, err error) {
	pressed := t.disk.pressed()
	if err := t.removeDead(!quiet && !pressed); err != nil {
		return false, err
	}
	if t.disk.starved.Load() > 0 {
		t.disk.keepSpare(0)
	}
	if quiet || pressed {
		t.appender.inTurn((*tails).dropBlank)
	}
	if err := t.dropMissing(ctx); err != nil {
		return false, err
	}
	worst, over := t.choose(t.allow(quiet, pressed), quiet || pressed)
	now := time.Now()
	if over {
		t.behindSince.CompareAndSwap(nil, &now)
	} else {
		t.behindSince.Store(nil)
		t.disk.keepSpare(t.disk.spareWanted())
	}
	if worst.id == 0 || !over && (quiet || worst.fileBytes < minSegmentBytes || worst.liveBytes > worst.fileBytes/nearlyDeadParts) {
		return false, nil
	}
	if worst.liveBytes > t.disk.availableBytes() {
		t.disk.keepSpare(0)
	}
	switch err = t.rewrite(ctx, worst.id); {
	case errs.Is(err, errs.Full):
		t.disk.keepSpare(0)
	case err != nil && !passing(err):
		t.disk.accounts.change(worst.id, func(a *account) { a.retryAt = now.Add(retryTicks * t.every) })
	}
	return err == nil, err
}

// choose reports whether the log wastes too much, and if so returns the segment that gives most for what must
// be copied. It passes by those whose copy would not fit, since half a rewrite takes room and gives none.
func (t *tidier) choose(allowed allowance, tailToo bool) (worst account, over bool) {
	roomBytes := t.disk.availableBytes() + t.disk.spareBytes()
	var liveBytes, wasteBytes int64
	var worstShare float64
	now := time.Now()
	for _, a := range t.disk.accounts.all() {
		if a.missing || a.open && !tailToo {
			continue
		}
		liveBytes += a.liveBytes
		wasteBytes += a.wasteBytes()
		share := float64(a.wasteBytes()) / math.Max(1, float64(a.liveBytes))
		worthwhile := a.wasteBytes() > a.liveBytes/allowed.parts
		if worthwhile && share > worstShare && a.liveBytes <= roomBytes && !now.Before(a.retryAt) {
			worst, worstShare = a, share
		}
	}
	return worst, wasteBytes > liveBytes/allowed.parts+allowed.slackBytes
}

// Usage is what a store has given back since it was opened, and what it has yet to.
type Usage struct {
	// PurgedBytes is the size of the shards that were purged.
	PurgedBytes int64
	// RewrittenBytes was copied out of segments, so that they could be removed.
	RewrittenBytes int64
	// SegmentBytes is the size of all segments, and WasteBytes the part of it that holds no shard.
	SegmentBytes, WasteBytes int64
	// ScrubbedBytes were read and checked, and ScrubPasses have reached the last shard, since the store was opened.
	ScrubbedBytes, ScrubPasses int64
}

// Usage is cheap, and waits for no disk.
func (s *Store) Usage() Usage {
	u := Usage{PurgedBytes: s.trash.purgedBytes.Load(), RewrittenBytes: s.tidier.rewrittenBytes.Load()}
	u.ScrubbedBytes, u.ScrubPasses = s.scrubbedBytes.Load(), s.scrubPasses.Load()
	for _, a := range s.disk.accounts.all() {
		u.SegmentBytes += a.fileBytes
		u.WasteBytes += a.wasteBytes()
	}
	return u
}

// Overdue returns the age of the oldest work that is due and not done: a shard that has rested for longer
// than trashFor, or segments that waste more than is allowed.
func (s *Store) Overdue(trashFor time.Duration) time.Duration {
	var overdue time.Duration
	if since := s.tidier.behindSince.Load(); since != nil {
		overdue = time.Since(*since)
	}
	return max(overdue, s.longestRest()-trashFor)
}

// Pressed reports whether the disk is so nearly full that the trash should be emptied without its rest.
func (s *Store) Pressed() bool { return s.disk.pressed() }
