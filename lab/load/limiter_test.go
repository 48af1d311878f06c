package load

import (
	"context"
	"errors"
	"testing"
	"testing/synctest"
	"time"
)

func TestEachOperationHasItsOwnTimeLimitWhateverBecameOfTheLast(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		run, stop := context.WithCancel(t.Context())
		var l limiter
		for _, c := range []struct{ limit, takes time.Duration }{{3, 2}, {5, 4}, {2, 9}, {4, 1}, {6, 9}} {
			start := time.Now()
			ctx := l.begin(run, c.limit*time.Second)
			select {
			case <-ctx.Done():
			case <-time.After(c.takes * time.Second):
			}
			deadline, _ := ctx.Deadline()
			if deadline.Sub(start) != c.limit*time.Second || time.Since(start) != min(c.limit, c.takes)*time.Second ||
				errors.Is(ctx.Err(), context.DeadlineExceeded) != (c.takes > c.limit) {
				t.Fatalf("%+v ended after %v with %v", c, time.Since(start), ctx.Err())
			}
			l.end()
		}
		ctx := l.begin(run, time.Second)
		if stop(); !errors.Is(ctx.Err(), context.Canceled) {
			t.Fatalf("the run's end gave %v", ctx.Err())
		}
		l.end()
	})
}

func TestWhatIsTiedToAnOperationEndsWithItsTimeLimitUnlessItWasUntied(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var l limiter
		stop := context.AfterFunc(l.begin(t.Context(), time.Second), func() { t.Error("it was called after all") })
		if l.end(); !stop() {
			t.Error("it could not be stopped")
		}
		began, ctx := time.Now(), l.begin(t.Context(), 2*time.Second)
		first, cancelFirst := context.WithCancel(ctx)
		defer cancelFirst()
		second, cancelSecond := context.WithCancel(ctx)
		defer cancelSecond()
		for _, child := range []context.Context{first, second} {
			if <-child.Done(); time.Since(began) != 2*time.Second || !errors.Is(context.Cause(child), context.DeadlineExceeded) {
				t.Errorf("it ended after %v with %v", time.Since(began), context.Cause(child))
			}
		}
	})
}
