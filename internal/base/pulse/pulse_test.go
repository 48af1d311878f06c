package pulse

import (
	"testing"
	"testing/synctest"
	"time"
)

const ms = time.Millisecond

func TestARoundEndsOnAMultipleOfItsPeriodAndLastsAtLeastHalfOfIt(t *testing.T) {
	for elapsed, want := range map[time.Duration]time.Duration{0: 100 * ms, 301 * ms: 99 * ms, 349 * ms: 51 * ms, 350 * ms: 150 * ms, 399 * ms: 101 * ms} {
		if got := next(elapsed, 100*ms); got != want {
			t.Errorf("after %v the wait is %v, want %v", elapsed, got, want)
		}
	}
}

func TestTickersThatStartApartTickTogetherUntilTheyAreStopped(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		Begin()
		defer origin.Store(nil)
		time.Sleep(Next(500 * ms))
		began := time.Now()
		time.Sleep(30 * ms)
		quick := NewTicker(250 * ms)
		time.Sleep(70 * ms)
		slow := NewTicker(500 * ms)
		for round := 500 * ms; round <= 2000*ms; round += 500 * ms {
			<-quick.C
			if a, b := (<-quick.C).Sub(began), (<-slow.C).Sub(began); a != round || b != round {
				t.Fatalf("they tick after %v and %v, want %v", a, b, round)
			}
		}
		if quick.SetPeriod(500 * ms); !(<-quick.C).Equal(<-slow.C) {
			t.Error("with one period they tick apart")
		}
		quick.Stop()
		slow.Stop()
		if time.Sleep(time.Second); len(quick.C)+len(slow.C) > 0 {
			t.Error("one has ticked since it was stopped")
		}
	})
}
