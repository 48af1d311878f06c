package route

import (
	"reflect"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tidewater-imaging/varve/proto/clusterpb"
	pb "github.com/tidewater-imaging/varve/proto/namespacepb"
)

// A query that has no pages takes as long as its namespace is large and its disk slow, so any fixed wait would fail some for ever.
// Nor can one be left running for the next caller, whose answer must be no older than its call. So when a live replica is still
// at a query as it is given up, the next of that kind to that namespace may take twice as long.

const (
	// LongestRead bounds a client's query. It must have its answer in 75 s, and its request may need other calls too.
	LongestRead, ReadGrantLife = 40 * time.Second, 10 * time.Minute
	// LongestUpkeep bounds upkeep's. Nobody waits for that, and a sweep may be hours in coming round again.
	LongestUpkeep, upkeepGrantLife = 30 * time.Minute, 24 * time.Hour
)

// grants are the longer waits that queries have turned out to need.
type grants struct {
	longest, life time.Duration
	// anyMade spares the lock until some query has needed one.
	anyMade atomic.Bool

	mu     sync.Mutex
	byKind map[queryKind]time.Duration
}

type queryKind struct {
	group uint64
	op    reflect.Type
}

func kindOf(group uint64, query *pb.Query) queryKind {
	return queryKind{group, reflect.TypeOf(query.Op)}
}

// of is 0 for anything but a namespace's query.
func (g *grants) of(group uint64, query *pb.Query) time.Duration {
	if query == nil || !g.anyMade.Load() {
		return 0
	}
	g.mu.Lock()
	defer g.mu.Unlock()
	return g.byKind[kindOf(group, query)]
}

// Outlasted follows a query that was given up after a replica had had it for so long. The next of its kind waits longer.
func (c *Client) Outlasted(group uint64, query *pb.Query, waited time.Duration) {
	g := &c.grants
	if query == nil || waited < AttemptTimeout {
		return
	}
	kind, wait := kindOf(group, query), min(2*waited, g.longest)
	g.mu.Lock()
	defer g.mu.Unlock()
	if wait <= g.byKind[kind] {
		return
	}
	if g.byKind == nil {
		g.byKind = map[queryKind]time.Duration{}
	}
	g.byKind[kind] = wait
	g.anyMade.Store(true)
	time.AfterFunc(g.life, func() {
		g.mu.Lock()
		defer g.mu.Unlock()
		if g.byKind[kind] == wait {
			delete(g.byKind, kind)
		}
	})
}

// ForUpkeep returns a client for work that no request waits for. Its queries may come to take far longer.
func (c *Client) ForUpkeep() *Client {
	return &Client{net: c.net, maps: c.maps, grants: grants{longest: LongestUpkeep, life: upkeepGrantLife}}
}

// Timeout returns how long to wait for a query: as usual, unless such queries have been outlasting that.
func (c *Client) Timeout(ns *clusterpb.Namespace, query *pb.Query, usual time.Duration) time.Duration {
	return max(usual, c.grants.of(ns.Id, query))
}
