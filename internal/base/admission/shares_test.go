package admission

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/tidewater-imaging/varve/internal/base/errs"
)

func TestGreedyFlowsLeaveRoomForANewcomerAndWaitOnlyForThemselves(t *testing.T) {
	simulate(t, func(t *testing.T) {
		s, ctx, greedy := NewShares("uploads", 1000), t.Context(), Flow{Key: "greedy"}
		held := 0
		for ; s.Take(ctx, greedy, 10, 0) == nil; held += 10 {
		}
		if held != 750 {
			t.Fatalf("one flow took %d of 1000", held)
		}
		waited := make(chan error, 2)
		for range 2 {
			go func() { waited <- s.Take(ctx, greedy, 10, time.Minute) }()
		}
		time.Sleep(2 * wantedFor)
		if err := s.Take(ctx, Flow{Key: "polite"}, 100, 0); err != nil || !s.Wanted() {
			t.Fatalf("the newcomer got %v, and Wanted is %v", err, s.Wanted())
		}
		s.Give(Flow{Key: "polite"}, 100)
		s.Give(greedy, 10)
		synctest.Wait()
		if first, second := <-waited, <-waited; first != nil || !errs.Is(second, errs.Overloaded) {
			t.Fatalf("with room for one, those that waited got %v and %v", first, second)
		}
		s.Give(greedy, 750)
		if time.Sleep(wantedFor); s.Wanted() || s.freeBytes != 1000 || len(s.heldBytes) > 0 {
			t.Fatalf("at the end it is %+v", s)
		}
	})
}
