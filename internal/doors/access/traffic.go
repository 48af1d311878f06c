package access

import (
	"strings"
	"sync/atomic"
)

// Traffic is what a gateway has served in one namespace since it started.
type Traffic struct {
	// Requests are those that were let in. The bytes that are sent are of files and of the API's replies, and those received are of files.
	Requests, SentBytes, ReceivedBytes uint64
}

type trafficCounts struct{ requests, sent, received atomic.Uint64 }

// countsOf is nil for a namespace that does not exist, so that nobody can fill the memory with names.
func (c Caller) countsOf(namespace string) *trafficCounts {
	if c.guard == nil {
		return nil
	}
	if counts, found := c.guard.traffic.Load(namespace); found {
		return counts.(*trafficCounts)
	}
	if c.guard.maps.Map().Namespace(namespace) == nil {
		return nil
	}
	counts, _ := c.guard.traffic.LoadOrStore(strings.Clone(namespace), &trafficCounts{})
	return counts.(*trafficCounts)
}

// Count adds to a namespace's traffic.
func (c Caller) Count(namespace string, more Traffic) {
	counts := c.countsOf(namespace)
	if counts == nil {
		return
	}
	// Every core would fight for the cache line, even to add nothing.
	add := func(to *atomic.Uint64, n uint64) {
		if n != 0 {
			to.Add(n)
		}
	}
	add(&counts.requests, more.Requests)
	add(&counts.sent, more.SentBytes)
	add(&counts.received, more.ReceivedBytes)
}

// Traffic returns it by namespace, and forgets that of those which have been deleted.
func (g *Guard) Traffic() map[string]Traffic {
	all := map[string]Traffic{}
	for name, value := range g.traffic.Range {
		namespace, counts := name.(string), value.(*trafficCounts)
		if g.maps.Map().Namespace(namespace) == nil {
			g.traffic.Delete(name)
		} else {
			all[namespace] = Traffic{counts.requests.Load(), counts.sent.Load(), counts.received.Load()}
		}
	}
	return all
}
