package upload

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/tidewater-imaging/varve/internal/base/block"
)

func TestWhatTheMapHasYetToShowIsCountedThroughALongFill(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const room, lagS = 1000, 8
		var r unreported
		alone := &block.Scheme{Data: 1}
		for second := range 90 {
			mapped, left := float64(room-10*max(second-lagS, 0)), float64(room-10*second)
			if free := r.takeFrom(mapped, alone); free != left {
				t.Fatalf("after %d s, %v bytes are left, and it counts on %v", second, left, free)
			}
			r.add(alone, 10)
			time.Sleep(time.Second)
		}
	})
}

func TestAClusterThatFreesWhatItWritesDoesNotSeemToFill(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const room = 1000
		var r unreported
		alone := &block.Scheme{Data: 1}
		for second := range 3600 {
			if free := r.takeFrom(room, alone); free < room-2*(reportsWithin.Seconds()+1) {
				t.Fatalf("after %d s it counts on only %v", second, free)
			}
			r.add(alone, 1)
			time.Sleep(time.Second)
		}
		time.Sleep(time.Hour)
		r.add(alone, 10*room)
		if free := r.takeFrom(room, alone); free != room {
			t.Errorf("after an hour of others' writes it counts on %v", free)
		}
		r.add(alone, 1)
		time.Sleep(reportsWithin + time.Second)
		if free := r.takeFrom(room, alone); free != room {
			t.Errorf("after a rest it counts on %v", free)
		}
	})
}
