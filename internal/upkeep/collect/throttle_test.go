package collect

import (
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

// throttled returns how many batches of 20 ms sixteen movers begin in a second.
func throttled(t *testing.T, by *throttle, inLog time.Duration) int64 {
	var begun atomic.Int64
	var movers sync.WaitGroup
	until := time.Now().Add(time.Second)
	for range 16 {
		movers.Go(func() {
			for time.Now().Before(until) {
				end := by.begin(t.Context(), batchBytes)
				if time.Now().Before(until) {
					begun.Add(1)
				}
				time.Sleep(20 * time.Millisecond)
				end(inLog)
			}
		})
	}
	movers.Wait()
	return begun.Load()
}

func TestMovesThatNothingWaitsForGiveWayWhileEntriesAreSlowerThanTheyCanBe(t *testing.T) {
	t.Parallel()
	for _, idle := range []time.Duration{time.Millisecond, 15 * time.Millisecond} {
		synctest.Test(t, func(t *testing.T) {
			var by throttle
			before, busy, after := throttled(t, &by, idle), throttled(t, &by, 20*idle), throttled(t, &by, idle)
			if before < 600 || busy > 40 || after < 600 {
				t.Errorf("with entries of %v, %d batches began in a second, then %d, then %d", idle, before, busy, after)
			}
		})
	}
}

func TestSlowSwapsAreNoReasonToRestWhileThereAreNoCommits(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		const warm, cold = time.Millisecond, 20 * time.Millisecond
		var by throttle
		throttled(t, &by, warm)
		by.quiet.Store(true)
		quiet := throttled(t, &by, cold)
		by.quiet.Store(false)
		if busy := throttled(t, &by, cold); quiet < 150 || quiet > 250 || busy > 15 {
			t.Errorf("%d batches began in a second without commits, and then %d with them", quiet, busy)
		}
	})
}
