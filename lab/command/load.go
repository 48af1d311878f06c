package command

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math"
	"os"
	"runtime"
	"runtime/debug"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/tidewater-imaging/varve/internal/base/hugepages"
	"github.com/tidewater-imaging/varve/internal/base/textfile"
	"github.com/tidewater-imaging/varve/lab/load"
	"github.com/tidewater-imaging/varve/lab/report"
	"github.com/tidewater-imaging/varve/lab/workload"
)

const (
	// gcPercent trades memory for fewer pauses, which would be charged to the store.
	gcPercent = 300
	// Each collection holds up every job for 20 to 40 ms, however little it frees, so ballast makes them rarer (journal 90).
	// It is never touched, but three times as much garbage gathers. With more of it, some held the jobs up for seconds.
	ballastBytesPerCore, maxBallastBytes = 8 << 20, 256 << 20
	// Thousands of jobs are spread over far more small pages than the processor can remember (journal 119).
	hugeHeapBytes = 4 << 30
	// leastProcessors are three times what 10,000 small commits a second need.
	leastProcessors = 8
)

// tuneRuntime keeps the generator out of the way of servers on the same machine. Go's collector takes every processor that
// is idle, so it gets only a third of a large machine (journal 66), unless a closed loop asks for all that can be done.
func tuneRuntime(groups []workload.Group) (ballast []byte) {
	if os.Getenv("GOGC") == "" {
		debug.SetGCPercent(gcPercent)
		ballast = make([]byte, min(runtime.NumCPU()*ballastBytesPerCore, maxBallastBytes))
	}
	hugepages.Prefer(hugeHeapBytes)
	go hugepages.Gather()
	closedLoop := slices.ContainsFunc(groups, func(g workload.Group) bool { return g.Rate == 0 })
	if os.Getenv("GOMAXPROCS") == "" && !closedLoop {
		runtime.GOMAXPROCS(min(runtime.GOMAXPROCS(0), max(leastProcessors, runtime.NumCPU()/3)))
	}
	return ballast
}

type loadFlags struct {
	config         load.Config
	where          whereFlags
	duration, part string
	namespaces     int
	watchRepair    bool
}

func (a *app) loadCommand() *cobra.Command {
	var f loadFlags
	command := &cobra.Command{
		Use:   "load FILE",
		Short: "Run a workload, check every answer, and report",
		Long: "Run a workload, check every answer, and report. lab/load/README.md describes the file and the report.\n\n" +
			"The exit status is 0 whether or not the run holds, 1 if an answer was wrong, 2 for bad usage, and 5 if the run could not be made.",
		Args: cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, args []string) error {
			if err := f.complete(args[0]); err != nil {
				return err
			}
			defer runtime.KeepAlive(tuneRuntime(f.config.Workload.Groups))
			f.config.Log = slog.New(slog.NewTextHandler(a.stderr, nil))
			if f.config.Part == 0 {
				f.config.OnTrial = func(all *report.Report) { fmt.Fprintln(a.stderr, all.Text()) }
			}
			result, err := f.run(command.Context())
			if err != nil {
				return err
			}
			return a.print(result)
		},
	}
	flags, c := command.Flags(), &f.config
	flags.Float64Var(&c.Load, "load", 1, "multiply rates and jobs by `F`; with --find-max, where the search starts")
	flags.Float64Var(&c.Data, "data", 1, "multiply the preload and each path.count by `F`")
	flags.IntVar(&f.namespaces, "namespaces", 0, "use `N` namespaces instead of the workload's; a fixed pick beyond them takes the last")
	flags.Float64SliceVar(&c.Ladder, "ladder", nil, "run at each of the `LOADS` in turn until one does not hold, and report the last that did")
	flags.StringVar(&c.Keep, "keep", "", "keep the preload under `NAME`; if there is one of that name, use it and make none")
	flags.StringVar(&f.duration, "duration", "", "run for `D`, such as 90s or 90, instead of the workload's duration_s")
	flags.BoolVar(&c.FindMax, "find-max", false, "find the highest load at which a run of the full duration holds, and report that run")
	flags.DurationVar(&c.Rest, "rest", 0, "pause this long after the preload, so that re-coding it does not fall into the timed part")
	flags.BoolVar(&f.watchRepair, "watch-repair", false, "follow the cluster's status, and report how repair went if a node is lost in the timed part")
	flags.StringVar(&f.part, "part", "", "be generator `I/N`; number them from 1 to N, or from 0 to N-1")
	flags.StringVar(&c.Meeting, "run", "", "`NAME` shared by the parts of one run; needed only if equal runs start at the same time")
	flags.DurationVar(&c.MeetTimeout, "meet-timeout", load.DefaultMeetTimeout, "how long a part waits for the others at each step")
	flags.StringVar(&f.where.target, "target", "varve", "the store: varve, etcd or s3")
	flags.StringSliceVar(&f.where.endpoints, "endpoint", nil, "`URL` of a server, instead of a config; may be repeated")
	flags.StringVar(&f.where.configFile, "config", "", "`FILE` that lists the cluster's endpoints (default: $VARVE_CONFIG, or a default place)")
	flags.StringSliceVar(&c.MetricsURLs, "metrics", nil, "`URL` of a server's Prometheus page, instead of those that the store names; may be repeated")
	flags.DurationVar(&c.Timeout, "timeout", load.DefaultTimeout, "give up an operation after this long, plus a second for every 2 MiB")
	flags.DurationVar(&c.RetryFor, "retry-for", load.DefaultRetryFor, "how long to retry a step of the preload or the read-back")
	flags.IntVar(&c.SetUpJobs, "set-up-jobs", load.DefaultSetUpJobs, "how many jobs preload and read back")
	flags.IntVar(&c.ReadBackFiles, "read-back", load.DefaultReadBackFiles, "read back a sample of at most `N` paths")
	flags.DurationVar(&c.ReadBackTime, "read-back-for", load.DefaultReadBackTime, "end the read-back after this long")
	return command
}

func (f *loadFlags) run(ctx context.Context) (result *report.Report, err error) {
	finish := func() []report.Health { return nil }
	if f.watchRepair && f.config.Part == 0 {
		finish, err = f.where.watchHealth(ctx)
		if err != nil {
			return nil, err
		}
	}
	result, err = load.Run(ctx, f.config)
	samples := finish()
	if err != nil {
		return nil, exitError{err, exitFailed}
	}
	result.AddRepair(samples)
	return result, nil
}

// complete turns the flags and the workload's file into a whole Config.
func (f *loadFlags) complete(file string) error {
	c := &f.config
	unusable := func(factor float64) bool { return !(factor > 0) || math.IsInf(factor, 0) }
	if unusable(c.Load) || unusable(c.Data) || slices.ContainsFunc(c.Ladder, unusable) || f.namespaces < 0 || min(c.SetUpJobs, c.ReadBackFiles) < 1 ||
		min(c.MeetTimeout, c.Timeout, c.RetryFor, c.ReadBackTime) <= 0 {
		return errors.New("every factor, count and time must be above 0")
	}
	if c.FindMax && len(c.Ladder) > 0 {
		return errors.New("give either --find-max or --ladder")
	}
	data, err := textfile.Read(file)
	if err != nil {
		return err
	}
	c.Workload, err = workload.Parse(data)
	if err != nil {
		return fmt.Errorf("%s: %w", file, err)
	}
	c.Workload.Namespaces = cmp.Or(f.namespaces, c.Workload.Namespaces)
	c.Duration, err = parseDuration(f.duration)
	if err != nil {
		return err
	}
	c.Part, c.Parts, err = parsePart(f.part)
	if err != nil {
		return err
	}
	c.Target, err = f.where.open(c.Workload)
	return err
}

func parseDuration(text string) (time.Duration, error) {
	if text == "" {
		return 0, nil
	}
	d, err := time.ParseDuration(text)
	if err != nil {
		d, err = time.ParseDuration(text + "s")
	}
	if err != nil || d <= 0 || d > workload.MaxDuration {
		return 0, fmt.Errorf("--duration %s is not a time above 0 and up to %v, such as 90s", text, workload.MaxDuration)
	}
	return d, nil
}

// parsePart takes part N for part 0, so that both ways of counting work.
func parsePart(text string) (part, parts int, err error) {
	if text == "" {
		return 0, 1, nil
	}
	partText, partsText, _ := strings.Cut(text, "/")
	part, partErr := strconv.Atoi(partText)
	parts, partsErr := strconv.Atoi(partsText)
	if partErr != nil || partsErr != nil || parts < 1 || part < 0 || part > parts {
		return 0, 0, fmt.Errorf("--part %s is not I/N, such as 2/4", text)
	}
	return part % parts, parts, nil
}
