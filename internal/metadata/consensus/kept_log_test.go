package consensus

import (
	"strings"
	"sync/atomic"
	"testing"

	"github.com/tidewater-imaging/varve/internal/metadata/tables/disktest"
)

const keptTestLimit = leastMaxLogBytes

func always() bool { return true }

// missMuch stops a follower, and commits several times the log's limit without it.
func missMuch(t *testing.T, config Config) (c *cluster, away int) {
	config.MaxLogBytes, config.AtLevelThree = keptTestLimit, always
	c = newCluster(t, 3, config)
	c.found(1, 1, 2, 3)
	c.commit(1, 5, 0)
	c.verify(1, 1, 2, 3)
	away = 1 + c.leader(1)%3
	c.stop(away)
	c.commit(1, 1, 0, away)
	// A log this short would turn over between two heartbeats.
	c.eventually("both others know what is missed", func() bool {
		return c.host(1+away%3).replica(1).wanted.Load() != 0 && c.host(1+(away+1)%3).replica(1).wanted.Load() != 0
	})
	c.commit(1, 6*keptTestLimit/1024, 1024, away)
	return c, away
}

// comesBack reports whether the follower caught up from the log alone. Any snapshot begins with a file to import.
func (c *cluster) comesBack(away int) (byLog bool) {
	var imported atomic.Bool
	c.nodes[away].fs.SetHook(func(op disktest.Op, path string) error {
		if op == disktest.Create && strings.Contains(path, "import") {
			imported.Store(true)
		}
		return nil
	})
	c.start(away)
	c.commit(1, 5, 0)
	c.verify(1, 1, 2, 3)
	return !imported.Load()
}

func (c *cluster) awaitShortLogs(nodes ...int) {
	c.t.Helper()
	for _, n := range nodes {
		c.eventually("the log is within its limit again", func() bool {
			return c.host(n).LogBytes() <= keptTestLimit && c.host(n).KeptLogBytes() == 0
		})
	}
}

func TestAFollowerThatWasAwayGetsTheLogThatItMissedWhichThenGoes(t *testing.T) {
	c, away := missMuch(t, Config{KeptLogBytes: 64 * keptTestLimit})
	if !c.comesBack(away) {
		t.Error("it was sent a snapshot")
	}
	c.awaitShortLogs(1, 2, 3)
}

func TestTheLogThatAFollowerMissesOutlastsRestartsAndChangesOfLeader(t *testing.T) {
	c, away := missMuch(t, Config{KeptLogBytes: 64 * keptTestLimit})
	others := []int{1 + away%3, 1 + (away+1)%3}
	for _, n := range others {
		c.stop(n)
		c.start(n)
		c.commit(1, keptTestLimit/1024, 1024, away)
	}
	for _, n := range others {
		if bytes := c.host(n).LogBytes(); bytes < 8*keptTestLimit {
			t.Errorf("node %d has only %d bytes of log, and may be the one to lead", n, bytes)
		}
	}
	if !c.comesBack(away) {
		t.Error("it was sent a snapshot")
	}
	c.awaitShortLogs(1, 2, 3)
}

func TestTheKeptLogGivesWayAtItsBoundAndIsNotKeptAgainInVain(t *testing.T) {
	c, away := missMuch(t, Config{KeptLogBytes: 2 * keptTestLimit})
	c.awaitShortLogs(1+away%3, 1+(away+1)%3)
	if c.comesBack(away) {
		t.Error("it was sent no snapshot")
	}
}

func TestTheKeptLogGivesWayOnceTheDiskIsShortOfRoomThoughNothingIsWritten(t *testing.T) {
	var spareBytes atomic.Int64
	spareBytes.Store(1 << 40)
	c, away := missMuch(t, Config{KeptLogBytes: 64 * keptTestLimit, SpareBytes: spareBytes.Load})
	if bytes := c.host(c.leader(1, away)).KeptLogBytes(); bytes < 4*keptTestLimit {
		t.Fatalf("only %d bytes are kept", bytes)
	}
	spareBytes.Store(-1 << 30)
	c.awaitShortLogs(1+away%3, 1+(away+1)%3)
	c.comesBack(away)
}
