package limp

import (
	"math"
	"time"

	"github.com/tidewater-imaging/varve/proto/fleetpb"
)

// The nodes of a home apply the same entries, which tells whose cores are quickest though none of them limps.
// The mean is geometric, since a leader's applier is interrupted more often, and a few long entries must not count for much.
const (
	speedSpan = 5 * time.Second
	// With fewer entries in a span it does not matter who leads.
	leastEntries = 500
	// outpacedFactor is well beyond what leading adds on equal machines (journal 256).
	outpacedFactor = 1.5
	// Two nodes have the same work if their rates differ by less than this factor.
	sameWorkFactor = 1.1
)

// speed has the last two spans, so that a change of the load between two nodes' spans is not taken for a difference between them.
type speed struct {
	at           time.Time
	entries      uint64
	sumOfLogs    float64
	costs, rates [2]float64 // nanoseconds for an entry, and entries a second; 0 if there were too few
}

func (s *speed) note(entries uint64, sumOfLogs float64, now time.Time) {
	s.costs, s.rates = [2]float64{1: s.costs[0]}, [2]float64{1: s.rates[0]}
	if n := float64(entries - s.entries); n >= leastEntries && !s.at.IsZero() {
		s.costs[0], s.rates[0] = math.Exp((sumOfLogs-s.sumOfLogs)/n), n/now.Sub(s.at).Seconds()
	}
	s.at, s.entries, s.sumOfLogs = now, entries, sumOfLogs
}

func (s *speed) tell(answer *fleetpb.Pace) {
	if s.costs[1] > 0 {
		answer.EntryNs, answer.EntriesPerSecond = max(s.costs[0], s.costs[1]), s.rates[0]
	}
}

func (s *speed) outpacedBy(peer *fleetpb.Pace) bool {
	sameWork := max(s.rates[0], peer.EntriesPerSecond) < sameWorkFactor*min(s.rates[0], peer.EntriesPerSecond)
	return sameWork && min(s.costs[0], s.costs[1]) > outpacedFactor*peer.EntryNs
}
