package consensus

import "testing"

func TestARestartWithALimitBelowTheOldSegmentsSizeStillTakesEntries(t *testing.T) {
	c := newCluster(t, 3, Config{MaxLogBytes: 2 * segmentsPerLog * leastMaxLogBytes})
	c.found(1, 1, 2, 3)
	c.commit(1, 5, 0)
	for n := 1; n <= 3; n++ {
		c.stop(n)
	}
	c.config.MaxLogBytes = leastMaxLogBytes
	for n := 1; n <= 3; n++ {
		c.start(n)
	}
	c.commit(1, 5, 0)
	c.verify(1, 1, 2, 3)
}
