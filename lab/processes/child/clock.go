package child

import (
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"time"
)

const (
	// clockRead is the line of time.Now that reads both clocks.
	clockRead = "sec, nsec, mono := runtimeNow()\n"

	shiftVariable = `package time

import "sync/atomic"

var WallShiftSeconds atomic.Int64
`
	// shiftListener has a node take its shift from the file beside its directory, as it starts and at SIGUSR1.
	shiftListener = `package main

import (
	"os"
	"os/signal"
	"slices"
	"strconv"
	"syscall"
	"time"
)

func init() {
	shift := func() {
		text, _ := os.ReadFile(os.Args[slices.Index(os.Args, "--dir")+1] + ".clock")
		seconds, _ := strconv.ParseInt(string(text), 10, 64)
		time.WallShiftSeconds.Store(seconds)
	}
	shift()
	asked := make(chan os.Signal, 1)
	signal.Notify(asked, syscall.SIGUSR1)
	go func() {
		for range asked {
			shift()
		}
	}()
}
`
)

// Build is a main package that takes --dir, and how to build it.
type Build struct {
	Package string
	Race    bool
	// Replace lays files over others, as `go build -overlay` does.
	Replace map[string]string
}

// WithShiftableClock builds a program in dir whose wall clock SetShift can move, as setting a machine's clock would:
// in all of the process, and leaving the monotonic clock alone. The change is laid over Go's time package for this
// one build, so no source of Varve's knows of it. Go refuses that for a toolchain which lies in the module cache.
// The program is for runs under faults, so it also poisons the memory that it recycles.
func (b Build) WithShiftableClock(dir string) (binary string, err error) {
	dirs, err := goTool("list", "-f", "{{.Dir}}", "time", b.Package)
	if err != nil {
		return "", err
	}
	timeDir, mainDir, _ := strings.Cut(dirs, "\n")
	source, err := os.ReadFile(filepath.Join(timeDir, "time.go"))
	if err != nil || strings.Count(string(source), clockRead) != 1 {
		return "", fmt.Errorf("this Go's time.Now does not read the clock by %q: %v", clockRead, err)
	}
	write := func(name, text string) string {
		err = errors.Join(err, os.WriteFile(filepath.Join(dir, name), []byte(text), 0o600))
		return filepath.Join(dir, name)
	}
	replace := map[string]string{
		filepath.Join(timeDir, "time.go"):  write("time.go", strings.Replace(string(source), clockRead, clockRead+"sec += WallShiftSeconds.Load()\n", 1)),
		filepath.Join(timeDir, "shift.go"): write("variable.go", shiftVariable),
		filepath.Join(mainDir, "shift.go"): write("listener.go", shiftListener),
	}
	maps.Copy(replace, b.Replace)
	text, _ := json.Marshal(map[string]map[string]string{"Replace": replace}) // Strings always encode.
	overlay := write("overlay.json", string(text))
	if err != nil {
		return "", err
	}
	binary = filepath.Join(dir, filepath.Base(b.Package))
	_, err = goTool("build", "-tags", "poison", "-overlay", overlay, fmt.Sprint("-race=", b.Race), "-o", binary, b.Package)
	return binary, err
}

func goTool(args ...string) (string, error) {
	var problems strings.Builder
	command := exec.Command("go", args...)
	command.Stderr = &problems
	output, err := command.Output()
	if err != nil {
		return "", fmt.Errorf("go %v: %w\n%s", args, err, &problems)
	}
	return strings.TrimSpace(string(output)), nil
}

// SetShift says how far the clock of the node in a directory is from the true one. The node looks as it starts, and at SIGUSR1.
func SetShift(nodeDir string, shift time.Duration) error {
	return os.WriteFile(nodeDir+".clock", fmt.Append(nil, int64(shift.Seconds())), 0o600)
}
