package host

import (
	"testing"
	"time"
)

func TestALeadersWordCountsOnlyOnceTheReplicaHasCaughtUpWithIt(t *testing.T) {
	opened := time.Now()
	w, asked := &word{sure: opened}, opened.Add(time.Minute)
	w.hear(asked, 7)
	if behind, level := w.sureAsOf(6), w.sureAsOf(7); !behind.Equal(opened) || !level.Equal(asked) {
		t.Fatalf("it is sure as of %v while it is behind, and then as of %v", behind, level)
	}
}
