package heap

import (
	"context"
	"runtime"
	"sync"
	"testing"
	"time"
)

const mib, spareBytes = 1 << 20, 256 << 20

func TestGarbageMayTakeLittleBesideRowsAndNeverReachesTheGoal(t *testing.T) {
	for _, c := range []struct{ live, scanned, goal, want int64 }{
		{120, 10, 360, 120}, {1000, 40, 2000, 256}, {5000, 100, 10000, 1000}, {1000, 200, 2000, 600}, {1000, 40, 1090, 60},
	} {
		if got := (sizes{c.live * mib, c.live * mib, c.scanned * mib, c.goal * mib, 0}).roomBytes(spareBytes) / mib; got != c.want {
			t.Errorf("%+v: there is room for %d MiB", c, got)
		}
	}
}

func TestBallastMakesNoRoomBesideWhatLivesAndASmallHeapsGoalIsNear(t *testing.T) {
	const ballast = 80
	for _, c := range []struct{ live, room, toGoal int64 }{{0, 80, 120}, {80, 80, 120}, {160, 160, 240}, {256, 256, 672}} {
		live := (c.live + ballast) * mib
		s := sizes{used: live, live: live, ballast: ballast * mib}
		s.goal = live + live*int64(s.percent())/100
		if room, toGoal := s.roomBytes(spareBytes)/mib, (s.goal-live)/mib; room != c.room || toGoal != c.toGoal {
			t.Errorf("%+v: there is room for %d MiB, and the goal is %d away", c, room, toGoal)
		}
	}
}

func TestGarbageIsCollectedBeforeTheRuntimeWould(t *testing.T) {
	rows := make([]byte, 1000*mib)
	runtime.GC()
	ctx, cancel := context.WithCancel(t.Context())
	var collecting sync.WaitGroup
	collecting.Go(func() { Collect(ctx, spareBytes, 0) })
	defer collecting.Wait()
	defer cancel()
	for readSizes(0).goal < 2500*mib { // It has not begun yet.
		time.Sleep(time.Millisecond)
	}
	before := readSizes(0)
	for range spareBytes/mib + 10 { // One large piece could be taken for alive, by a collection that began while it was made.
		runtime.KeepAlive(make([]*byte, mib/8))
	}
	for deadline := time.Now().Add(time.Minute); readSizes(0).used > before.used+spareBytes/2; time.Sleep(leastPause) {
		if time.Now().After(deadline) {
			t.Fatal("the garbage is still there")
		}
	}
	runtime.KeepAlive(rows)
}
