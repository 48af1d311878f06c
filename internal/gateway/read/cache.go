package read

import (
	"sync"
	"sync/atomic"
	"time"

	pb "github.com/tidewater-imaging/varve/proto/namespacepb"
)

const (
	// maxCachedBytes is also what a reply may hold without counting against the gateway's memory.
	maxCachedBytes = 32 << 10
	// entryBytes is about what an entry takes beside its file's bytes.
	entryBytes = 1 << 10
	// After cacheLife even a file that is read all the time is fetched again, so that its readers still find damage.
	cacheLife = time.Minute
	// A gateway is busy from so many reads in a second. Below that the stores have time for them all.
	busyReads = 500
)

type cacheKey struct {
	namespace uint64
	ref, path string
	detail    pb.Detail
}

// cached is never changed, and nor is anything that it points to.
type cached struct {
	key cacheKey
	// fixed says that its ref is a snapshot or a numbered version, and so can never mean another file.
	fixed bool
	// found has no places, since those can change.
	found  pb.Located
	data   []byte
	readAt time.Time
}

// cache keeps the small files that a busy gateway has read. It knows nothing of later writes and removals,
// so every read still asks its namespace (journal 160). What is not used while half of its room fills up is dropped.
type cache struct {
	limitBytes int
	finding    atomic.Int32

	mu           sync.Mutex
	newer, older map[cacheKey]*cached
	newerBytes   int
	expiry       *time.Timer
	// reads came since countedFrom, and wasBusy is about the second before.
	reads       int
	countedFrom time.Time
	wasBusy     bool
}

// enter counts a read until leave is called. Only one that has company on a busy gateway may use the cache.
func (c *cache) enter() (busy bool) {
	company, now := c.finding.Add(1) > 1, time.Now()
	c.mu.Lock()
	defer c.mu.Unlock()
	if passed := now.Sub(c.countedFrom); passed >= time.Second {
		c.wasBusy, c.reads, c.countedFrom = c.reads >= busyReads && passed < 2*time.Second, 0, now
	}
	c.reads++
	return company && (c.wasBusy || c.reads >= busyReads)
}

func (c *cache) leave() { c.finding.Add(-1) }

func (c *cache) get(key cacheKey) *cached {
	c.mu.Lock()
	defer c.mu.Unlock()
	entry, isNewer := c.newer[key]
	if !isNewer {
		entry = c.older[key]
	}
	if entry == nil || time.Since(entry.readAt) > cacheLife {
		return nil
	}
	if !isNewer {
		c.keep(entry)
	}
	return entry
}

func (c *cache) put(entry *cached) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.keep(entry)
}

func (c *cache) keep(entry *cached) {
	bytes := len(entry.data) + entryBytes + entry.found.SizeVT()
	if c.newer == nil || c.newerBytes+bytes > c.limitBytes/2 {
		c.older, c.newer, c.newerBytes = c.newer, make(map[cacheKey]*cached, len(c.newer)), 0
		if c.expiry != nil {
			c.expiry.Stop()
		}
		c.expiry = time.AfterFunc(2*cacheLife, c.clear)
	}
	c.newer[entry.key] = entry
	c.newerBytes += bytes
}

// clear gives the memory of a gateway that has gone quiet back.
func (c *cache) clear() {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.newer, c.older = nil, nil
}
