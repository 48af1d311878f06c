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
