package processes

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tidewater-imaging/varve/lab/faults"
)

// Runs are fault runs, each on a cluster of its own.
type Runs struct {
	// Binary comes from Build.
	Binary        string
	First         uint64
	Seeds, AtOnce int
	Nodes         int
	// Each gets its Seed and Log from the run.
	Each faults.Config
	// Keep is the folder under which each run that fails leaves its record, picture, schedule and logs.
	Keep string
	// KeepDisks keeps the nodes' directories with them.
	KeepDisks bool
	// Out gets a line for each run, and a sum.
	Out io.Writer
}

// Run returns how many failed.
func (r Runs) Run(ctx context.Context) (failed int) {
	var mu sync.Mutex
	var played time.Duration
	var runs errgroup.Group
	runs.SetLimit(r.AtOnce)
	done, faultCount := 0, 0
	for seed := r.First; seed < r.First+uint64(r.Seeds) && ctx.Err() == nil; seed++ {
		runs.Go(func() error {
			result, kept := r.One(ctx, seed)
			mu.Lock()
			defer mu.Unlock()
			done, played, faultCount = done+1, played+result.Played, faultCount+result.FaultCount()
			if err := result.Err(); err != nil {
				failed++
				fmt.Fprintf(r.Out, "seed %d FAILED: %s; kept in %s\n    %s\n", seed, result.Summary(), kept, excerpt(err.Error()))
			} else {
				fmt.Fprintf(r.Out, "seed %d passed: %s\n", seed, result.Summary())
			}
			return nil
		})
	}
	_ = runs.Wait() // None returns an error.
	fmt.Fprintf(r.Out, "%d of %d runs passed, with %d faults in %v\n", done-failed, done, faultCount, played.Round(time.Second))
	return failed
}

func excerpt(text string) string {
	const maxLines, maxLineBytes = 8, 400
	lines := strings.Split(text, "\n")
	lines = lines[:min(len(lines), maxLines)]
	for i, line := range lines {
		lines[i] = line[:min(len(line), maxLineBytes)]
	}
	return strings.Join(lines, "\n    ")
}

// One runs a seed. If that fails, it also returns where the evidence is.
func (r Runs) One(ctx context.Context, seed uint64) (result *faults.Result, kept string) {
	result = &faults.Result{Seed: seed}
	dir, err := os.MkdirTemp("", fmt.Sprintf("varve-faults-%d-", seed))
	if err != nil {
		result.Failure = err
		return result, ""
	}
	defer func() { _ = os.RemoveAll(dir) }()
	if result.Failure = r.runIn(ctx, dir, result); result.Err() == nil {
		return result, ""
	}
	kept, err = r.keep(dir, result)
	result.Failure = errors.Join(result.Failure, err)
	return result, kept
}

func (r Runs) runIn(ctx context.Context, dir string, result *faults.Result) error {
	site, err := Open(ctx, r.Binary, dir, r.Nodes, result.Seed)
	if err != nil {
		return err
	}
	defer site.Close()
	// This log is on the wall clock, as the nodes' are.
	log, err := os.Create(filepath.Join(site.LogDir(), "nemesis.log"))
	if err != nil {
		return err
	}
	defer log.Close()
	config := r.Each
	config.Seed, config.Log = result.Seed, slog.New(slog.NewTextHandler(log, nil))
	*result = *faults.Run(ctx, site, config)
	return result.Failure
}

func (r Runs) keep(dir string, result *faults.Result) (kept string, err error) {
	if err := os.MkdirAll(r.Keep, 0o700); err != nil {
		return "", err
	}
	if kept, err = os.MkdirTemp(r.Keep, fmt.Sprintf("seed-%d-", result.Seed)); err != nil {
		return "", err
	}
	part := logFolder
	if r.KeepDisks {
		part = ""
	}
	err = errors.Join(
		os.CopyFS(filepath.Join(kept, part), os.DirFS(filepath.Join(dir, part))),
		os.WriteFile(filepath.Join(kept, "schedule.txt"), []byte(result.ScheduleText()), 0o600),
		os.WriteFile(filepath.Join(kept, "failure.txt"), []byte(result.Err().Error()+"\n"), 0o600),
	)
	if result.Verdict != nil {
		err = errors.Join(err, result.Verdict.Keep(kept))
	}
	return kept, err
}
