package membership

import (
	"context"
	"slices"
	"time"

	"github.com/tidewater-imaging/varve/internal/base/errs"
)

const (
	// clockTimeout covers a few rounds of pings.
	clockTimeout = 3 * time.Second
	clockPoll    = 20 * time.Millisecond
)

// TimeOfDay returns the latest times that most of the wall clocks have reached, and that half have, among this node's and those of the
// peers that it has heard. So a lesser number that are wrong, either way, change nothing. It is alone if it has heard none.
func (m *Member) TimeOfDay() (most, half time.Time, alone bool) {
	clocks := []time.Time{time.Now().Round(0)}
	m.mu.Lock()
	for _, w := range m.watched {
		if w.everHeard {
			clocks = append(clocks, w.clock.Add(time.Since(w.clockAt)))
		}
	}
	m.mu.Unlock()
	slices.SortFunc(clocks, time.Time.Compare)
	return clocks[(len(clocks)-1)/2], clocks[len(clocks)/2], len(clocks) == 1
}

// AwaitTimeOfDay does not go by this node's clock alone while it has peers, since a start is when a clock is likeliest to be wrong.
func (m *Member) AwaitTimeOfDay(ctx context.Context) (most, half time.Time, err error) {
	for began := time.Now(); ; {
		if most, half, alone := m.TimeOfDay(); !alone || len(m.currentGraph().peers(m.self.Node)) == 0 {
			return most, half, nil
		}
		if time.Since(began) > clockTimeout || !pause(ctx, clockPoll, nil) {
			return most, half, errs.New(errs.Unavailable, "this gateway has yet to hear the time of day from another node; nothing was applied")
		}
	}
}
