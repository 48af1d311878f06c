package beat

import (
	"sync"
	"time"
)

// A disk that has not synced for so long is idle, however slow it was.
const idleAfter = time.Second

// Disk follows how long a node's syncs take. The zero value is ready, and a nil one knows of none. It has a lock, since the store
// tells it and the gateway asks.
type Disk struct {
	mu      sync.Mutex
	typical time.Duration
	last    time.Time
}

// Note takes a sync that has just ended. One that stalled counts for little, or it would lengthen the beat long after.
func (d *Disk) Note(now time.Time, took time.Duration) {
	const parts, mostTimes, least = 16, 4, 100 * time.Microsecond
	d.mu.Lock()
	defer d.mu.Unlock()
	took = min(took, mostTimes*max(d.typical, least))
	d.typical, d.last = d.typical+(took-d.typical)/parts, now
}

// Sync is how long they have lately taken.
func (d *Disk) Sync(now time.Time) time.Duration {
	if d == nil {
		return 0
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	if now.Sub(d.last) >= idleAfter {
		return 0
	}
	return d.typical
}
