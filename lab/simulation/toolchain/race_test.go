//go:build !race

package toolchain

import (
	"fmt"
	"os/exec"
	"strings"
	"testing"
)

func TestTheRaceClockSlowsDownOnlyWhileItsProcessComputesAndHidesNoRace(t *testing.T) {
	overlay, err := RaceOverlay(t.Context(), t.TempDir())
	if err != nil {
		t.Fatal(err)
	}
	output, _ := exec.CommandContext(t.Context(), "go", "run", "-race", "-overlay", overlay, "./testdata/clock").CombinedOutput()
	var busy, asleep struct{ elapsedMs, wallMs, machineMs int }
	_, err = fmt.Sscan(string(output), &busy.elapsedMs, &busy.wallMs, &busy.machineMs, &asleep.elapsedMs, &asleep.wallMs, &asleep.machineMs)
	if err != nil || !strings.Contains(string(output), "DATA RACE") {
		t.Fatalf("%v, or no race was found:\n%s", err, output)
	}
	if busy.elapsedMs == 0 || max(busy.elapsedMs, busy.wallMs) > busy.machineMs/8 {
		t.Errorf("while it computes: %+v", busy)
	}
	if min(asleep.elapsedMs, asleep.wallMs, asleep.machineMs) < 999 || asleep.machineMs > 8*asleep.elapsedMs {
		t.Errorf("while it sleeps: %+v", asleep)
	}
}
