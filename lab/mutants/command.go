package mutants

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"regexp"
	"runtime"
	"slices"
	"text/tabwriter"

	"golang.org/x/sync/errgroup"

	"github.com/tidewater-imaging/varve/lab/simulation"
	"github.com/tidewater-imaging/varve/lab/simulation/sweep"
	"github.com/tidewater-imaging/varve/lab/simulation/toolchain"
)

// buildsAtOnce is low, since each build uses several cores.
const buildsAtOnce = 4

// Command hunts the mutants, from the top of Varve's source. It returns 1 if one survives, and 2 if the hunt could not be made.
func Command(ctx context.Context, args []string, output io.Writer) (exitCode int) {
	s := &search{tell: func(format string, args ...any) { fmt.Fprintf(output, format+"\n", args...) }}
	flags := flag.NewFlagSet("varve-mutants", flag.ContinueOnError)
	flags.SetOutput(output)
	flags.Uint64Var(&s.seeds, "seeds", 1000, "how many seeds a mutant must pass to survive")
	flags.IntVar(&s.atOnce, "jobs", runtime.GOMAXPROCS(0), "how many seeds run at once")
	flags.BoolVar(&s.every, "every", false, "try every seed, also after a catch")
	flags.StringVar(&s.dir, "out", "bin/mutants", "the folder for each mutant's overlay, and the evidence of its first catch")
	pattern := flags.String("run", ".", "a regular expression that picks mutants by name")
	if err := flags.Parse(args); err != nil {
		return 2
	}
	if err := s.buildAndRun(ctx, *pattern); err != nil {
		fmt.Fprintln(output, err)
		return 2
	}
	return min(s.print(output), 1)
}

func (s *search) buildAndRun(ctx context.Context, pattern string) error {
	picked, err := regexp.Compile(pattern)
	if err != nil {
		return err
	}
	programs := []mutant{{name: trueCode}}
	for _, m := range catalogue() {
		if picked.MatchString(m.name) {
			s.hunts, programs = append(s.hunts, &hunt{mutant: m}), append(programs, m)
		}
	}
	staged := slices.DeleteFunc(clauses(), func(c clause) bool { return !picked.MatchString(c.name) })
	if len(s.hunts)+len(staged) == 0 || s.atOnce < 1 {
		return errors.New("-run must pick a mutant, and -jobs must be at least 1")
	}
	if err := s.stage(ctx, staged); err != nil || len(s.hunts) == 0 {
		return err
	}
	built, err := os.MkdirTemp("", "varve-mutants")
	if err != nil {
		return err
	}
	defer func() { _ = os.RemoveAll(built) }()
	paths, err := s.build(ctx, programs, built)
	if err != nil {
		return err
	}
	s.simulate = func(ctx context.Context, program string, seed uint64) (result simulation.Result, err error) {
		_, err = sweep.Run(ctx, sweep.Config{
			Program: paths[program], Dir: filepath.Join(s.dir, program), First: seed, Seeds: 1, AtOnce: 1, MaxFailures: 1,
			Each: func(o sweep.Outcome, _ *sweep.Totals) { result = o.Result },
		})
		return result, err
	}
	return s.run(ctx)
}

// stage runs each clause's test.
func (s *search) stage(ctx context.Context, clauses []clause) error {
	s.staged = make([]stagedClause, len(clauses))
	tests, ctx := errgroup.WithContext(ctx)
	tests.SetLimit(buildsAtOnce)
	for i, c := range clauses {
		tests.Go(func() (err error) {
			s.staged[i].clause = c
			s.staged[i].wasCaught, err = c.caught(ctx, s.dir)
			return err
		})
	}
	return tests.Wait()
}

// build returns the programs' paths by their names.
func (s *search) build(ctx context.Context, programs []mutant, into string) (map[string]string, error) {
	root, err := os.Getwd()
	if err != nil {
		return nil, err
	}
	paths := map[string]string{}
	builds, ctx := errgroup.WithContext(ctx)
	builds.SetLimit(buildsAtOnce)
	for _, m := range programs {
		builds.Go(func() error {
			kept, dir := filepath.Join(s.dir, m.name), filepath.Join(into, m.name)
			if err := errors.Join(os.RemoveAll(kept), os.Mkdir(dir, 0o700)); err != nil {
				return err
			}
			overlay, err := m.writeOverlay(root, kept)
			if err != nil {
				return err
			}
			path, err := toolchain.Build(ctx, dir, overlay)
			if err != nil {
				return fmt.Errorf("%s: %w", m.name, err)
			}
			s.mu.Lock()
			defer s.mu.Unlock()
			paths[m.name] = path
			return nil
		})
	}
	return paths, builds.Wait()
}

func (s *search) print(output io.Writer) (survivors int) {
	table := tabwriter.NewWriter(output, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "\nmutant\tseed\tpromise\tseeds tried\tcaught\tfailed otherwise")
	for _, h := range s.hunts {
		seed, promise := "-", "SURVIVED"
		if len(h.catches) > 0 {
			seed, promise = fmt.Sprint(h.catches[0].seed), h.catches[0].promise
		} else {
			survivors++
		}
		fmt.Fprintf(table, "%s\t%s\t%s\t%d\t%d\t%d\n", h.name, seed, promise, h.tried, len(h.catches), h.otherwise)
	}
	for _, c := range s.staged {
		verdict := c.test
		if !c.wasCaught {
			verdict = "SURVIVED"
			survivors++
		}
		fmt.Fprintf(table, "%s\t-\t%s\n", c.name, verdict)
	}
	all := len(s.hunts) + len(s.staged)
	_ = table.Flush() // The exit code still says how it went.
	fmt.Fprintf(output, "%d of %d mutants caught. To replay: make simulate FIRST=<seed> SEEDS=1 OVERLAY=%s\n",
		all-survivors, all, filepath.Join(s.dir, "<mutant>", "overlay.json"))
	return survivors
}
