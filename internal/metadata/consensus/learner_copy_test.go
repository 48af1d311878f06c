package consensus

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/tidewater-imaging/varve/proto/consensuspb"
)

func TestRowsThatGoWrongWhileALearnerWaitsCountAsACopy(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newCluster(t, 4, Config{CompareEvery: 1000 * time.Hour})
		c.found(1, 1, 2, 3)
		c.commit(1, 5, 0)
		c.verify(1, 1, 2, 3)
		must(t, c.host(4).Join(1, id(4)))
		for range maxSnapshots {
			c.host(4).receiving <- struct{}{}
		}
		c.change((*Host).AddLearner, 1, id(4))
		c.eventually("the rows are confirmed", func() bool { return c.host(c.leader(1)).Soundness().Agreements > 0 })
		c.tamper(c.leader(1), 1)
		for range maxSnapshots {
			<-c.host(4).receiving
		}
		c.eventually("the learner is filled", func() bool { return c.status(4, 1).Applied != 0 })
		rows := c.host(4).db.View(1)
		defer rows.Close()
		if rows.Get([]byte("tampered"), &consensuspb.Entry{}) && c.host(4).replica(1).origin() == uint64(id(4)) {
			t.Fatal("the learner has the wrong rows, and counts as a witness of its own")
		}
	})
}

func TestALearnerIsConfirmedWithoutWaitingForThePeriod(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newCluster(t, 4, Config{CompareEvery: 1000 * time.Hour})
		c.found(1, 1, 2, 3)
		c.commit(1, 5, 0)
		must(t, c.host(4).Join(1, id(4)))
		c.change((*Host).AddLearner, 1, id(4))
		c.verify(1, 1, 2, 3, 4)
		c.eventually("the copy is confirmed", func() bool { return c.host(4).replica(1).digests.origin.Load() == 0 })
	})
}
