package consensus

import (
	"strconv"
	"testing"
)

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

func TestRestartsWithALowerLimitTakeEntriesHoweverFullTheOldLogWas(t *testing.T) {
	for _, entries := range []int{7, 8, 9, 20, 60} {
		t.Run(strconv.Itoa(entries), func(t *testing.T) {
			c := newCluster(t, 3, Config{MaxLogBytes: 2 * segmentsPerLog * leastMaxLogBytes})
			c.found(1, 1, 2, 3)
			c.verify(1, 1, 2, 3)
			c.stop(3) // It will want all that follows.
			c.commit(1, entries, leastMaxLogBytes/4)
			c.crash(1, 0, nil)
			c.stop(2)
			c.config.MaxLogBytes = leastMaxLogBytes
			for n := 1; n <= 3; n++ {
				c.start(n)
			}
			c.commit(1, 5, 0)
			c.verify(1, 1, 2, 3)
		})
	}
}
