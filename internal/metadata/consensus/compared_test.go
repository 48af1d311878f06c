package consensus

import (
	"context"
	"testing"
)

// Else a learner, which is filled only after a later one, would wait for a minute.
func TestAnEarlierComparisonThatEndsLateDoesNotUndoALaterOne(t *testing.T) {
	c := newCluster(t, 1, Config{CompareEvery: 1000 * testCompareEvery})
	c.found(1, 1)
	r := c.host(1).replica(1)
	compare := func() digest {
		c.commit(1, 1, 0)
		c.eventually("the rows are compared", func() bool { return r.compareAfter(t.Context(), c.status(1, 1).Applied) == nil })
		made, _ := r.digests.latest()
		return made
	}
	earlier, later := compare(), compare()
	superseded, cancel := context.WithCancel(t.Context())
	cancel()
	r.compare(superseded, earlier)
	if compared := r.digests.compared.Load(); compared <= earlier.index {
		t.Fatalf("it has compared at entry %d, and now says %d", later.index, compared)
	}
}
