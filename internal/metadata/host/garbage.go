package host

import (
	"sync"

	"github.com/tidewater-imaging/varve/internal/metadata/namespace/blocks"
)

// maxWaitingGarbage bounds the shards and leases that wait for TakeGarbage. The stores' sweeps find what does not fit.
const maxWaitingGarbage = 1 << 19

type garbage struct {
	mu      sync.Mutex
	byGroup map[uint64][]blocks.Garbage
	count   int
}

func (g *garbage) add(group uint64, more blocks.Garbage) {
	count := len(more.Dropped) + len(more.Early) + len(more.Ended)
	if count == 0 {
		return
	}
	g.mu.Lock()
	defer g.mu.Unlock()
	if g.count >= maxWaitingGarbage {
		return
	}
	if g.byGroup == nil {
		g.byGroup = map[uint64][]blocks.Garbage{}
	}
	g.byGroup[group], g.count = append(g.byGroup[group], more), g.count+count
}

// TakeGarbage returns what this node's replicas have let go since the last call, by group.
func (s *Server) TakeGarbage() (byGroup map[uint64][]blocks.Garbage) {
	g := &s.garbage
	g.mu.Lock()
	defer g.mu.Unlock()
	byGroup, g.byGroup, g.count = g.byGroup, nil, 0
	return byGroup
}
