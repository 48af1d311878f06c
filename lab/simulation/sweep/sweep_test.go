// The race detector would see only this process, and not the seeds'.

//go:build !race

package sweep_test

import (
	"encoding/json"
	"os"
	"path/filepath"
	"runtime"
	"strings"
	"testing"

	"github.com/tidewater-imaging/varve/lab/simulation"
	"github.com/tidewater-imaging/varve/lab/simulation/sweep"
	"github.com/tidewater-imaging/varve/lab/simulation/toolchain"
)

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// build replaces the file at a path from here with a text, unless the path is empty.
func build(t *testing.T, path, text string) string {
	t.Helper()
	dir, overlay := t.TempDir(), ""
	if path != "" {
		path, err := filepath.Abs(path)
		must(t, err)
		description, err := json.Marshal(map[string]map[string]string{"Replace": {path: filepath.Join(dir, "changed.go")}})
		must(t, err)
		overlay = filepath.Join(dir, "extra.json")
		must(t, os.WriteFile(overlay, description, 0o600))
		must(t, os.WriteFile(filepath.Join(dir, "changed.go"), []byte(text), 0o600))
	}
	program, err := toolchain.Build(t.Context(), dir, overlay)
	must(t, err)
	return program
}

func read(t *testing.T, path string) string {
	t.Helper()
	text, err := os.ReadFile(path)
	must(t, err)
	return string(text)
}

func run(t *testing.T, program string, seeds uint64, replays int) map[uint64]sweep.Outcome {
	t.Helper()
	outcomes := map[uint64]sweep.Outcome{}
	_, err := sweep.Run(t.Context(), sweep.Config{
		Program: program, Dir: t.TempDir(), First: 1, Seeds: seeds, AtOnce: min(runtime.GOMAXPROCS(0), 8), Replays: replays, MaxFailures: int(seeds),
		Each: func(o sweep.Outcome, _ *sweep.Totals) { outcomes[o.Seed] = o },
	})
	must(t, err)
	if len(outcomes) != int(seeds) {
		t.Fatalf("%d of %d seeds were run", len(outcomes), seeds)
	}
	return outcomes
}

func TestSeedsKeepEveryPromiseAndReplay(t *testing.T) {
	first, traces := run(t, build(t, "", ""), 16, 0), map[string]bool{}
	var trims, snapshots int
	for seed, o := range first {
		trims, snapshots = trims+o.Counts[simulation.LogTrims], snapshots+o.Counts[simulation.LongSnapshots]
		if o.Failure != "" {
			t.Errorf("`make simulate FIRST=%d SEEDS=1` fails: %s", seed, o.Failure)
		} else if traces[o.Trace] {
			t.Errorf("seed %d has another's trace", seed)
		}
		traces[o.Trace] = true
	}
	if trims == 0 || snapshots == 0 {
		t.Errorf("the seeds are too light: %d trims of a log, and %d snapshots of several chunks", trims, snapshots)
	}
	// A replay must not depend on where memory lies, or on when garbage is collected. So this program collects it more often.
	const path, usual = "../simulation.go", "garbageBytes = 256 << 20"
	source := read(t, path)
	if !strings.Contains(source, usual) {
		t.Fatalf("%s no longer says %q", path, usual)
	}
	for seed, o := range run(t, build(t, path, strings.Replace(source, usual, "garbageBytes = 100 << 20", 1)), 8, 0) {
		if o.Trace != first[seed].Trace {
			t.Errorf("seed %d had the trace %s, and then %s", seed, first[seed].Trace, o.Trace)
		}
	}
}

// No seed has a schedule, so each is under its floor when that ends, and has met no wait but the one that seeds 2 and 3 are told of.
// One added round lifts the floor, except for seed 3. So the outcomes do not depend on what a seed draws or achieves.
func TestARunThatDidTooLittleGoesOnForABoundedTimeAndMayStillBeInconclusive(t *testing.T) {
	const path, usual = "../../faults/run.go", "	plan, err := newPlan("
	const starved = `
	config.For, config.MustRepair = 0, false
	config.Floors = func(*check.Record) check.Floors {
		if n.result.Extensions > 0 && config.Seed != 3 {
			return check.Floors{}
		}
		return check.Floors{"versions": 1e6}
	}
	if config.Seed != 1 {
		n.noteWaited(root)
	}
`
	source := read(t, path)
	if !strings.Contains(source, usual) {
		t.Fatalf("%s no longer says %q", path, usual)
	}
	outcomes := run(t, build(t, path, strings.Replace(source, usual, starved+usual, 1)), 3, 0)
	const added = "rounds added since too little had succeeded"
	starves := func(o sweep.Outcome) bool {
		return o.Inconclusive && strings.Contains(o.Failure, "but 1000000 are needed")
	}
	if o := outcomes[1]; !starves(o) || o.Counts[added] != 0 {
		t.Errorf("a run under its floor with no wait added %d rounds, and ended with %q", o.Counts[added], o.Failure)
	}
	if o := outcomes[2]; o.Failure != "" || o.Counts[added] != 1 {
		t.Errorf("a run that had waited and could reach its floor added %d rounds, and ended with %q", o.Counts[added], o.Failure)
	}
	if o := outcomes[3]; !starves(o) || o.Counts[added] != 3 || o.Counts["healings"] != 3 {
		t.Errorf("a run that had waited and could not reach its floor added %d rounds, and ended with %q", o.Counts[added], o.Failure)
	}
}

func TestProcessesStandStillAndHangsCrashesAndStraysAreFailures(t *testing.T) {
	outcomes := run(t, build(t, "../varve-simulate/seed.go", read(t, "testdata/kernel.go")), 5, 1)
	// Ticks and timers so far, after 10 s each of running, a pause, running, and death. A tick waits in its channel during the pause.
	if got, want := outcomes[1], "1h0m0s [10 0 10 0 22 1 22 1]"; got.Trace != want || got.Failure != "" {
		t.Errorf("the process showed %q and %q, want %q", got.Trace, got.Failure, want)
	}
	for seed, want := range map[uint64]string{2: "every goroutine waits", 3: "no time passes", 4: "panic: a node's bug", 5: "does not replay"} {
		o := outcomes[seed]
		if _, err := os.Stat(filepath.Join(o.Dir, "log")); err != nil || !strings.Contains(o.Failure, want) {
			t.Errorf("seed %d failed with %q, want %q and its log: %v", seed, o.Failure, want, err)
		}
	}
}

func TestASeedSeesTheSameNumberOfCoresOnEveryMachine(t *testing.T) {
	const text = `package main

import ("fmt"; "runtime")

func main() { fmt.Printf("{\"Trace\": \"%d\"}", runtime.NumCPU()) }
`
	if got := run(t, build(t, "../varve-simulate/seed.go", text), 1, 0)[1]; got.Trace != "32" {
		t.Errorf("the seed saw %q cores, and ended with %q", got.Trace, got.Failure)
	}
}
