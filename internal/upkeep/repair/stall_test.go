package repair

import (
	"log/slog"
	"testing"
	"time"

	"github.com/tidewater-imaging/varve/internal/metadata/namespace/blocks"
)

// A count may be waited for for minutes, and no namespace of the node is repaired while the planner rests.
func TestAStalledCountIsNotPaidForWithALongerRest(t *testing.T) {
	p := newPlanner(Config{BytesPerSecond: usualBytesPerSecond, LeaseLife: time.Minute, Log: slog.New(slog.DiscardHandler)})
	defer p.leases.Close()
	began, stall := time.Now(), 10*time.Minute
	p.charge(began, blocks.RankOutage, stall)
	if rest := max(p.scanning.wait(began.Add(stall)), p.outages.wait(began.Add(stall))); rest > 0 {
		t.Fatalf("it rests for %v", rest)
	}
}
