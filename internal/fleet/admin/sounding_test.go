package admin

import (
	"context"
	"sync/atomic"
	"testing"
	"time"
)

func TestASoundingOutlastsARequestAndItsAnswerIsGivenOnce(t *testing.T) {
	all, finish := &soundings{patience: time.Millisecond}, make(chan struct{})
	var begun atomic.Int32
	sound := func(ctx context.Context) reasons {
		if begun.Add(1) > 1 {
			return reasons{"later"}
		}
		if <-finish; ctx.Err() != nil {
			return reasons{"cut short"}
		}
		return nil
	}
	want := func(ctx context.Context, answer string) {
		t.Helper()
		if got := all.await(ctx, "a", sound).String(); got != answer {
			t.Fatalf("got %q, want %q", got, answer)
		}
	}
	ended, cancel := context.WithCancel(t.Context())
	cancel()
	want(ended, stillSounding)
	want(t.Context(), stillSounding)
	close(finish)
	all.patience = time.Minute
	want(t.Context(), "")
	want(t.Context(), "later")
}

func TestAnAnswerThatNobodyCameForIsNotGivenMuchLater(t *testing.T) {
	all, old := &soundings{patience: time.Minute}, &sounding{done: make(chan struct{}), goodUntil: time.Now().Add(-time.Second)}
	close(old.done)
	all.left.Store("a", &leftSounding{old})
	if why := all.await(t.Context(), "a", func(context.Context) reasons { return reasons{"lost since"} }); len(why) == 0 {
		t.Fatal("the old answer was given")
	}
}
