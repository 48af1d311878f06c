// Package limp finds out whether this node limps: whether its process, its link or one of its disks has for a second and a half
// been far slower than those of most of its peers. The node then marks its record in the map, and work goes round it.
//
// It measures causes, and not the delay of requests, so a node is never blamed for having more to do than its peers, nor for
// a trouble that they share. Only time depends on it. A sound node that is busy makes one call a second for this, and an idle one none.
package limp

import (
	"context"
	"log/slog"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tidewater-imaging/varve/internal/base/background"
	"github.com/tidewater-imaging/varve/internal/base/pulse"
	"github.com/tidewater-imaging/varve/internal/base/transport"
	"github.com/tidewater-imaging/varve/internal/metadata/cluster"
	"github.com/tidewater-imaging/varve/internal/metadata/consensus/quorum"
)

// cause is the place of a bit in cluster.Slowness.
type cause int

const (
	process cause = iota
	link
	logDisk
	storeDisk
	causes
)

const (
	// Each period gives one sample of each cause. While the node is examined, a timer runs out every probeEvery, and is late if the process is.
	period, idlePeriod, probeEvery = 200 * time.Millisecond, time.Second, 20 * time.Millisecond
	// A delay below leastDelay is never held against a node. Above it, it must be slowerFactor times a peer's as well.
	leastDelay, slowerFactor = 20 * time.Millisecond, 3
	// Peers that are short of cores stall so long that even a process which hardly runs is not three times as slow. There
	// crowdedFactor will do, if it lasts for a second window.
	crowdedFactor = 2
	// A mark lasts up to so many times Config.Hold.
	longestHolds = 8
)

// Config is what a Monitor needs.
type Config struct {
	Net  *transport.Net
	Maps *cluster.Cache
	// Hold is how long a mark outlasts its cause. That doubles each time it comes back, since a node may limp only under the work that it is spared.
	Hold time.Duration
	// LogSyncs and StoreSyncs are given the syncs that commits wait for.
	LogSyncs, StoreSyncs *Delays
	// Serving reports whether the node has clients. One that syncs is known to be busy.
	Serving func() bool
	// Applied is consensus.Host.Applied, or nil.
	Applied func() (entries uint64, sumOfLogs float64)
	// CPUTimes is machine.CPUTimes, or nil if the process is not the node's alone. It may use so many Cores.
	CPUTimes func() (ran, waited time.Duration)
	Cores    int
	// CorePool is machine.CorePool, and comes with CPUTimes.
	CorePool func() string
	// HostTimes is machine.HostTimes, or nil.
	HostTimes func() (given, withheld time.Duration)
	Log       *slog.Logger
}

// Monitor is safe for concurrent use.
type Monitor struct {
	Config
	slowness atomic.Uint32

	mu       sync.Mutex
	windows  [causes]window
	marks    [causes]mark
	speed    speed
	outpaced mark
	hunger   hunger
	starved  mark
	// behind counts the periods in a row in which the process was slower by crowdedFactor.
	behind  int
	changed chan struct{}
	heard   map[transport.Peer]heard
	// quickest is the shortest round trip that has ended in this period, or 0.
	quickest time.Duration
	corePool string
	// wait is for cores. It speaks for a peer even if it is not held against this node.
	wait time.Duration
	// askedAt is when a peer last wanted this node's delays to compare its own with.
	askedAt time.Time

	// These belong to Run.
	usage    usage
	peers    []transport.Peer
	peersOf  *cluster.Map
	calledAt time.Time
}

// New returns a Monitor that answers its peers.
func New(config Config) *Monitor {
	m := &Monitor{Config: config, heard: map[transport.Peer]heard{}, changed: make(chan struct{})}
	if m.CorePool != nil {
		m.corePool = m.CorePool()
	}
	m.Net.Handle(kindPace, m.answer)
	return m
}

// Slowness returns what the node's record should say.
func (m *Monitor) Slowness() cluster.Slowness { return cluster.Slowness(m.slowness.Load()) }

// Changed returns a channel that is closed when Slowness next changes.
func (m *Monitor) Changed() <-chan struct{} {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.changed
}

// Lasted returns for how long in all the node has been found slow, unless the last time is a while ago.
func (m *Monitor) Lasted() (longest time.Duration) {
	m.mu.Lock()
	defer m.mu.Unlock()
	for _, k := range m.marks {
		if time.Since(k.last) < m.Hold {
			longest = max(longest, k.lasted)
		}
	}
	return longest
}

// Run measures until the context ends.
func (m *Monitor) Run(ctx context.Context) {
	for busy, examined := false, false; ctx.Err() == nil; {
		s := sample{process: max(awaitPeriod(ctx, busy, examined), 1), logDisk: m.LogSyncs.take(), storeDisk: m.StoreSyncs.take()}
		busy = s[logDisk]+s[storeDisk] > 0 || m.Slowness()&^cluster.Outpaced != 0 || m.Serving()
		m.mu.Lock()
		s[link], m.quickest = m.quickest, 0
		asked := time.Since(m.askedAt) < freshFor
		m.mu.Unlock()
		if m.CPUTimes != nil {
			m.addWaits(&s, m.usage.correct(&s, m.Config, asked || busy && s.worst() >= leastDelay/10))
		}
		worried := m.judge(s) && busy
		examined = worried || asked
		if examined || busy && time.Since(m.calledAt) >= idlePeriod-period/2 {
			m.ask(examined, worried)
		}
	}
}

// addWaits counts a wait for cores, unless a peer has the very same. The kernel then has them wait alike, and what differs is chance.
func (m *Monitor) addWaits(s *sample, wait time.Duration) {
	pool := m.corePool
	if wait >= leastDelay {
		pool = m.CorePool() // It can be changed while the process runs.
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	m.corePool, m.wait = pool, max(wait, m.wait*3/4)
	for _, h := range m.heard {
		if h.corePool == pool {
			return
		}
	}
	s[process] = max(s[process], wait)
}

// awaitPeriod returns how late the process has been meanwhile.
func awaitPeriod(ctx context.Context, busy, examined bool) time.Duration {
	sleep := func(length time.Duration) (late time.Duration) {
		due := time.Now().Add(length)
		background.Sleep(ctx, length)
		return time.Since(due)
	}
	switch {
	case examined:
		// A long stall holds up more requests than a short one, and so weighs more.
		var lateness mean
		for began := time.Now(); time.Since(began) < period && ctx.Err() == nil; {
			late := sleep(probeEvery)
			lateness.add(late, probeEvery+late)
		}
		return lateness.value()
	case busy:
		return sleep(period/2 + rand.N(period)) // A fixed length could fall in step with a quota.
	}
	return sleep(pulse.Next(idlePeriod))
}

// judge takes a period's sample in, and reports whether the node has reason to compare itself with its peers.
func (m *Monitor) judge(s sample) (worried bool) {
	m.mu.Lock()
	defer m.mu.Unlock()
	now, slowness := time.Now(), cluster.Slowness(0)
	for c := range causes {
		w := &m.windows[c]
		if s[c] > 0 {
			w.add(s[c], now)
		}
		worried = worried || w.fresh(now) && w.worrying()
		if s[c] > 0 && m.mostAreQuicker(c, (w.low()-leastDelay)/slowerFactor, now) {
			m.marks[c].renew(now, m.Hold)
		}
		if c == process {
			m.judgeAmongCrowded(w.low(), now)
		}
		if m.marks[c].holds(now) {
			slowness |= 1 << c
		}
	}
	if m.Applied != nil && now.Sub(m.speed.at) >= speedSpan {
		entries, sumOfLogs := m.Applied()
		m.speed.note(entries, sumOfLogs, now)
	}
	if m.outpaced.holds(now) {
		slowness |= cluster.Outpaced
	}
	if m.HostTimes != nil {
		m.hunger.note(m.HostTimes, now)
	}
	if m.starved.holds(now) {
		slowness |= cluster.Starved
	}
	if was := cluster.Slowness(m.slowness.Swap(uint32(slowness))); was != slowness {
		m.announce(was, slowness)
	}
	return worried
}

func (m *Monitor) announce(was, slowness cluster.Slowness) {
	close(m.changed)
	m.changed = make(chan struct{})
	switch {
	case slowness.Limps() && !was.Limps():
		m.Log.Warn("this node is far slower than its peers, so work will go round it", "cause", slowness.String(),
			"stalls", m.windows[process].low(), "round_trip", m.windows[link].low(), "log_sync", m.windows[logDisk].low(), "store_sync", m.windows[storeDisk].low())
	case was.Limps() && !slowness.Limps():
		m.Log.Info("this node is no longer slower than its peers")
	case slowness&^was&cluster.Starved != 0:
		m.Log.Info("this machine's host withholds its cores, so others are preferred as leaders and gateways", "share", m.hunger.shares[0])
	case slowness&^was&cluster.Outpaced != 0:
		m.Log.Info("another node of this one's home has quicker cores", "entry", time.Duration(m.speed.costs[0]))
	}
}

func (m *Monitor) judgeAmongCrowded(own time.Duration, now time.Time) {
	m.behind++
	if !m.mostAreQuicker(process, min(own/crowdedFactor, own-2*leastDelay), now) {
		m.behind = 0
	}
	if m.behind >= windowPeriods {
		m.marks[process].renew(now, m.Hold)
	}
}

// mostAreQuicker reports whether their delays are within a bound. It needs two peers at least, since of two nodes neither can tell whose link is slow.
func (m *Monitor) mostAreQuicker(c cause, bound time.Duration, now time.Time) bool {
	known, quicker := 0, 0
	for peer, h := range m.heard {
		if now.Sub(h.at) > freshFor {
			delete(m.heard, peer)
		} else if h.delays[c] > 0 {
			known++
			if h.delays[c] <= bound {
				quicker++
			}
		}
	}
	return quicker >= 2 && quorum.IsMajority(quicker, known)
}

// mark is for one cause. It holds until `hold` after it was last found.
type mark struct {
	last         time.Time
	hold, lasted time.Duration
}

func (k *mark) holds(now time.Time) bool { return now.Sub(k.last) < k.hold }

func (k *mark) renew(now time.Time, least time.Duration) {
	switch {
	case now.Sub(k.last) > k.hold+longestHolds*least:
		k.lasted, k.hold = 0, least
	case !k.holds(now):
		k.hold = min(2*k.hold, longestHolds*least)
	default:
		k.lasted += min(now.Sub(k.last), freshFor)
	}
	k.last = now
}
