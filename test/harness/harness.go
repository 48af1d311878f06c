// Package harness runs real Varve clusters for tests: the built binaries, a process for each node, real sockets.
//
// It promises that clusters of parallel tests, and of other test packages, never share a port; that a test fails
// if a node panics, races or ends unasked; that a failed test shows the nodes' logs; and that no process and no
// data outlives its test. It reads /proc, so it needs Linux.
//
// A test package hands over its TestMain:
//
//	func TestMain(m *testing.M) { os.Exit(harness.Main(m)) }
//
// Three environment variables help when something fails:
//
//	VARVE_TEST_RACE=1     builds the binaries with the race detector
//	VARVE_TEST_BIN=DIR    uses the binaries in DIR, and builds none
//	VARVE_TEST_LOGS=DIR   keeps the whole logs of failed tests there
package harness

import (
	"flag"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"strconv"
	"testing"
	"time"

	"github.com/tidewater-imaging/varve/lab/processes/child"
)

const (
	module = "github.com/tidewater-imaging/varve"

	raceVariable = "VARVE_TEST_RACE"
	binVariable  = "VARVE_TEST_BIN"
	logsVariable = "VARVE_TEST_LOGS"

	// Timeout bounds the wait for what must happen, but has no promised time. It allows for a busy machine.
	Timeout  = child.Timeout
	pollTime = 20 * time.Millisecond
)

// Main builds the binaries, runs the tests, and returns the exit code.
func Main(m *testing.M) int {
	if os.Getenv(binVariable) != "" {
		return m.Run()
	}
	dir, err := os.MkdirTemp("", "varve-bin-")
	if err == nil {
		defer func() { _ = os.RemoveAll(dir) }()
		err = build(dir)
	}
	if err != nil {
		fmt.Fprintln(os.Stderr, "build the binaries:", err)
		return 1
	}
	return m.Run()
}

// LimitParallel comes before Main. Every test runs a cluster of its own, so Go's default of one test for each core would
// swamp the machine and its disk. The command line is parsed later, so -parallel still has the last word.
func LimitParallel(coresPerTest, most int) {
	if err := flag.Set("test.parallel", strconv.Itoa(min(most, 1+runtime.GOMAXPROCS(0)/coresPerTest))); err != nil {
		panic(err)
	}
}

func build(dir string) error {
	args := []string{"build", "-o", dir + string(filepath.Separator)}
	if Race() {
		args = append(args, "-race")
	}
	output, err := exec.Command("go", append(args, module+"/cmd/...")...).CombinedOutput()
	if err != nil {
		return fmt.Errorf("%w\n%s", err, output)
	}
	return os.Setenv(binVariable, dir)
}

// Race reports whether the binaries have the race detector, which multiplies their time and memory.
func Race() bool { return os.Getenv(raceVariable) == "1" }

// Binary returns the path of "varve" or "varve-lab".
func Binary(name string) string { return filepath.Join(os.Getenv(binVariable), name) }

// Eventually calls try until it returns nil, and fails the test with its last error once Timeout is spent.
func Eventually(t testing.TB, what string, try func() error) {
	t.Helper()
	deadline := time.Now().Add(Timeout)
	for err := try(); err != nil; err = try() {
		if time.Now().After(deadline) {
			t.Fatalf("waited %v for %s: %v", Timeout, what, err)
		}
		time.Sleep(pollTime)
	}
}
