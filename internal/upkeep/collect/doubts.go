package collect

import (
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/tidewater-imaging/varve/internal/base/pulse"
	"github.com/tidewater-imaging/varve/internal/metadata/cluster"
	"github.com/tidewater-imaging/varve/internal/metadata/consensus"
)

// doubts are the namespaces whose erase orders may have been lost. Two replicas give each order, and one's word puts a
// shard in the trash. So the failure of one node casts no doubt, and nor does that of a zone.
type doubts struct {
	mu         sync.Mutex
	namespaces map[uint64]bool

	// These belong to follow: the last news of nodes, and when each node last went or came back.
	epoch     uint64
	changedAt map[uint32]time.Time
}

func newDoubts(m *cluster.Map) *doubts {
	return &doubts{namespaces: map[uint64]bool{}, epoch: m.FatesEpoch(), changedAt: map[uint32]time.Time{}}
}

func (d *doubts) add(namespaces ...uint64) {
	d.mu.Lock()
	defer d.mu.Unlock()
	for _, ns := range namespaces {
		d.namespaces[ns] = true
	}
}

func (d *doubts) take() []uint64 {
	d.mu.Lock()
	defer d.mu.Unlock()
	defer clear(d.namespaces)
	return slices.Collect(maps.Keys(d.namespaces))
}

// follow doubts each namespace of which two replicas have gone or come back, one since the last call and the other within `span`.
func (d *doubts) follow(m *cluster.Map, now time.Time, span time.Duration) {
	if m.FatesEpoch() == d.epoch {
		return
	}
	for _, node := range m.Nodes() {
		if node.Meta && cluster.FateEpoch(node) > d.epoch {
			d.changedAt[node.Id] = now
		}
	}
	d.epoch = m.FatesEpoch()
	for _, ns := range m.Namespaces() {
		recent, fresh := 0, false
		for _, replica := range ns.Replicas {
			if at, changed := d.changedAt[consensus.ReplicaID(replica).Peer().Node]; changed && now.Sub(at) <= span {
				recent, fresh = recent+1, fresh || at.Equal(now)
			}
		}
		if fresh && recent >= min(2, len(ns.Replicas)) {
			d.add(ns.Id)
		}
	}
}

// settleDoubts sweeps those namespaces briskly, until each has answered.
func (c *collector) settleDoubts(ctx context.Context) {
	for pause(ctx, pulse.Next(c.LeaseLife/roundsPerLife)) {
		c.doubts.follow(c.Maps.Map(), time.Now(), max(c.LeaseLife, usualLife))
		p := pass{collector: c, pace: brisk(), settles: true}
		for _, ns := range c.doubts.take() {
			c.doubts.add(p.over(ctx, ns, ns)...)
		}
	}
}
