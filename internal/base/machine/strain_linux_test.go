package machine

import (
	"math"
	"testing"
	"time"
)

func TestOnlyTheCoresThatAProcessMayUseCount(t *testing.T) {
	const stat = "cpu  9 9 9 9 9 9 9 9 0 0\ncpu0 100 0 0 0 0 0 0 0 0 0\ncpu1 1 2 3 40 50 6 7 8 1 0\nintr 5 5\n"
	if busy, total := coreTicks(stat, func(core int) bool { return core == 1 }); busy != 27 || total != 117 {
		t.Errorf("%d of %d ticks were busy", busy, total)
	}
}

func TestStrainFollowsTheMachineOrTheProcessWhicheverIsShorter(t *testing.T) {
	for name, c := range map[string]struct {
		ran  time.Duration
		busy int64
		want float64
	}{
		"both have room":      {time.Second, 50, 0},
		"a full machine":      {time.Second, 95, 1},
		"a nearly full one":   {time.Second, 75, 0.5},
		"all its four in use": {4 * time.Second, 20, 1},
	} {
		var s Strain
		var now coreTimes
		var got float64
		for range 20 {
			now = coreTimes{now.at.Add(time.Second), now.ran + c.ran, now.busyTicks + c.busy, now.totalTicks + 100}
			got = s.note(now, 4)
		}
		if math.Abs(got-c.want) > 0.01 {
			t.Errorf("%s: the strain is %.2f, want %.2f", name, got, c.want)
		}
	}
}
