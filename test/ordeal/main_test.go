package ordeal

import (
	"flag"
	"fmt"
	"os"
	"testing"
	"time"

	"github.com/tidewater-imaging/varve/test/harness"
)

// The defaults are light. With 1 for each factor and 200 namespaces, the workload is publish.json as it is written.
var (
	loadFlag       = flag.Float64("ordeal.load", 0.02, "multiplies the workload's rates and jobs")
	dataFlag       = flag.Float64("ordeal.data", 0.04, "multiplies the workload's preload and paths")
	retainFlag     = flag.Float64("ordeal.retain", 0.1, "multiplies the workload's retention, so that collection begins sooner")
	namespacesFlag = flag.Int("ordeal.namespaces", 16, "how many namespaces the workload has")
	stretchFlag    = flag.Float64("ordeal.stretch", 1, "multiplies the time that tests expect to take, and their patience")
)

// Every test runs a cluster and a generator of its own.
const (
	coresPerTest   = 6
	maxTestsAtOnce = 6
)

func TestMain(m *testing.M) {
	harness.LimitParallel(coresPerTest, maxTestsAtOnce)
	os.Exit(harness.Main(m))
}

func stretched(d time.Duration) time.Duration { return time.Duration(float64(d) * *stretchFlag) }

// await is harness.Eventually for what takes longer with more data, and is too dear to ask about very often.
func await(t *testing.T, what string, try func() error) {
	t.Helper()
	began, timeout := time.Now(), stretched(harness.Timeout)
	for err := try(); err != nil; err = try() {
		if time.Since(began) > timeout {
			t.Fatalf("waited %v for %s: %v", timeout, what, err)
		}
		time.Sleep(min(20*time.Millisecond+time.Since(began)/20, time.Second))
	}
}

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func unless(ok bool, format string, args ...any) error {
	if ok {
		return nil
	}
	return fmt.Errorf(format, args...)
}

func since(began time.Time) time.Duration { return time.Since(began).Round(100 * time.Millisecond) }
