package store

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tidewater-imaging/varve/internal/base/errs"
	"github.com/tidewater-imaging/varve/internal/base/pulse"
)

const (
	defaultTidyEvery = 250 * time.Millisecond
	// The log is quiet once quietTicks have passed in which less than quietBytes were put and purged.
	quietTicks = 8
	quietBytes = 64 << 10
	// retryTicks is how long a segment that could not be rewritten is left alone.
	retryTicks = 120
	// recentTicks is about how far back recentBytes looks. With busyBytes in that time, the log is busy.
	recentTicks = 32
	busyBytes   = 32 << 20
	// A busy store reads most of its segments in every tick, and so keeps them open for this many.
	busyOpenTicks = 16
)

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

	ticks      int
	churnMark  int64
	quietSince time.Time
	// recentBytes decays at each tick, when the churn was recentMark.
	recentBytes, recentMark int64
}

func startTidier(d *disk, x *index, a *appender, every time.Duration) *tidier {
	t := &tidier{disk: d, index: x, appender: a, every: every, quietSince: time.Now()}
	ctx, cancel := context.WithCancel(context.Background())
	var loops sync.WaitGroup
	loops.Go(func() { t.repeat(ctx, t.closeIdleFiles, t.catchUp) })
	// Apart, because the index may wait for room that only the other loop can make.
	loops.Go(func() { t.repeat(ctx, func() {}, x.shrinkIfQuiet) })
	t.stop = func() {
		cancel()
		loops.Wait()
	}
	return t
}

func (t *tidier) repeat(ctx context.Context, always func(), work func(context.Context) error) {
	ticker := pulse.NewTicker(t.every)
	defer ticker.Stop()
	for {
		select {
		case <-ctx.Done():
			return
		case <-ticker.C:
		}
		if always(); t.disk.failure() != nil {
			continue
		}
		if err := work(ctx); err != nil && ctx.Err() == nil && !passing(err) {
			t.disk.log.Warn("could not give disk space back", "dir", t.disk.dir, "error", err)
		}
	}
}

func (t *tidier) closeIdleFiles() {
	if t.ticks++; t.ticks%busyOpenTicks == 0 || !t.disk.busy.Load() || t.disk.pressed() {
		t.disk.readers.closeIdle()
	}
}

func passing(err error) bool { return errs.Is(err, errs.Full) || errs.Is(err, errs.Overloaded) }

func (t *tidier) catchUp(ctx context.Context) error {
	t.noticeLoad()
	for ctx.Err() == nil {
		if more, err := t.step(ctx, t.noticeQuiet()); err != nil || !more {
			return err
		}
	}
	return nil
}

// noticeLoad is for each tick. Churn counts a shard when it comes and when it goes.
func (t *tidier) noticeLoad() {
	churn := t.disk.churnBytes.Load()
	tickBytes := (churn - t.recentMark) / 2
	t.recentBytes, t.recentMark = t.recentBytes-t.recentBytes/recentTicks+tickBytes, churn
	t.disk.busy.Store(t.recentBytes >= busyBytes)
	t.disk.surging.Store(tickBytes >= busyBytes/recentTicks)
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
	t.disk.dropSpent(pressed)
	if err := t.removeDead(!quiet && !pressed); err != nil {
		return false, err
	}
	if t.disk.starved.Load() > 0 {
		t.disk.keepSpare(0)
	}
	if quiet || pressed {
		t.appender.tails.dropBlanks()
	}
	if err := t.dropMissing(ctx); err != nil {
		return false, err
	}
	worst, over := t.choose(quiet, pressed)
	now := time.Now()
	if over {
		t.behindSince.CompareAndSwap(nil, &now)
	} else {
		t.behindSince.Store(nil)
		t.disk.keepSpare(t.disk.spareWanted())
	}
	if worst.id == 0 {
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
// That is so a little before gateways would refuse a namespace for its share of the disks (journal 216).
func (s *Store) Pressed() bool {
	const usedForEachFree = 14
	usage, err := s.disk.fs.GetDiskUsage(s.disk.dir)
	return s.disk.pressed() || err == nil && int64(usage.UsedBytes/usedForEachFree) > s.disk.clientsBytes(usage)
}
