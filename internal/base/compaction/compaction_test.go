package compaction

import (
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2"
)

type database struct{ allowed, waiting, started atomic.Int32 }

func (d *database) GetAllowedWithoutPermission() int { return int(d.allowed.Load()) }

func (d *database) GetWaitingCompaction() (bool, pebble.WaitingCompaction) {
	return d.waiting.Load() > 0, pebble.WaitingCompaction{}
}

func (d *database) Schedule(pebble.CompactionGrantHandle) bool {
	d.waiting.Add(-1)
	d.started.Add(1)
	return true
}

func TestACompactionThatIsRefusedStartsAsSoonAsThereIsRoomAndNeverAfterTheClose(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		db, s := &database{}, NewScheduler()
		wantStarted := func(want int32, when string) {
			if synctest.Wait(); db.started.Load() != want {
				t.Errorf("%s, %d have started, want %d", when, db.started.Load(), want)
			}
		}
		db.allowed.Store(1)
		s.Register(1, db)
		allowed, first := s.TrySchedule()
		if second, _ := s.TrySchedule(); !allowed || second {
			t.Errorf("the first is allowed: %v, and the second: %v", allowed, second)
		}
		db.waiting.Store(5)
		time.Sleep(3 * lookEvery)
		wantStarted(0, "beside the first")
		first.Done()
		wantStarted(1, "at its end")
		db.allowed.Store(3)
		time.Sleep(lookEvery)
		wantStarted(3, "under a higher limit")

		s.Unregister()
		first.Done()
		wantStarted(3, "after the close")
		if allowed, _ := s.TrySchedule(); allowed {
			t.Error("one is allowed after the close")
		}
	})
}
