package consensus

import (
	"testing"

	"github.com/tidewater-imaging/varve/proto/consensuspb"
)

// withCopiedVoter returns a cluster that does not compare yet, in which node 3 has taken a snapshot of the source's rows.
func withCopiedVoter(t *testing.T, wrong bool) (c *cluster, source, other int) {
	c = newCluster(t, 3, Config{MaxLogBytes: 1 << 20})
	c.found(1, 1, 2, 3)
	c.leaveBehind()
	// Either may lead when the snapshot is sent, so each has a row that tells.
	c.tamper(1, 1)
	c.tamper(2, 1)
	c.start(3)
	c.verify(1, 1, 2, 3)
	rows, told := c.host(3).db.View(1), &consensuspb.Entry{}
	if rows.Get([]byte("tampered"), told); told.Term == 0 {
		t.Error("node 3 took no snapshot")
	}
	rows.Close()
	source, other = int(told.Term), 3-int(told.Term)
	for n := 1; n <= 3; n++ {
		if n == other || !wrong {
			batch := c.host(n).db.Batch(1)
			batch.Delete([]byte("tampered"))
			must(t, batch.Commit())
			batch.Close()
			must(t, c.host(n).db.Flush(t.Context()))
		}
	}
	return c, source, other
}

func (c *cluster) restartComparing() {
	for n := 1; n <= 3; n++ {
		c.stop(n)
	}
	c.config.CompareEvery = testCompareEvery
	for n := 1; n <= 3; n++ {
		c.start(n)
	}
}

func TestWrongRowsAndTheirCopyDoNotOutvoteTheRightReplica(t *testing.T) {
	c, source, right := withCopiedVoter(t, true)
	c.restartComparing()
	c.eventually("all have judged the difference several times", func() bool {
		return c.status(right, 1).Stopped != nil || mismatches(c.host(right)) > 3 && c.status(source, 1).Disputed && c.status(3, 1).Disputed
	})
	if s := c.status(right, 1); s.Stopped != nil || !s.Disputed {
		t.Fatalf("the right replica: %+v", s)
	}
	// That is how an operator takes the side of the two.
	c.stop(right)
	c.change((*Host).Remove, 1, id(right))
	c.eventually("the doubt ends", func() bool { return !c.status(source, 1).Disputed && !c.status(3, 1).Disputed })
}

func TestACopyHasAVoteOfItsOwnOnceAnotherReplicaHasAgreedWithIt(t *testing.T) {
	c, _, other := withCopiedVoter(t, false)
	c.restartComparing()
	c.eventually("the copy is confirmed", func() bool { return c.host(3).replica(1).digests.origin.Load() == 0 })
	c.tamper(other, 1)
	c.commit(1, 1, 0)
	c.awaitStopped(other, 1, "differ from those of a majority")
}
