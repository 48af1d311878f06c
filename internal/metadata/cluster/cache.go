package cluster

import (
	"context"
	"sync"
	"sync/atomic"

	"github.com/tidewater-imaging/varve/internal/base/era"
	"github.com/tidewater-imaging/varve/proto/clusterpb"
)

// Cache holds the newest map that a node has heard of.
type Cache struct {
	merging sync.Mutex
	current atomic.Pointer[cached]
	// promised is an era of the root's, for which a recovery has fenced this node.
	promised atomic.Uint32
}

type cached struct {
	m        *Map
	replaced chan struct{}
}

// NewCache returns a cache with an empty map, which takes its cluster from the first delta.
func NewCache() *Cache {
	c, m := &Cache{}, NewMap(nil)
	m.sums = &recordSums{sums: map[record]uint64{}}
	c.current.Store(&cached{m: m, replaced: make(chan struct{})})
	return c
}

// Map never returns nil.
func (c *Cache) Map() *Map { return c.current.Load().m }

// Changed returns a channel that is closed at the next change. To miss none, call it before Map.
func (c *Cache) Changed() <-chan struct{} { return c.current.Load().replaced }

// Merge brings the map up to the delta's epoch at least, and keeps the delta's records. It reports false,
// and changes nothing, if the delta leaves a gap, or is of another cluster or an earlier era.
func (c *Cache) Merge(delta *clusterpb.Delta) bool {
	c.merging.Lock()
	defer c.merging.Unlock()
	old := c.current.Load()
	if id := old.m.clusterID; (id != "" && id != delta.GetClusterId()) || delta.GetSince() > old.m.epoch {
		return false
	}
	base := old.m
	switch of := era.Of(delta.GetEpoch()); {
	case of < c.Era(), of > base.Era() && delta.Since != 0:
		return false
	case delta.GetEpoch() <= base.epoch:
		return true
	case of > base.Era():
		// This map may have gone further than the one that the root was recovered from.
		base = NewMap(nil)
		base.sums = old.m.sums
	}
	m := base.with(delta)
	m.sums.note(m, delta)
	c.replace(m)
	return true
}

func (c *Cache) replace(m *Map) {
	close(c.current.Swap(&cached{m: m, replaced: make(chan struct{})}).replaced)
}

// WhileUp returns a context that also ends once a node is marked down, for a call that would otherwise wait out its timeout.
func (c *Cache) WhileUp(ctx context.Context, node uint32) (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithCancel(ctx)
	go func() {
		defer cancel()
		for changed := c.Changed(); !c.Map().Node(node).GetDown(); changed = c.Changed() {
			select {
			case <-ctx.Done():
				return
			case <-changed:
			}
		}
	}()
	return ctx, cancel
}
