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
	// A disk is nimble unless, of the last few small puts, over three quarters took longer than nimblePut. A hard disk's all do.
	nimblePut                    = 3 * time.Millisecond
	allSlow, mostlySlow, fewPuts = 1024, 768, 16
	// aheadBytes is how far a stream reads ahead on a disk that no small shard needs.
	aheadBytes = 1 << 20
)

// pacing keeps large shards from filling the disk's queue, in which small syncs would have to wait. They take turns, and
// rest whenever a write took far longer than the disk needs for it. That is also how a store gives way to others on the same disk.
type pacing struct {
	turns
	// reads have turns of their own. Behind the uploads, each slice of a download would wait for all their shards, for seconds.
	reads     turns
	closing   <-chan struct{}
	lastSmall atomic.Pointer[time.Time]
	// slowPuts is a moving share of allSlow.
	slowPuts atomic.Int32

	// Only the holder of the turn touches these.
	bestPerMiB time.Duration
	restUntil  time.Time
}

// noteSmall returns the time.
func (p *pacing) noteSmall() time.Time {
	now := time.Now()
	p.lastSmall.Store(&now)
	return now
}

// shared reports whether small shards have come lately.
func (p *pacing) shared() bool {
	last := p.lastSmall.Load()
	return last != nil && time.Since(*last) < sharedFor
}

// noteStored is told how long a small put took. It may lose one of two that come at once.
func (p *pacing) noteStored(took time.Duration) {
	share := p.slowPuts.Load()
	share -= share / fewPuts
	if took > nimblePut {
		share += allSlow / fewPuts
	}
	p.slowPuts.Store(share)
}

// stepBytes is how much of a large shard goes through the cache to the disk in one turn. A small sync waits for one step of each
// store on its disk, several times in a commit, so short steps halve that commit (journal 426). But they would leave a disk that
// must seek little time for writing.
func (p *pacing) stepBytes() int {
	if p.shared() && p.slowPuts.Load() <= mostlySlow {
		return chunkBytes
	}
	return writeBackBytes
}

// write runs work, which waits until the disk has that many bytes, in the ticket's turn.
func (p *pacing) write(ctx context.Context, ticket uint64, bytes int, work func() error) error {
	return p.run(ctx, p.closing, ticket, func() error {
		time.Sleep(time.Until(p.restUntil))
		began := time.Now()
		err := work()
		if err == nil && bytes >= p.stepBytes() {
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

// reader is readData for a stream. It takes a turn for what must come from the disk. The kernel reads nothing ahead, even while no
// small shard is in sight: a few downloads would have it queue hundreds of MiB, for the first that comes to wait behind.
func (p *pacing) reader(ctx context.Context, sh *shard) func(b []byte, offset int) error {
	if sh.shared != nil {
		return sh.readData
	}
	vfs.RandomReadsOption.Apply(sh.file)
	ticket := p.reads.ticket()
	return func(b []byte, offset int) error {
		start := int64(headerBytes + sumsBytes(sh.size) + offset)
		if !uncached(sh.file, start+int64(len(b)/2)) {
			return sh.readData(b, offset)
		}
		return p.reads.run(ctx, p.closing, ticket, func() error {
			if !p.shared() && len(b) == chunkBytes {
				_ = sh.file.Prefetch(start, aheadBytes) // It is only a hint.
			}
			return sh.readData(b, offset)
		})
	}
}
