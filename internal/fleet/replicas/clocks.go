package replicas

import (
	"maps"
	"sync"
	"time"

	"github.com/tidewater-imaging/varve/internal/metadata/cluster"
	"github.com/tidewater-imaging/varve/proto/clusterpb"
)

// In units of DownAfter.
const (
	// stallDowns is how long a newcomer may come no nearer before it is given up.
	stallDowns = 3
	// shunDowns is how long its node is then passed over. That doubles, up to maxShunDowns, while it fails again.
	shunDowns, maxShunDowns = 10, 320
	// slowDowns is how long a move counts against the limits of its nodes, though it is stuck.
	slowDowns = 5
	// unledDowns is how long an empty learner waits for a leader, before it leaves its place on its node to another group's.
	unledDowns = 20
)

// hotMemory is how long a home that was hot keeps its room. A move is dear, and loads that pause come back (journal 69).
const hotMemory = 24 * time.Hour

// clocks times what the map shows. Every meta node keeps them, so a new leader of the root need not begin anew.
type clocks struct {
	downAfter, replaceAfter time.Duration

	mu         sync.Mutex
	nodesEpoch uint64
	nodes      map[uint32]*nodeClock
	// hotUntil is by home. It is zero while the home is hot.
	hotUntil map[uint32]time.Time
	// The map had markedEpoch at markedAt, and slowEpoch at the mark before.
	markedEpoch, slowEpoch uint64
	markedAt               time.Time
}

type nodeClock struct {
	record *clusterpb.Node
	// since is when the node was first seen to be as it is: absent, or up in this run.
	since        time.Time
	shunnedFor   time.Duration
	shunnedUntil time.Time
}

func newClocks(downAfter, replaceAfter time.Duration) *clocks {
	return &clocks{downAfter: downAfter, replaceAfter: replaceAfter, nodes: map[uint32]*nodeClock{}, hotUntil: map[uint32]time.Time{}}
}

func (c *clocks) see(m *cluster.Map) {
	c.mu.Lock()
	defer c.mu.Unlock()
	now := time.Now()
	if now.Sub(c.markedAt) >= slowDowns*c.downAfter {
		c.slowEpoch, c.markedEpoch, c.markedAt = c.markedEpoch, m.Epoch(), now
	}
	for _, home := range m.Homes() {
		if until, was := c.hotUntil[home.Id]; home.Hot {
			c.hotUntil[home.Id] = time.Time{}
		} else if was && until.IsZero() {
			c.hotUntil[home.Id] = now
		}
	}
	if m.NodesEpoch() <= c.nodesEpoch {
		return
	}
	c.nodesEpoch = m.NodesEpoch()
	for _, node := range m.Nodes() {
		clock := c.nodes[node.Id]
		if clock == nil || clock.record.Incarnation != node.Incarnation {
			clock = &nodeClock{since: now}
			c.nodes[node.Id] = clock
		} else if absent(clock.record) != absent(node) || clock.record.Crashes != node.Crashes {
			clock.since = now
		}
		clock.record = node
	}
}

func (c *clocks) steady(node uint32) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	clock := c.nodes[node]
	return clock != nil && !absent(clock.record) && time.Since(clock.since) >= c.replaceAfter
}

func (c *clocks) shun(node uint32) {
	c.mu.Lock()
	defer c.mu.Unlock()
	clock, now := c.nodes[node], time.Now()
	switch {
	case clock == nil || now.Before(clock.shunnedUntil):
		return
	case now.Before(clock.shunnedUntil.Add(clock.shunnedFor)):
		clock.shunnedFor = min(2*clock.shunnedFor, maxShunDowns*c.downAfter)
	default:
		clock.shunnedFor = shunDowns * c.downAfter
	}
	clock.shunnedUntil = now.Add(clock.shunnedFor)
}

func (c *clocks) facts() facts {
	c.mu.Lock()
	defer c.mu.Unlock()
	f, now := facts{away: map[uint32]bool{}, steady: map[uint32]bool{}, shunned: map[uint32]bool{}, wasHot: map[uint32]bool{}, slowEpoch: c.slowEpoch}, time.Now()
	f.awaitedAbove = map[uint32]uint64{}
	for home, until := range c.hotUntil {
		if until.IsZero() || now.Sub(until) < hotMemory {
			f.wasHot[home] = true
		}
	}
	for id, clock := range c.nodes {
		if lasted := now.Sub(clock.since) >= c.replaceAfter; lasted && absent(clock.record) {
			f.away[id] = true
			if bytes, some := awaitedAbove(now.Sub(clock.since), c.replaceAfter); some && clock.record.Down {
				f.awaitedAbove[id] = bytes
			}
		} else if lasted {
			f.steady[id] = true
		}
		if now.Before(clock.shunnedUntil) {
			f.shunned[id] = true
		}
	}
	return f
}

func (f facts) equal(other facts) bool {
	return f.slowEpoch == other.slowEpoch && maps.Equal(f.away, other.away) && maps.Equal(f.steady, other.steady) && maps.Equal(f.shunned, other.shunned) &&
		maps.Equal(f.wasHot, other.wasHot) && maps.Equal(f.occupied, other.occupied) && maps.Equal(f.awaitedAbove, other.awaitedAbove)
}
