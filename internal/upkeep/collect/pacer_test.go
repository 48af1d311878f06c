package collect

import (
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

// paced returns how many batches 16 namespaces with endless backlogs begin in a second, if each takes 20 ms.
func paced(t *testing.T, waitingBytes uint64, inLog time.Duration) (batches int64) {
	synctest.Test(t, func(t *testing.T) {
		p, until := newPacer(), time.Now().Add(time.Second)
		p.keepUp(waitingBytes, 10*time.Second)
		var begun atomic.Int64
		var rounds sync.WaitGroup
		for range 16 {
			rounds.Go(func() {
				for time.Now().Before(until) {
					end := p.begin(t.Context(), batchBytes)
					if time.Now().Before(until) {
						begun.Add(1)
					}
					time.Sleep(20 * time.Millisecond)
					end(inLog)
				}
			})
		}
		rounds.Wait()
		batches = begun.Load()
	})
	return batches
}

func TestRecodingKeepsToItsRateWhileEntriesAreSlowAndGetsAheadWhileTheyArePrompt(t *testing.T) {
	t.Parallel()
	for _, c := range []struct {
		waitingBatches uint64
		inLog          time.Duration
		least, most    int64
	}{
		{0, time.Second, 9, 11},
		{1000, time.Second, 105, 112},
		{0, 0, 40, 50},
		{1000, 0, 135, 152},
	} {
		if got := paced(t, c.waitingBatches*batchBytes, c.inLog); got < c.least || got > c.most {
			t.Errorf("%+v: %d batches began in a second", c, got)
		}
	}
}
