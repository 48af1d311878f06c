// Package sweep simulates many seeds, each in a process of its own, and adds up what they did.
//
// It promises that every seed is accounted for: one that crashes, hangs, is inconclusive or does not replay is a
// failure, whose log is kept.
package sweep

import (
	"context"
	"fmt"
	"io"
	"maps"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"
)

// Config says what to run.
type Config struct {
	// Program is what toolchain.Build returned, as an absolute path.
	Program string
	// Dir gets a folder for each seed that fails, and for a seed that is run alone.
	Dir          string
	First, Seeds uint64
	AtOnce       int
	// Replays is how many more times each seed is run, to compare the traces.
	Replays int
	// MaxFailures ends the sweep early.
	MaxFailures int
	Profile     bool
	// Each, if set, is called with each outcome and the totals up to it, one call at a time.
	Each func(Outcome, *Totals)
}

// Totals add up the outcomes.
type Totals struct {
	Seeds, Inconclusive int
	// Failed includes the inconclusive.
	Failed                 []Outcome
	Faults, Counts         map[string]int
	Simulated, CPU, MaxCPU time.Duration
	MaxMemoryBytes         int64
}

// Run returns an error if the seeds could not be run. Those that fail are in the Totals.
func Run(ctx context.Context, c Config) (*Totals, error) {
	totals := &Totals{Faults: map[string]int{}, Counts: map[string]int{}}
	var mu sync.Mutex
	enough := func() bool { mu.Lock(); defer mu.Unlock(); return len(totals.Failed) >= c.MaxFailures }
	group, running := errgroup.WithContext(ctx)
	group.SetLimit(c.AtOnce)
	for i := uint64(0); i < c.Seeds && running.Err() == nil && !enough(); i++ {
		group.Go(func() error {
			outcome, err := c.judge(running, c.First+i)
			if err != nil {
				return fmt.Errorf("seed %d: %w", c.First+i, err)
			}
			mu.Lock()
			defer mu.Unlock()
			if totals.add(outcome); c.Each != nil {
				c.Each(outcome, totals)
			}
			return nil
		})
	}
	if err := group.Wait(); err != nil {
		return totals, err
	}
	return totals, ctx.Err()
}

func (t *Totals) add(o Outcome) {
	t.Seeds++
	if o.Failure != "" {
		t.Failed = append(t.Failed, o)
	}
	if o.Inconclusive {
		t.Inconclusive++
	}
	for kind, count := range o.Faults {
		t.Faults[kind] += count
	}
	for name, count := range o.Counts {
		t.Counts[name] += count
	}
	t.Simulated, t.CPU = t.Simulated+o.Simulated, t.CPU+o.CPU
	t.MaxCPU, t.MaxMemoryBytes = max(t.MaxCPU, o.CPU), max(t.MaxMemoryBytes, o.MemoryBytes)
}

// Print writes the totals for a person.
func (t *Totals) Print(to io.Writer) {
	for _, table := range []struct {
		title string
		rows  map[string]int
	}{{"faults", t.Faults}, {"counts", t.Counts}} {
		fmt.Fprintln(to, table.title)
		for _, name := range slices.Sorted(maps.Keys(table.rows)) {
			fmt.Fprintf(to, "%14d  %s\n", table.rows[name], name)
		}
	}
	fmt.Fprintf(to, "%v simulated; %.1f CPU-seconds a seed, %.1f at most; %d MiB at most\n",
		t.Simulated.Round(time.Second), t.CPU.Seconds()/float64(max(1, t.Seeds)), t.MaxCPU.Seconds(), t.MaxMemoryBytes>>20)
	fmt.Fprintf(to, "%d seeds: %d passed, %d failed, %d inconclusive\n", t.Seeds, t.Seeds-len(t.Failed), len(t.Failed)-t.Inconclusive, t.Inconclusive)
}
