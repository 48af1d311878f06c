package access

import (
	"context"
	"time"

	"github.com/tidewater-imaging/varve/internal/base/errs"
)

const maxLifeSeconds = 100 * 365 * 24 * 60 * 60

// Clocks tell the time of day by other nodes too, so that a gateway whose own clock is wrong neither takes a key that has expired,
// nor refuses one that has not.
type Clocks interface {
	TimeOfDay() (most, half time.Time, alone bool)
	AwaitTimeOfDay(ctx context.Context) (most, half time.Time, err error)
}

// TellTimeBy must come before the first request. Without it the guard goes by this node's clock.
func (g *Guard) TellTimeBy(clocks Clocks) { g.clocks = clocks }

func (g *Guard) now() time.Time {
	if g.clocks == nil {
		return time.Now()
	}
	most, _, _ := g.clocks.TimeOfDay()
	return most
}

// awaitNow is now for a node that may just have started, and heard no other.
func (g *Guard) awaitNow(ctx context.Context) (time.Time, error) {
	if g.clocks == nil {
		return time.Now(), nil
	}
	most, _, err := g.clocks.AwaitTimeOfDay(ctx)
	return most, err
}

// endOfLife returns the first second that lies at least so long ahead, or 0 for 0.
func (g *Guard) endOfLife(ctx context.Context, seconds uint64) (unix int64, _ error) {
	if seconds == 0 {
		return 0, nil
	}
	if seconds > maxLifeSeconds {
		return 0, errs.New(errs.Invalid, "that is over a hundred years")
	}
	now, err := g.awaitNow(ctx)
	return now.Unix() + int64(seconds) + 1, err
}
