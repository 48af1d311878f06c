package collect

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/tidewater-imaging/varve/internal/base/block"
	"github.com/tidewater-imaging/varve/internal/base/pulse"
	"github.com/tidewater-imaging/varve/proto/upkeeppb"
)

const (
	// What does not fit, or gets no answer for this many lives of a lease, is left to the sweep.
	maxFreshLeases = 1 << 17
	giveUpLives    = 30
	roundsPerLife  = 4
)

// freshLeases are those that this store has got shards under, and that are not yet accounted for. As a rule a replica's
// tally does that when the lease ends. If none comes, or it differs, the store has shards that the log never heard of,
// such as a failed write's. Only then does it ask.
type freshLeases struct {
	mu     sync.Mutex
	leases map[block.ShardName]freshLease
}

type freshLease struct {
	shards int
	// heardAt is when the lease was last known, or taken, to be open. Once a tally has differed, it is when that came.
	heardAt time.Time
	ended   bool
	// uncounted says that it has shards from before the count began, so that no tally can account for it.
	uncounted bool
}

// count takes the numbers of new shards, by lease.
func (f *freshLeases) count(shards map[block.ShardName]int) {
	now := time.Now()
	f.mu.Lock()
	defer f.mu.Unlock()
	for name, count := range shards {
		if lease, known := f.leases[name]; known || len(f.leases) < maxFreshLeases {
			f.leases[name] = freshLease{shards: lease.shards + count, heardAt: now, uncounted: lease.uncounted}
		}
	}
}

// add takes the leases of some shards that are to be asked about again.
func (f *freshLeases) add(names []block.ShardName) {
	now := time.Now()
	f.mu.Lock()
	defer f.mu.Unlock()
	for _, name := range names {
		if lease, known := f.leases[leaseOf(name)]; known || len(f.leases) < maxFreshLeases {
			lease.heardAt, lease.uncounted = cmp.Or(lease.heardAt, now), true
			f.leases[leaseOf(name)] = lease
		}
	}
}

func (f *freshLeases) settle(tallies []*upkeeppb.Tally) {
	f.mu.Lock()
	defer f.mu.Unlock()
	for _, tally := range tallies {
		name := block.ShardName{Namespace: tally.Namespace, Lease: tally.Lease}
		if lease, known := f.leases[name]; lease.shards == int(tally.Shards) && !lease.uncounted {
			delete(f.leases, name)
		} else if known {
			f.leases[name] = freshLease{shards: lease.shards, heardAt: time.Now(), ended: true, uncounted: lease.uncounted}
		}
	}
}

func (l freshLease) dueAt(timeout time.Duration) time.Time {
	if l.ended {
		return l.heardAt
	}
	return l.heardAt.Add(timeout)
}

// take removes the leases that are due for a question.
func (f *freshLeases) take(timeout time.Duration) map[block.ShardName]freshLease {
	now := time.Now()
	f.mu.Lock()
	defer f.mu.Unlock()
	taken := map[block.ShardName]freshLease{}
	for name, lease := range f.leases {
		if !lease.dueAt(timeout).After(now) {
			taken[name] = lease
			delete(f.leases, name)
		}
	}
	return taken
}

// putBack adds to what has been counted meanwhile.
func (f *freshLeases) putBack(name block.ShardName, lease freshLease) {
	f.mu.Lock()
	defer f.mu.Unlock()
	lease.shards, lease.uncounted = lease.shards+f.leases[name].shards, lease.uncounted || f.leases[name].uncounted
	f.leases[name] = lease
}

// followLeases gives a lease the time to fall idle, and for its tally to come.
func (c *collector) followLeases(ctx context.Context) {
	for pause(ctx, pulse.Next(c.LeaseLife/roundsPerLife)) {
		c.fresh.count(c.Store.Fresh())
		c.judgeLeases(ctx, c.LeaseLife*5/4)
	}
}

// judgeLeases is one round, over the leases that have not been heard of for a while.
func (c *collector) judgeLeases(ctx context.Context, timeout time.Duration) {
	due := c.fresh.take(timeout)
	var oldest time.Time
	for _, lease := range due {
		oldest = earlier(oldest, lease.dueAt(timeout))
	}
	c.verdictsDue.set(oldest)
	var unanswered, open gathered
	byNamespace(slices.Collect(maps.Keys(due)), func(leases []block.ShardName) {
		if stillOpen, answered := c.judgeEnded(ctx, leases); answered {
			open.add(stillOpen)
		} else {
			unanswered.add(leases)
		}
	})
	for _, name := range open.names {
		c.fresh.putBack(name, freshLease{shards: due[name].shards, heardAt: time.Now().Add(-timeout / 2), uncounted: due[name].uncounted})
	}
	oldest = time.Time{}
	for _, name := range unanswered.names {
		if lease := due[name]; time.Since(lease.heardAt) < giveUpLives*c.LeaseLife {
			c.fresh.putBack(name, lease)
			oldest = earlier(oldest, lease.dueAt(timeout))
		}
	}
	c.verdictsDue.set(oldest)
}

// judgeEnded probes some of a namespace's leases with one name each, and judges the shards of those that have ended.
func (c *collector) judgeEnded(ctx context.Context, leases []block.ShardName) (open []block.ShardName, answered bool) {
	verdicts := c.judges.firstWord(ctx, leases)
	var ended []block.ShardName
	for i, verdict := range verdicts {
		if verdict == verdictWait {
			open = append(open, leases[i])
		} else {
			ended = append(ended, leases[i])
		}
	}
	return open, verdicts != nil && c.judgeAll(ctx, ended, leaseOf)
}
