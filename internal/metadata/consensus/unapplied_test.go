package consensus

import "testing"

func TestAReplicaThatIsBehindVouchesOnlyIfNothingThatMattersIsLeftToApply(t *testing.T) {
	c := newCluster(t, 3, Config{})
	c.found(1, 1, 2, 3)
	c.verify(1, 1, 2, 3)
	behind, _ := others(c.leader(1))
	vouches := func() bool {
		return len(c.host(behind).Vouch(1, func(command []byte) bool { return len(command) >= 1000 })) == 3
	}
	holdsAll := func(count int, paddingBytes int) {
		c.commit(1, count, paddingBytes, behind)
		committed := c.status(c.leader(1, behind), 1).Applied
		c.eventually("its log has the commands", func() bool {
			last, _ := c.host(behind).log.Reader(1).LastIndex()
			return last >= committed
		})
	}
	c.eventually("it vouches", vouches)
	release := c.hangApplies(behind)
	defer release()
	if holdsAll(3, 0); !vouches() {
		t.Fatal("commands that do not matter keep it from vouching")
	}
	if holdsAll(1, 1000); vouches() {
		t.Fatal("it vouches, and has yet to apply a command that matters")
	}
	release()
	c.eventually("it vouches again", vouches)
}
