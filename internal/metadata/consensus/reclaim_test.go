package consensus

import (
	"strconv"
	"sync"
	"testing"
	"time"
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

// applyUnheard has a follower apply entries of its older segments while its loop is held up. When it is let go, the loop
// campaigns before it hears of them. The returned function lets it go, and wants the replica to live on.
func applyUnheard(c *cluster) (n int, campaign func()) {
	n = 1 + c.leader(1)%3
	h := c.host(n)
	r, held, release, campaigned := h.replica(1), make(chan struct{}), make(chan struct{}), make(chan struct{})
	r.applying.Lock()
	c.commit(1, 40, 4<<10, n)
	c.eventually("the follower has several segments, and entries to apply", func() bool {
		oldest, newest := h.log.Span()
		h.appliers.mu.Lock()
		defer h.appliers.mu.Unlock()
		return newest > oldest && (r.queued || r.taken)
	})
	letGo := sync.OnceFunc(func() { close(release) })
	c.t.Cleanup(letGo)
	h.inbox.post(func() {
		close(held)
		<-release
		r.do(func() { _ = r.raft.Campaign() }) // What it cannot read makes it panic.
		close(campaigned)
	})
	<-held
	r.applying.Unlock()
	c.eventually("the applier is ahead of Raft", func() bool { return r.applied.Load() > r.settled.Load() })
	return n, func() {
		letGo()
		<-campaigned
		must(c.t, r.stopped())
	}
}

func TestTrimmingLeavesTheEntriesThatRaftTakesForUnapplied(t *testing.T) {
	c := newCluster(t, 3, Config{})
	c.found(1, 1, 2, 3)
	c.verify(1, 1, 2, 3)
	n, campaign := applyUnheard(c)
	carried, err := c.host(n).reclaimDownTo(0, 0)
	must(t, err)
	if campaign(); carried.Needed == 0 {
		t.Fatal("no entry was carried forward")
	}
	c.commit(1, 5, 0)
	c.verify(1, 1, 2, 3)
}

func TestADamagedSegmentIsRetiredOnlyOnceRaftHasHeardWhatIsApplied(t *testing.T) {
	c := newCluster(t, 3, Config{})
	c.found(1, 1, 2, 3)
	c.verify(1, 1, 2, 3)
	n, campaign := applyUnheard(c)
	h, scrubbed := c.host(n), make(chan error, 1)
	_, damaged := h.log.Span()
	c.flip(n, c.newest(n, "/meta/log", ".log"))
	go func() { scrubbed <- h.scrubLog(func(int64) error { return nil }) }()
	select {
	case err := <-scrubbed:
		scrubbed <- err
	case <-time.After(time.Second): // One that does not wait for the loop has had time to do its harm.
	}
	campaign()
	must(t, <-scrubbed)
	if oldest, _ := h.log.Span(); oldest <= damaged {
		t.Fatal("the damaged segment is still there")
	}
	c.commit(1, 5, 0)
	c.verify(1, 1, 2, 3)
}
