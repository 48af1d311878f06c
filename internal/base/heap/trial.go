package heap

import (
	"runtime"
	"sync/atomic"
	"time"
	_ "unsafe" // For the runtime's period.
)

//go:linkname forcePeriod runtime.forcegcperiod
var forcePeriod int64

// collectByTurns changes its way every 5 s of the wall clock. With bit 1 of the turn, the runtime is made to begin one of
// its periodic collections, in which no idle processor marks. With bit 2, it begins shortly before the gateways' beat.
func collectByTurns() {
	const beat = 16 * time.Millisecond
	turn := time.Now().Unix() / 5
	if turn&4 != 0 {
		time.Sleep(time.Until(time.Now().Truncate(beat).Add(2*beat - 3*time.Millisecond)))
	}
	if turn&2 == 0 {
		runtime.GC()
		return
	}
	usual := atomic.SwapInt64(&forcePeriod, int64(500*time.Millisecond))
	time.Sleep(30 * time.Millisecond)
	atomic.StoreInt64(&forcePeriod, usual)
	time.Sleep(600 * time.Millisecond)
}
