// Package admit holds what all of a gateway's requests share: the queues and the memory that they are admitted to,
// and the records of how they ended (docs/design/commit.md#admission).
//
// Each is shared out by flow, which is one access key in one namespace, so that no job can take it all.
// A request that is refused here has done nothing.
package admit

import (
	"cmp"
	"context"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/tidewater-imaging/varve/internal/base/admission"
	"github.com/tidewater-imaging/varve/internal/base/block"
)

const (
	// DefaultMemoryBytes lets four full 64 MiB blocks be in flight.
	DefaultMemoryBytes = 576 << 20
	// minMemoryBytes holds one full block with its parity, and a little more.
	minMemoryBytes = 192 << 20
	// descriptionBytes holds those of three of the largest files, of which one key gets two.
	descriptionBytes = 96 << 20
	// MemoryTimeout is how long a request waits for memory before it is refused.
	MemoryTimeout = 8 * time.Second
	// DefaultQueueDelay is about the mean of a namespace whose slowest commits just take 50 ms (journal 62).
	DefaultQueueDelay = 30 * time.Millisecond
)

// Limits are the queues and the memory that all of a gateway's requests share.
type Limits struct {
	commits, reads *admission.Limiter

	// A request takes these in this order and never the reverse, so requests cannot deadlock.
	Changes *admission.Shares
	// Small publishes have a share of the intake that large ones cannot take.
	SmallUploads, LargeUploads *admission.Shares
	// Newcomers is for the uploads of flows that find all of LargeUploads taken. They need little, since their blocks arrive on the disk.
	Newcomers *admission.Shares
	Intake    *block.Buffers
	// Fetched and Filling share out the buffers, which a slow client holds for long. A request takes one of the two.
	Fetched, Filling *admission.Shares
	// Descriptions is for the lists of large files' blocks, while they are being gathered.
	Descriptions *admission.Shares
	// Unheld bounds the large downloads that may be fetched whole.
	Unheld *semaphore.Weighted
	// MostFillingBytes is the most that one buffer counts for in Filling.
	MostFillingBytes int64
	Buffers          *block.Buffers
	// CacheBytes is for the small files that a busy gateway keeps, beside the memory of its requests.
	// So is FixedCacheBytes, for those of snapshots and numbered versions. It may be 0.
	CacheBytes, FixedCacheBytes int

	// Refused counts the refusals that none of those counts by itself.
	Refused struct{ Buffers, Staging, Stalled atomic.Uint64 }
}

// NewLimits shares out a gateway's memory. queueDelay is the mean delay at which an overloaded namespace's commits are held. 0 means the default of either.
func NewLimits(memoryBytes int64, queueDelay time.Duration) *Limits {
	// Of the four parts for uploads, three are their intake, and one is left for the copies that batches make.
	part := max(cmp.Or(memoryBytes, DefaultMemoryBytes), minMemoryBytes) / 18
	// By default senders fill two full blocks at a time, which leaves room for one from the spool, and so do all downloads.
	fillingBytes := 9*part - part/8
	queueDelay = cmp.Or(queueDelay, DefaultQueueDelay)
	commits := admission.NewLimiter("commits", queueDelay)
	return &Limits{
		commits: commits,
		// Reads wait longer than commits, so that where both queue it is the commits that give way.
		reads:            commits.Beside("reads", queueDelay*3/2),
		Changes:          admission.NewShares("changes", part),
		SmallUploads:     admission.NewShares("small publishes", 2*part),
		LargeUploads:     admission.NewShares("uploads", 2*part),
		Newcomers:        admission.NewShares("uploads", part/2),
		Intake:           block.NewBuffers(3 * part),
		Fetched:          admission.NewShares("downloads", 8*part),
		Descriptions:     admission.NewShares("descriptions of large files", descriptionBytes),
		Filling:          admission.NewShares("large blocks", fillingBytes),
		Unheld:           semaphore.NewWeighted(2 * part),
		MostFillingBytes: fillingBytes * 3 / 4,
		Buffers:          block.NewBuffers(13 * part),
		CacheBytes:       int(2 * part),
	}
}

// FillingWeight is what a buffer counts for in Filling. It goes by the pool's sizes, or senders could take the room of a block from the spool.
func (l *Limits) FillingWeight(bufferBytes int) int64 {
	return min(int64(l.Buffers.SizeFor(bufferBytes)), l.MostFillingBytes)
}

// Borrow takes a buffer, or refuses the request if none comes free soon.
func (l *Limits) Borrow(ctx context.Context, from *block.Buffers, n int) ([]byte, error) {
	if buffer, ok := from.TryGet(n); ok {
		return buffer, nil
	}
	ctx, cancel := context.WithTimeout(ctx, MemoryTimeout)
	defer cancel()
	buffer, err := from.Get(ctx, n)
	if err != nil {
		l.Refused.Buffers.Add(1)
	}
	return buffer, err
}

// Refusals counts the requests that this gateway has turned away, by reason.
func (l *Limits) Refusals() map[string]uint64 {
	return map[string]uint64{
		"commit_queue": l.commits.Refused(),
		"read_queue":   l.reads.Refused(),
		"memory":       l.Changes.Refused() + l.SmallUploads.Refused() + l.LargeUploads.Refused() + l.Newcomers.Refused() + l.Fetched.Refused() + l.Refused.Buffers.Load(),
		"staging":      l.Refused.Staging.Load(),
		"stalled":      l.Refused.Stalled.Load(),
	}
}
