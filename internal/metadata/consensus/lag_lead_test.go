package consensus

import "testing"

func TestOfTwoSickReplicasTheOneThatLagsLessStandsFirst(t *testing.T) {
	// standsAfter returns how long a replica with this lag leaves the election to others.
	standsAfter := func(lagTicks uint64) int {
		r := &replica{host: &Host{}}
		r.lag.committed(1, 0)
		for r.host.loop.ticks = lagTicks; !r.electionClockRuns(); r.host.loop.ticks++ {
			r.silentTicks++
		}
		return r.silentTicks
	}
	near, far, hung := standsAfter(2*sickTicks), standsAfter(10*sickTicks), standsAfter(1000*sickTicks)
	if far < near+2*electionTicks || hung > 4*deferTicks {
		t.Fatalf("they stand after %d, %d and %d ticks", near, far, hung)
	}
}

func TestALongApplyCountsAgainstAFollowerForOnlyAsLongAgain(t *testing.T) {
	c := newCluster(t, 3, Config{})
	c.found(1, 1, 2, 3)
	c.verify(1, 1, 2, 3)
	quick, _ := others(c.leader(1))
	h := c.host(quick)
	c.onLoop(quick, func() {
		r, now := h.replica(1), h.loop.ticks
		defer func(applies wait) { r.applies, h.loop.ticks = applies, now }(r.applies)
		// reportAfter is what it says of applying, so long after a long batch.
		const took = 2 * sickTicks
		reportAfter := func(ticks uint64) uint64 {
			r.applies, h.loop.ticks = wait{worst: took, worstAt: now}, now+ticks
			lag := r.lag
			r.tickLag()
			r.lag = lag
			return r.applies.recent(h.loop.ticks)
		}
		if soon, later := reportAfter(took/2), reportAfter(took+1); soon != took || later != 0 {
			t.Errorf("after a batch of %d ticks it reports %d, and as long again after it %d", took, soon, later)
		}
	})
}
