package membership

import (
	"testing"
	"time"

	"github.com/tidewater-imaging/varve/proto/clusterpb"
)

func TestMaintenanceEndsInTimeThoughEveryMetaNodeRestartsOrAClockIsWrong(t *testing.T) {
	began := time.Now().Truncate(time.Second)
	for name, c := range map[string]struct {
		firstLook, gatewayAhead, ends time.Duration
		unwatched                     uint64
	}{
		"seen from its beginning":                         {ends: time.Hour},
		"asked of a gateway whose clock is behind":        {gatewayAhead: -5 * time.Hour, ends: time.Hour},
		"first seen after a restart":                      {firstLook: 40 * time.Minute, unwatched: 7, ends: time.Hour},
		"after a restart, and with a clock that is ahead": {firstLook: 40 * time.Minute, gatewayAhead: 100 * time.Hour, unwatched: 7, ends: 100 * time.Minute},
	} {
		nodes := []*clusterpb.Node{{Id: 1, MaintenanceEpoch: 7, Maintenance: &clusterpb.Maintenance{
			DurationMs: uint32(time.Hour.Milliseconds()), UntilUnix: uint32(began.Add(time.Hour + c.gatewayAhead).Unix()),
		}}}
		seen, _ := spells{}.observe(nodes, began.Add(c.firstLook), c.unwatched)
		_, early := seen.observe(nodes, began.Add(c.ends-time.Second), c.unwatched)
		_, due := seen.observe(nodes, began.Add(c.ends), c.unwatched)
		if len(early) != 0 || len(due) != 1 {
			t.Errorf("%s: %d are due a second early, and %d in time", name, len(early), len(due))
		}
	}
}
