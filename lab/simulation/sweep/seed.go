package sweep

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"syscall"
	"time"

	"github.com/tidewater-imaging/varve/lab/simulation"
)

const (
	// spinLimit ends a seed in which one goroutine never blocks. The simulation reports every other hang by itself.
	spinLimit = 10 * time.Minute
	// dumpGrace is how long such a seed gets to write its stacks.
	dumpGrace = 10 * time.Second
	logFile   = "log"
)

// Outcome is what became of one seed.
type Outcome struct {
	Seed uint64
	simulation.Result
	CPU         time.Duration
	MemoryBytes int64
	// Dir holds the log, and the record of a failure. It is empty if nothing was kept.
	Dir string
}

// judge runs a seed as often as it is asked to, and fails it if the runs differ.
func (c Config) judge(ctx context.Context, seed uint64) (Outcome, error) {
	dir := filepath.Join(c.Dir, fmt.Sprint("seed-", seed))
	first, err := c.simulate(ctx, seed, dir)
	for again := 0; again < c.Replays && err == nil && first.Failure == ""; again++ {
		var replay Outcome
		if replay, err = c.simulate(ctx, seed, dir+"-replay"); err == nil && replay.Trace != first.Trace {
			first.Failure = fmt.Sprintf("it does not replay: its trace was %s, and then %s in %s", first.Trace, replay.Trace, replay.Dir)
		} else {
			err = errors.Join(err, os.RemoveAll(dir+"-replay"))
		}
	}
	if ctx.Err() != nil || first.Failure == "" && c.Seeds > 1 {
		first.Dir, err = "", errors.Join(err, os.RemoveAll(dir))
	}
	return first, err
}

// simulate returns an error only if the seed could not be run at all, or ctx has ended.
func (c Config) simulate(ctx context.Context, seed uint64, dir string) (Outcome, error) {
	outcome := Outcome{Seed: seed, Dir: dir}
	if err := errors.Join(os.RemoveAll(dir), os.MkdirAll(dir, 0o700)); err != nil {
		return outcome, err
	}
	log, err := os.Create(filepath.Join(dir, logFile))
	if err != nil {
		return outcome, err
	}
	defer log.Close()
	limited, cancel := context.WithTimeout(ctx, spinLimit)
	defer cancel()
	var output bytes.Buffer
	command := exec.CommandContext(limited, c.Program)
	command.Dir, command.Env, command.Stdout, command.Stderr = dir, simulation.Environment(seed, c.Profile), &output, log
	command.Cancel, command.WaitDelay = func() error { return command.Process.Signal(syscall.SIGQUIT) }, dumpGrace
	err = command.Run()
	if command.ProcessState == nil || ctx.Err() != nil {
		return outcome, errors.Join(err, ctx.Err())
	}
	outcome.CPU = command.ProcessState.UserTime() + command.ProcessState.SystemTime()
	if usage, known := command.ProcessState.SysUsage().(*syscall.Rusage); known {
		outcome.MemoryBytes = usage.Maxrss << 10
	}
	switch {
	case limited.Err() != nil:
		outcome.Failure = fmt.Sprintf("it still ran after %v; the log ends with its stacks", spinLimit)
	case err != nil:
		outcome.Failure = fmt.Sprintf("%s (%v)", lastWords(log.Name()), err)
	default:
		return outcome, json.Unmarshal(output.Bytes(), &outcome.Result)
	}
	return outcome, nil
}

// lastWords returns the line with which Go begins to report a crash.
func lastWords(path string) string {
	log, _ := os.ReadFile(path) // Without it there is still the exit status to show.
	if line := regexp.MustCompile(`(?m)^(panic|fatal error): .*`).Find(log); line != nil {
		return string(line)
	}
	return "it ended without a result"
}
