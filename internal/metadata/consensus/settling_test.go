package consensus

import (
	"testing"
	"testing/synctest"
	"time"
)

// Whoever replaces replicas gives a learner up once Fed has long stood still.
func TestALargeLearnerNeedNotGainOnItsLeaderForTwiceAsLongAsItsCopyTook(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const copyTakes = 10 * electionTicks * testTick
		c := largeCluster(t, 4)
		isFedWithin := func(span time.Duration) bool {
			before := c.status(c.leader(1), 1).Fed
			for until := time.Now().Add(span); time.Now().Before(until); time.Sleep(2 * testTick) {
				c.commit(1, 1, 0)
			}
			return c.status(c.leader(1), 1).Fed > before
		}
		c.addHeldLearner()
		isFedWithin(copyTakes)
		for range maxArrivingPieces {
			<-c.host(4).arrivals.slots
		}
		c.eventually("it has the rows", func() bool { return c.status(4, 1).Applied > 0 })
		isFedWithin(copyTakes / 10)
		c.stop(4)
		isFedWithin(copyTakes)
		if !isFedWithin(copyTakes / 2) {
			t.Error("it is not waited for")
		}
		isFedWithin(2 * copyTakes)
		if isFedWithin(copyTakes / 2) {
			t.Error("it is waited for without end")
		}
	})
}
