package harness

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"os"
	"os/exec"
	"strings"
	"testing"
	"time"

	"github.com/tidewater-imaging/varve/lab/processes/child"
)

// commandTimeout ends a command that hangs, so that its test fails with the logs, and not the whole package.
const commandTimeout = 10 * time.Minute

// Command is one run of a binary.
type Command struct {
	// Program is "varve" if it is left out.
	Program string
	Args    []string
	// Env is added to this process's environment.
	Env   []string
	Stdin io.Reader
	// Stdout takes the output in place of the Result.
	Stdout io.Writer
	// Stderr gets a copy of the log as it is written.
	Stderr io.Writer
	// Context kills the command when it ends, and then there is no other limit to its time.
	Context context.Context
}

// Result is how a command ended.
type Result struct {
	// Exit is -1 if the command could not start, or was killed.
	Exit           int
	Stdout, Stderr string
	Took           time.Duration
	// PeakBytes is the most resident memory that it had when it was last looked at, just before it ended.
	PeakBytes int64

	line string
}

// Run runs a command that needs no cluster. It may be called from any goroutine.
func Run(t testing.TB, command Command) Result {
	t.Helper()
	if command.Program == "" {
		command.Program = "varve"
	}
	ctx, cancel := context.WithTimeout(t.Context(), commandTimeout)
	defer cancel()
	if command.Context != nil {
		ctx = command.Context
	}
	var stdout, stderr bytes.Buffer
	started := exec.CommandContext(ctx, Binary(command.Program), command.Args...)
	started.Env, started.SysProcAttr = append(os.Environ(), command.Env...), child.Attributes()
	started.Stdin, started.Stdout, started.Stderr = command.Stdin, &stdout, &stderr
	if command.Stdout != nil {
		started.Stdout = command.Stdout
	}
	if command.Stderr != nil {
		started.Stderr = io.MultiWriter(&stderr, command.Stderr)
	}
	result := Result{Exit: -1, line: command.Program + " " + strings.Join(command.Args, " ")}
	began := time.Now()
	if err := started.Start(); err != nil {
		result.Stderr = err.Error()
		return result
	}
	result.PeakBytes = waitAndMeasure(started)
	result.Exit, result.Took = started.ProcessState.ExitCode(), time.Since(began)
	result.Stdout, result.Stderr = stdout.String(), stderr.String()
	if report := child.Crash(result.Stderr); report != "" {
		t.Errorf("`%s` crashed or raced:\n%s", result.line, report)
	}
	return result
}

// waitAndMeasure polls /proc, since the peak that wait(2) reports includes that of the process which forked.
func waitAndMeasure(started *exec.Cmd) (peak int64) {
	ended := make(chan struct{})
	go func() {
		defer close(ended)
		_ = started.Wait() // ProcessState says how it ended.
	}()
	for {
		select {
		case <-ended:
			return peak
		case <-time.After(5 * time.Millisecond):
			if now, err := child.PeakBytes(started.Process.Pid); err == nil {
				peak = max(peak, now)
			}
		}
	}
}

// Run runs a command that finds this cluster through VARVE_CONFIG, and has its token.
func (c *Cluster) Run(command Command) Result {
	c.t.Helper()
	command.Env = append([]string{"VARVE_CONFIG=" + c.ConfigFile(), "VARVE_TOKEN=" + Token}, command.Env...)
	return Run(c.t, command)
}

// Varve runs `varve --json` with the arguments.
func (c *Cluster) Varve(args ...string) Result {
	c.t.Helper()
	return c.Run(Command{Args: append([]string{"--json"}, args...)})
}

func (r Result) String() string {
	return fmt.Sprintf("`%s` exited %d after %v\nstdout: %.4000s\nstderr: %.4000s", r.line, r.Exit, r.Took.Round(time.Millisecond), r.Stdout, r.Stderr)
}

// OK fails the test unless the command succeeded.
func (r Result) OK(t testing.TB) Result {
	t.Helper()
	if r.Exit != 0 {
		t.Fatal(r)
	}
	return r
}

// JSON fails the test unless the command succeeded and printed one JSON value, which it decodes.
func (r Result) JSON(t testing.TB, into any) {
	t.Helper()
	if err := json.Unmarshal([]byte(r.OK(t).Stdout), into); err != nil {
		t.Fatalf("%v: %v", err, r)
	}
}

// Failure returns the code and message of the JSON error that the command printed, or empty strings.
func (r Result) Failure() (code, message string) {
	var failure struct {
		Error struct{ Code, Message string }
	}
	if json.Unmarshal([]byte(r.Stdout), &failure) != nil {
		_ = json.Unmarshal([]byte(r.Stderr), &failure) // Where standard output carries a file's bytes.
	}
	return failure.Error.Code, failure.Error.Message
}

// Fails fails the test unless the command printed a JSON error with the code, and exited as that code demands.
// It returns the error's message.
func (r Result) Fails(t testing.TB, code string) string {
	t.Helper()
	exits := map[string]int{
		"invalid": 2, "conflict": 3, "not_found": 4, "unavailable": 5, "overloaded": 5, "full": 5, "unknown": 6, "denied": 7, "damaged": 8,
	}
	got, message := r.Failure()
	if got != code || r.Exit != exits[code] || message == "" {
		t.Fatalf("want %s and exit %d, but %v", code, exits[code], r)
	}
	return message
}
