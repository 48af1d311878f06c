package toolchain

import (
	"context"
	_ "embed"
)

//go:embed race_clock.go.txt
var raceClock string

func raceEdits() []edit {
	return []edit{
		{"runtime/time_nofake.go", "\treturn nanotime1()\n", "\treturn raceClockNow()\n"},
		{"runtime/time.go", "\treturn time_now()\n", "\treturn raceClockWall()\n"},
		{"runtime/proc.go", "\tsched.npidle.Add(1)\n", "§\traceClockRepace()\n"},
		{"runtime/proc.go", "\t\tsched.npidle.Add(-1)\n", "§\t\traceClockRepace()\n"},
		// Goroutines are preempted as often as ever.
		{"runtime/proc.go", "if retake(now) != 0 {", "if retake(nanotime1()) != 0 {"},

		// The timers of a synctest bubble share one context of the detector, which can abort if two threads fire them at once.
		// So they use their processor's, as other timers do.
		{"runtime/time.go", "tsLocal = &bubble.timers\n", "tsLocal = &gp.m.p.ptr().timers\n"},
		{"runtime/time.go", "gp.racectx = bubble.timers.raceCtx\n", "gp.racectx = gp.m.p.ptr().timers.raceCtx\n"},
	}
}

// RaceOverlay writes into dir a file for `go test -race -overlay`, and returns its path.
//
// The detector makes code about ten times slower, but leaves its timeouts as they are. So a request that takes one second
// times out, in a test that has nothing to do with time. With this overlay, the process's clock slows down while any of its
// goroutines runs or waits for a core, and keeps the machine's pace while all of them wait for something else. Nodes and
// tests then see a machine that is as quick as one without the detector, and whatever hangs still meets its timeout.
func RaceOverlay(ctx context.Context, dir string) (string, error) {
	return runtimeOverlay(ctx, dir, raceEdits(), raceClock, "")
}
