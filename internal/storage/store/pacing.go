package store

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

const (
	// sharedFor outlasts the gaps between small shards, which come to a store only while some gateway has drawn it.
	sharedFor = 10 * time.Second
	// After a write that had to queue, large ones rest for this many times as long as it queued.
	sharedRestFactor, aloneRestFactor = 7, 2
	maxRest                           = 40 * time.Millisecond
	// The best time rises by this part at each write, so that it follows a disk that has become slower.
	forgetParts = 256
)

// pacing keeps large shards from filling the disk's queue, in which small syncs would have to wait. They take turns, and
// rest whenever a write took far longer than the disk needs for it. That is also how a store gives way to others on the same disk.
type pacing struct {
	turns
	closing   <-chan struct{}
	lastSmall atomic.Pointer[time.Time]

	// Only the holder of the turn touches these.
	bestPerMiB time.Duration
	restUntil  time.Time
}

func (p *pacing) noteSmall() { p.lastSmall.Store(new(time.Now())) }

// shared reports whether small shards have come lately.
func (p *pacing) shared() bool {
	last := p.lastSmall.Load()
	return last != nil && time.Since(*last) < sharedFor
}

// write runs work, which waits until the disk has that many bytes, in the ticket's turn.
func (p *pacing) write(ctx context.Context, ticket uint64, bytes int, work func() error) error {
	return p.run(ctx, p.closing, ticket, func() error {
		time.Sleep(time.Until(p.restUntil))
		began := time.Now()
		err := work()
		if err == nil && bytes >= writeBackBytes {
			p.restUntil = time.Now().Add(p.restAfter(bytes, time.Since(began)))
		}
		return err
	})
}

// restAfter takes up to twice the best time for chance, and the rest for a queue.
func (p *pacing) restAfter(bytes int, took time.Duration) time.Duration {
	took = min(took, time.Hour) // The process may have been paused for so long that the next line would overflow.
	perMiB := took * (1 << 20) / time.Duration(bytes)
	p.bestPerMiB += p.bestPerMiB / forgetParts
	if p.bestPerMiB == 0 || perMiB < p.bestPerMiB {
		p.bestPerMiB = perMiB
	}
	queued := max(0, took-2*p.bestPerMiB*time.Duration(bytes)/(1<<20))
	if p.shared() {
		return min(sharedRestFactor*queued, maxRest)
	}
	return min(aloneRestFactor*queued, maxRest)
}

// remove unlinks a large shard. A file system may have the disk discard its blocks there and then, so beside small shards it rests too.
func (p *pacing) remove(d *disk, path string) error {
	began := time.Now()
	err := d.fs.Remove(path)
	if p.shared() && !d.pressed() {
		time.Sleep(min(sharedRestFactor*time.Since(began), maxRest))
	}
	return err
}

// reader is readData for a stream. Beside small shards it takes a turn for what must come from the disk, and the
// kernel reads nothing ahead.
func (p *pacing) reader(ctx context.Context, sh *shard) func(b []byte, offset int) error {
	if sh.shared != nil || !p.shared() {
		return sh.readData
	}
	vfs.RandomReadsOption.Apply(sh.file)
	ticket := p.ticket()
	return func(b []byte, offset int) error {
		if !uncached(sh.file, int64(headerBytes+sumsBytes(sh.size)+offset+len(b)/2)) {
			return sh.readData(b, offset)
		}
		return p.run(ctx, p.closing, ticket, func() error { return sh.readData(b, offset) })
	}
}
