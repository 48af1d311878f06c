package beat

import (
	"testing"
	"time"
)

const ms = time.Millisecond

func TestABeatFollowsTheRateAndTheQueueAndNeedsCompany(t *testing.T) {
	for name, c := range map[string]struct {
		perSecond, underWay int
		queue, want         time.Duration
	}{
		"many jobs that are far away":     {900, 500, 0, 0},
		"four jobs in a quick loop":       {8000, 4, 5 * ms, 0},
		"a fair rate":                     {2500, 70, 0, 4 * ms},
		"a high rate":                     {20000, 500, 0, 8 * ms},
		"a high rate of few jobs":         {20000, 32, 0, 2 * ms},
		"a short queue":                   {900, 500, 2 * ms, 4 * ms},
		"a long queue":                    {900, 500, 20 * ms, 16 * ms},
		"overload":                        {900, 500, time.Second, 32 * ms},
		"a few jobs beside that overload": {100, 12, time.Second, 4 * ms},
	} {
		if got := Length(8*ms, Load{PerSecond: c.perSecond, UnderWay: c.underWay, Queue: c.queue}); got != c.want {
			t.Errorf("%s: the beat is %v, want %v", name, got, c.want)
		}
	}
}

func TestAGatewayThatIsShortOfCoresHasABeatForAllButALoneJob(t *testing.T) {
	for load, want := range map[Load]time.Duration{
		{UnderWay: 1, Strain: 1}: 0, {UnderWay: 2, Strain: 1}: 2 * ms, {UnderWay: 50, Strain: 0.5}: 4 * ms, {UnderWay: 50, Strain: 1}: 8 * ms,
		{UnderWay: 500, Strain: 0.25}: 4 * ms, {UnderWay: 500, Strain: 0.75}: 16 * ms, {UnderWay: 500, Strain: 1}: 16 * ms,
	} {
		if got := Length(8*ms, load); got != want {
			t.Errorf("%+v: the beat is %v, want %v", load, got, want)
		}
	}
}

func TestDistanceAndOneSlowNamespaceAreNoQueue(t *testing.T) {
	var q Queue
	now := time.Now()
	after := func(length time.Duration, rounds ...time.Duration) time.Duration {
		for end := now.Add(length); now.Before(end); {
			now = now.Add(10 * ms)
			for _, took := range rounds {
				q.Note(now, took)
			}
		}
		return q.Delay(now)
	}
	for i, step := range []struct{ got, want time.Duration }{
		{after(time.Second, 60*ms), 0},
		{after(time.Second, 60*ms, 900*ms), 0},
		{after(time.Second, 70*ms, 90*ms), 10 * ms},
		{after(2*memory, 70*ms), 0}, // The leader has moved.
		{after(time.Second, 90*ms), 20 * ms},
		{after(time.Second), 0},
	} {
		if step.got != step.want {
			t.Errorf("step %d: the delay is %v, want %v", i, step.got, step.want)
		}
	}
}

func TestARateRisesWithinAPeriodAndFallsAfterIt(t *testing.T) {
	var r Rate
	now := time.Now()
	for range 300 {
		r.Note(now)
	}
	if at, next, later := r.PerSecond(now), r.PerSecond(now.Add(period)), r.PerSecond(now.Add(2*period)); at != 3000 || next != 3000 || later != 0 {
		t.Errorf("it is %d, then %d, then %d", at, next, later)
	}
}
