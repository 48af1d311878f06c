package sweep

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"runtime"
	"strings"

	"github.com/tidewater-imaging/varve/lab/simulation/toolchain"
)

const progressEvery = 100

// Command builds the simulation and runs seeds, as its arguments say. It returns 1 if a seed failed, and 2 if none could be judged.
func Command(ctx context.Context, args []string, output io.Writer) (exitCode int) {
	var c Config
	flags := flag.NewFlagSet("varve-simulate", flag.ContinueOnError)
	flags.SetOutput(output)
	flags.Uint64Var(&c.First, "first", 1, "the first seed")
	flags.Uint64Var(&c.Seeds, "seeds", 1, "how many seeds; one that is run alone keeps its log, even if it passes")
	flags.IntVar(&c.AtOnce, "jobs", runtime.GOMAXPROCS(0), "how many seeds run at once")
	flags.IntVar(&c.Replays, "replays", 0, "run each seed so many times more, and fail it if its traces differ")
	flags.IntVar(&c.MaxFailures, "max-failures", 20, "start no more seeds once so many have failed")
	flags.StringVar(&c.Dir, "out", "bin/simulation", "the folder for logs and records")
	flags.BoolVar(&c.Profile, "profile", false, "write cpu.prof beside the log")
	overlay := flags.String("overlay", "", "a file as for `go build -overlay`, with changes to Varve's source")
	if err := flags.Parse(args); err != nil {
		return 2
	}
	c.Each = func(o Outcome, totals *Totals) { c.report(output, o, totals, *overlay) }
	totals, err := c.buildAndRun(ctx, *overlay)
	if totals != nil {
		totals.Print(output)
	}
	if err != nil {
		fmt.Fprintln(output, err)
		return 2
	}
	return min(len(totals.Failed), 1)
}

func (c Config) buildAndRun(ctx context.Context, overlay string) (*Totals, error) {
	if c.Seeds == 0 || c.AtOnce < 1 || c.MaxFailures < 1 {
		return nil, errors.New("-seeds, -jobs and -max-failures must be at least 1")
	}
	dir, err := os.MkdirTemp("", "varve-simulate")
	if err != nil {
		return nil, err
	}
	defer func() { _ = os.RemoveAll(dir) }()
	if c.Program, err = toolchain.Build(ctx, dir, overlay); err != nil {
		return nil, err
	}
	return Run(ctx, c)
}

func (c Config) report(output io.Writer, o Outcome, totals *Totals, overlay string) {
	if overlay != "" {
		overlay = " OVERLAY=" + overlay
	}
	switch {
	case o.Failure != "":
		fmt.Fprintf(output, "seed %d FAILED: %s\n\tlog:    %s\n\treplay: make simulate FIRST=%[1]d SEEDS=1%[4]s\n",
			o.Seed, firstLines(o), filepath.Join(o.Dir, logFile), overlay)
	case o.Dir != "":
		fmt.Fprintf(output, "seed %d passed, with trace %s\n\tlog: %s\n", o.Seed, o.Trace, filepath.Join(o.Dir, logFile))
	}
	if totals.Seeds%progressEvery == 0 {
		fmt.Fprintf(output, "%d of %d seeds, %d failed\n", totals.Seeds, c.Seeds, len(totals.Failed))
	}
}

// firstLines keeps a sweep readable. The log has the whole failure.
func firstLines(o Outcome) string {
	const most = 3
	lines := strings.SplitN(o.Failure, "\n", most+1)
	return strings.Join(lines[:min(most, len(lines))], "\n\t")
}
