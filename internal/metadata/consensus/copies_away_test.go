package consensus

import "testing"

// Nobody has taken a side: the replica that is right has only crashed.
func TestWrongRowsAndTheirCopyStayInDoubtWhileTheRightReplicaIsAway(t *testing.T) {
	c, source, right := withCopiedVoter(t, true)
	c.restartComparing()
	c.eventually("the two are in doubt", func() bool { return c.status(source, 1).Disputed && c.status(3, 1).Disputed })
	c.crash(right, 0, nil)
	c.commit(1, 1, 0)
	since := max(c.status(source, 1).Applied, c.status(3, 1).Applied)
	c.eventually("they have compared without it", func() bool {
		c.commit(1, 1, 0)
		return c.host(source).replica(1).digests.compared.Load() > since
	})
	if !c.status(source, 1).Disputed {
		t.Fatal("the doubt has ended")
	}
}

// The right replica went before both had heard it. Else the one that had not could lead, and be copied.
func TestAReplicaInheritsTheDoubtOfItsCopy(t *testing.T) {
	c, source, right := withCopiedVoter(t, true)
	c.restartComparing()
	c.eventually("the two are in doubt", func() bool { return c.status(source, 1).Disputed && c.status(3, 1).Disputed })
	c.commit(1, 1, 0)
	c.crash(right, 0, nil)
	c.commit(1, 1, 0)
	since := max(c.status(source, 1).Applied, c.status(3, 1).Applied)
	r := c.host(source).replica(1)
	c.eventually("they have compared without it", func() bool { return r.digests.compared.Load() > since })
	r.applying.Lock()
	r.digests.disputed.Store(false)
	r.applying.Unlock()
	c.eventually("the source is in doubt again", func() bool {
		c.commit(1, 1, 0)
		return c.status(source, 1).InDoubt
	})
}
