package consensus

import (
	"sync"
	"time"
)

// Nobody can renew a transaction while its group decides nothing, so such time must not age it (rule 7). A replica that runs
// reports it tick by tick. One that is paused, or whose loop hangs, has no ticks, and Uptime leaves that time out.
const (
	// outageTicks are longer than an election takes.
	outageTicks = 4 * electionTicks
	// stallTicks are several times as long as the loop ever sleeps.
	stallTicks = 2 * electionTicks
)

// Uptime is a monotonic clock that stops when a host's loop has not ticked for a while. So whoever reads it first after
// a pause sees none of that. The zero value runs freely until a host takes it.
type Uptime struct {
	mu      sync.Mutex
	stopsAt time.Time
	lost    time.Duration
}

// Now is only for comparing with other readings of this clock.
func (u *Uptime) Now() time.Time {
	u.mu.Lock()
	defer u.mu.Unlock()
	now := time.Now()
	return now.Add(-u.lostBy(now))
}

func (u *Uptime) lostBy(now time.Time) time.Duration {
	if u.stopsAt.IsZero() {
		return 0
	}
	return u.lost + max(now.Sub(u.stopsAt), 0)
}

// wind lets the clock run for so much longer, and returns its reading.
func (u *Uptime) wind(longest time.Duration) time.Time {
	u.mu.Lock()
	defer u.mu.Unlock()
	now := time.Now()
	u.lost = u.lostBy(now)
	u.stopsAt = now.Add(longest)
	return now.Add(-u.lost)
}

func (l *loop) tickUptime() {
	c := &l.host.config
	now := c.Uptime.wind(stallTicks * c.Tick)
	l.tickLasted, l.tickedAt = now.Sub(l.tickedAt), now
}

// outage is what a replica has seen of a time without decisions.
type outage struct {
	ticks   int
	applied uint64 // as of the last tick
	told    bool   // by the leader's last heartbeat
}

// decidesNothing reports whether a command would have to wait, or be refused, as far as this replica knows.
func (r *replica) decidesNothing() bool {
	switch {
	case r.leader == 0 || r.inRecovery() || r.seen.Index < r.last:
		return true
	case r.leads():
		return r.host.room() != nil || r.followersAreFull() || r.backing.Note() != nil && r.backing.WaitedTicks() > 0
	}
	return r.outage.told
}

func (r *replica) inOutage() bool { return r.outage.ticks >= outageTicks }

func (r *replica) tickOutage() {
	o := &r.outage
	o.ticks++
	if o.applied != r.seen.Index || !r.decidesNothing() {
		o.ticks, o.applied = 0, r.seen.Index
	}
	if c := &r.host.config; c.Outage != nil && (r.inOutage() || o.told && o.ticks > 0) {
		c.Outage(r.group, r.host.loop.tickLasted)
	}
}
