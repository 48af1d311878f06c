package command

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"time"

	"github.com/spf13/cobra"

	"github.com/tidewater-imaging/varve/lab/check"
)

const (
	progressEvery = 5 * time.Second
	checkHelp     = `Load a running cluster, record all that is sent and answered, and hold the record against lab/check/promises.md.

Faults may fall from outside while the load runs. The load ends after --for, after --max-calls, or at the first SIGINT or SIGTERM.
The faults must then be over, and nodes that are gone for good removed. The command waits for full protection and for collection,
reads everything back, and writes the record, verdict.json and picture.html to --out. The nodes need short timers, as under
"varve dev": --trash-for, --lease-life, --repair-after, --replace-after and --recode-after.

--record judges a kept record again. --faults lists every fault that fell, one a line: START END KIND NODE,NODE with times in Unix
seconds. Under the kinds kill, stop, power, pause and destroy the nodes ran no code from START to END. Any other kind is only drawn.

The exit status is 0 for a pass, 1 for a breach, 3 if the run is inconclusive, 2 for bad usage, and 5 if it could not be made.`
)

type checkFlags struct {
	config                check.Config
	where                 whereFlags
	load, out             string
	record, faults        string
	duration, slack       time.Duration
	hot, jobs             int
	rate                  float64
	maxCalls              int64
	minAnswers, minFaults int
	calm                  bool
}

func (a *app) checkCommand() *cobra.Command {
	var f checkFlags
	command := &cobra.Command{
		Use: "check", Short: "Record many clients while nodes fail, and check every promise", Long: checkHelp, Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			f.config.Log = slog.New(slog.NewTextHandler(a.stderr, nil))
			f.out = cmp.Or(f.out, f.record, fmt.Sprint("check-", f.config.Seed))
			record, err := f.obtain(command.Context())
			if err != nil {
				return err
			}
			return a.judge(&f, record)
		},
	}
	flags, c := command.Flags(), &f.config
	flags.StringSliceVar(&f.where.endpoints, "endpoints", nil, "`URL`s of some gateways, instead of the config's; the others are found")
	flags.StringVar(&f.where.configFile, "config", "", "`FILE` that lists the cluster's endpoints (default: $VARVE_CONFIG, or a default place)")
	flags.DurationVar(&f.duration, "for", time.Minute, "how long the load runs")
	flags.Uint64Var(&c.Seed, "seed", 1, "draws the load, and names its namespaces")
	flags.StringVar(&f.load, "load", "heavy", "tiny, light, busy or heavy")
	flags.Float64Var(&f.rate, "rate", 0, "`calls` a second of a heavy load; 0 is as many as the cluster carries")
	flags.IntVar(&f.hot, "hot", 16, "hot namespaces of a heavy load")
	flags.IntVar(&f.jobs, "jobs", 12, "jobs in each hot namespace")
	flags.Int64Var(&f.maxCalls, "max-calls", 12_000_000, "end the load after so many calls; each million takes up to 2.5 GiB of memory")
	flags.DurationVar(&c.HealBound, "heal-within", 10*time.Minute, "how long full protection may take to return once the load has ended")
	flags.DurationVar(&c.RestBound, "collect-within", 5*time.Minute, "how long the garbage may take to go after that")
	flags.DurationVar(&c.WaitAtMost, "wait-at-most", 0, "bounds those waits together; what was answered is then judged all the same, but the run cannot pass")
	flags.StringVar(&f.out, "out", "", "`DIR` for the record, the verdict and the picture (default: that of --record, or check-SEED)")
	flags.StringVar(&f.record, "record", "", "judge the record in `DIR`, and call no cluster")
	flags.StringVar(&f.faults, "faults", "", "`FILE` of all faults that fell; it is read when the record is judged")
	flags.DurationVar(&f.slack, "slack", 2*time.Second, "how far a time in --faults may be off")
	flags.IntVar(&f.minAnswers, "min-answers", 0, "the run is inconclusive with fewer calls that got a success, a conflict or not_found")
	flags.IntVar(&f.minFaults, "min-faults", 0, "the run is inconclusive with fewer --faults under load")
	flags.BoolVar(&f.calm, "calm", false, "no disk is to be lost, so repair need not have run")
	return command
}

// obtain reads the record, or makes and keeps it.
func (f *checkFlags) obtain(ctx context.Context) (*check.Record, error) {
	if f.record != "" {
		return check.ReadRecord(f.record)
	}
	if err := f.complete(); err != nil {
		return nil, err
	}
	// A signal ends the load, but neither the calls under way nor the read-back.
	lasting := context.WithoutCancel(ctx)
	run, err := check.Start(lasting, f.config)
	if err != nil {
		return nil, exitError{err, exitFailed}
	}
	f.follow(ctx, run)
	record := run.Finish(lasting)
	f.config.Log.Info("writing the record", "dir", f.out)
	if err := record.Keep(f.out); err != nil {
		f.config.Log.Error("the record is not kept, and is judged all the same", "err", err)
	}
	return record, nil
}

func (f *checkFlags) complete() error {
	loads := map[string]check.Load{"tiny": check.Tiny(), "light": check.Light(), "busy": check.Busy(), "heavy": check.Heavy(f.hot, f.jobs, f.rate)}
	load, ok := loads[f.load]
	if !ok || f.duration <= 0 || !(f.rate >= 0) || min(f.hot, f.jobs) < 1 {
		return errors.New("--load must be tiny, light, busy or heavy, and every count and time above 0")
	}
	where, err := f.where.varveConfig()
	if err != nil {
		return err
	}
	for _, endpoint := range where.URLs() {
		f.config.Gateways = append(f.config.Gateways, check.Gateway{URL: endpoint})
	}
	f.config.Credentials = where
	f.config.Load, f.config.Discover, f.config.Prefix = load, true, fmt.Sprintf("check%d-", f.config.Seed)
	return os.MkdirAll(f.out, 0o755)
}

// follow prints progress until the load is to end.
func (f *checkFlags) follow(ctx context.Context, run *check.Run) {
	ctx, cancel := context.WithTimeout(ctx, f.duration)
	defer cancel()
	first, began := run.Progress(), run.Now()
	f.config.Log.Info("the load has begun", "unix", time.Now().Unix(), "namespaces", len(run.Namespaces()))
	report := func(what string, since check.Progress, sinceTime time.Duration) {
		now, seconds := run.Progress(), (run.Now() - sinceTime).Seconds()
		rate := func(n int64) int { return int(float64(n) / seconds) }
		f.config.Log.Info(what, "at", run.Now().Round(time.Second), "calls", now.Calls, "answered", now.Answered,
			"calls/s", rate(now.Calls-since.Calls), "answered/s", rate(now.Answered-since.Answered), "commits/s", rate(now.Commits-since.Commits))
	}
	for last := first; ctx.Err() == nil && last.Calls < f.maxCalls; last = run.Progress() {
		since := run.Now()
		select {
		case <-ctx.Done():
		case <-time.After(progressEvery):
			report("load", last, since)
		}
	}
	report("the whole load", first, began)
}

func (a *app) judge(f *checkFlags, record *check.Record) error {
	if f.faults != "" {
		file, err := os.Open(f.faults)
		if err != nil {
			return err
		}
		defer file.Close()
		if err := record.ReadFaults(file, f.slack); err != nil {
			return fmt.Errorf("%s: %w", f.faults, err)
		}
	}
	floors := check.FloorsOf(record)
	floors["all calls answered"], floors["faults"] = f.minAnswers, f.minFaults
	if f.calm {
		delete(floors, check.ShardsRepaired)
	}
	f.config.Log.Info("judging")
	verdict := check.Check(record, floors)
	if err := verdict.Report(f.out); err != nil {
		f.config.Log.Error("the verdict is not kept", "err", err)
	}
	if a.json {
		_ = json.NewEncoder(a.stdout).Encode(verdict) // The exit status tells the outcome too.
	} else {
		fmt.Fprintf(a.stdout, "%s\n%s; see %s\n", verdict.Summary(), verdict.Outcome(), f.out)
	}
	if err := verdict.Err(); err != nil {
		return exitError{err, map[string]int{check.Breached: exitWrong, check.Inconclusive: exitInconclusive}[verdict.Outcome()]}
	}
	return nil
}
