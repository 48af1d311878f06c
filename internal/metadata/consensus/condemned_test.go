package consensus

import (
	"testing"
	"time"
)

func TestAReplicaThatSaysItHasStoppedForGoodStaysSoAfterACrash(t *testing.T) {
	c := newCluster(t, 3, Config{})
	c.found(1, 1, 2, 3)
	c.verify(1, 1, 2, 3)
	c.nodes[3].fs.SetHook(slowSyncs("", 300*time.Millisecond))
	done := make(chan struct{})
	go func() { defer close(done); c.condemn(3) }()
	c.awaitStopped(3, 1, "for good: the test says so")
	c.crash(3, 0, nil)
	<-done
	c.start(3)
	if c.status(3, 1).Stopped == nil {
		t.Fatal("it runs again")
	}
}
