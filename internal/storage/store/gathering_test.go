package store

import (
	"testing"
	"time"
)

func TestShardsGatherOnlyWhereOthersAreLikelyToShareASyncThatIsWorthIt(t *testing.T) {
	for name, c := range map[string]struct {
		sync                   time.Duration
		written, waiting, lone int
		want                   time.Duration
	}{
		"a lone job":              {time.Millisecond, 1, 0, 0, 0},
		"several gateways":        {time.Millisecond, 3, 0, companyBatches - 1, time.Millisecond},
		"which have gone":         {time.Millisecond, 3, 0, companyBatches, 0},
		"shards that have waited": {time.Millisecond, 3, 1, 0, 0},
		"a slow disk":             {time.Second, 3, 0, 0, longestPause},
		"in memory":               {time.Microsecond, 3, 0, 0, 0},
	} {
		g := gathering{typicalSync: c.sync}
		g.note(c.written, c.waiting)
		for range c.lone {
			g.note(1, 0)
		}
		if pause := g.pause(); pause != c.want {
			t.Errorf("%s: the pause is %v, want %v", name, pause, c.want)
		}
		g.typicalGap = (shortDiskShare + 1) * c.sync
		if pause := g.pause(); pause != 0 {
			t.Errorf("%s: on a disk that is mostly idle the pause is %v", name, pause)
		}
	}
}
