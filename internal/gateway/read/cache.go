package read

import (
	"sync"
	"sync/atomic"
	"time"

	"github.com/tidewater-imaging/varve/internal/base/names"
	"github.com/tidewater-imaging/varve/internal/gateway/admit"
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
	// longestLap is in moves of the hand for each slot.
	longestLap = 4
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

type slot struct {
	*cached
	bytes int
	used  bool
}

// cache keeps the small files that a busy gateway has read. It knows nothing of later writes and removals,
// so every read still asks its namespace (journal 160).
//
// It makes room as SIEVE does: a hand goes from the oldest slot to the newest, and drops those that have not been used since it last passed.
// So files that are read once soon go, and push no popular one out (journal 198).
type cache struct {
	limitBytes int

	mu    sync.Mutex
	slots map[cacheKey]*slot
	// Oldest first, those that the hand has passed and those ahead of it.
	passed, ahead []*slot
	bytes         int
	moves         int // of the hand, in this lap
	lastPut       time.Time
}

// caches are a gateway's. Files of snapshots and numbered versions stay good, and so have more room if the machine does.
type caches struct {
	moving, fixed *cache
	finding       atomic.Int32

	mu sync.Mutex
	// reads came since countedFrom, and wasBusy is about the second before.
	reads       int
	countedFrom time.Time
	wasBusy     bool
}

func newCaches(limits *admit.Limits) *caches {
	c := &caches{moving: &cache{limitBytes: limits.CacheBytes}}
	if c.fixed = c.moving; limits.FixedCacheBytes > limits.CacheBytes {
		c.fixed = &cache{limitBytes: limits.FixedCacheBytes}
	}
	return c
}

func (c *caches) of(ref string) *cache {
	if names.IsMoving(ref) || names.IsTransaction(ref) {
		return c.moving
	}
	return c.fixed
}

// enter counts a read until leave is called. Only one that has company on a busy gateway may use the cache.
func (c *caches) enter() (busy bool) {
	company, now := c.finding.Add(1) > 1, time.Now()
	c.mu.Lock()
	defer c.mu.Unlock()
	if passed := now.Sub(c.countedFrom); passed >= time.Second {
		c.wasBusy, c.reads, c.countedFrom = c.reads >= busyReads && passed < 2*time.Second, 0, now
	}
	c.reads++
	return company && (c.wasBusy || c.reads >= busyReads)
}

func (c *caches) leave() { c.finding.Add(-1) }

func (c *cache) get(key cacheKey) *cached {
	c.mu.Lock()
	defer c.mu.Unlock()
	s := c.slots[key]
	if s == nil {
		return nil
	}
	if s.used = true; time.Since(s.readAt) > cacheLife {
		return nil
	}
	return s.cached
}

func (c *cache) put(entry *cached) {
	bytes := len(entry.data) + entryBytes + entry.found.SizeVT()
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.slots == nil {
		c.slots = map[cacheKey]*slot{}
		time.AfterFunc(cacheLife, c.clearIfQuiet)
	}
	for len(c.slots) > 0 && (c.bytes+bytes > c.limitBytes || entry.readAt.Sub(c.ahead[0].readAt) > cacheLife) {
		c.moveHand()
	}
	s := c.slots[entry.key]
	if s == nil {
		s = &slot{}
		c.slots[entry.key], c.ahead = s, append(c.ahead, s)
	}
	s.cached, s.bytes, c.bytes, c.lastPut = entry, bytes, c.bytes+bytes-s.bytes, entry.readAt
}

func (c *cache) moveHand() {
	s := c.ahead[0]
	if c.ahead[0], c.ahead = nil, c.ahead[1:]; s.used {
		s.used, c.passed = false, append(c.passed, s)
	} else {
		c.bytes -= s.bytes
		delete(c.slots, s.key)
	}
	// New slots may come as fast as the hand moves. It must still come back to those that have since fallen out of use.
	if c.moves++; len(c.ahead) == 0 || c.moves > longestLap*len(c.slots) {
		c.ahead, c.passed, c.moves = append(c.passed, c.ahead...), nil, 0
	}
}

// clearIfQuiet gives the memory back once nothing in it may be used any more.
func (c *cache) clearIfQuiet() {
	c.mu.Lock()
	defer c.mu.Unlock()
	if left := cacheLife - time.Since(c.lastPut); left > 0 {
		time.AfterFunc(left, c.clearIfQuiet)
	} else {
		c.slots, c.passed, c.ahead, c.bytes = nil, nil, nil, 0
	}
}
