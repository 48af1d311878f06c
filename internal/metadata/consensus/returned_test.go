package consensus

import (
	"encoding/binary"
	"testing"
)

func TestAReplicaThatHasRecoveredOwnsToWhatItMissedUntilItHasAppliedThat(t *testing.T) {
	c := newCluster(t, 3, Config{Recovering: true})
	c.found(1, 1, 2, 3)
	c.verify(1, 1, 2, 3)
	away, _ := others(c.leader(1))
	c.stop(away)
	c.commit(1, 1, 0, away)
	last := c.last.Load()
	anything := func([]byte) bool { return true }
	later := func(command []byte) bool { return binary.BigEndian.Uint64(command) > last }

	c.mesh.Cut(uint32(away))
	c.start(away)
	release := c.hangApplies(away)
	defer release()
	c.mesh.Heal(uint32(away))
	c.eventually("it serves its rows", func() bool { return c.host(away).replica(1).barredError() == nil })
	if !c.host(away).MayLack(1, anything) {
		t.Fatal("it claims to lack nothing")
	}
	c.eventually("its log shows that it lacks nothing else", func() bool { return !c.host(away).MayLack(1, later) })
	if !c.host(away).MayLack(1, anything) {
		t.Fatal("it takes a command in its log for applied")
	}
	release()
	c.eventually("it lacks nothing", func() bool { return !c.host(away).MayLack(1, anything) })
}
