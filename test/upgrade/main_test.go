package upgrade

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/tidewater-imaging/varve/test/harness"
)

// A build is a release's commit, or this build.
type build string

const (
	format1     build = "c3c69dd"
	format2     build = "ac70e00"
	format3     build = "8a9f8f0"
	format4     build = "f68191e"
	format5     build = "de1d3e55"
	lastRelease build = "120cca21"
	thisBuild   build = "this-build"
)

func (b build) path() string {
	if b == thisBuild {
		return harness.Binary("varve")
	}
	return filepath.Join("..", "..", ".tools", "old", string(b), "varve")
}

const (
	coresPerTest   = 2
	maxTestsAtOnce = 8
)

func TestMain(m *testing.M) {
	if output, err := exec.Command("../../scripts/need-old-builds.sh").CombinedOutput(); err != nil {
		fmt.Fprintf(os.Stderr, "build the earlier releases: %v\n%s", err, output)
		os.Exit(1)
	}
	harness.LimitParallel(coresPerTest, maxTestsAtOnce)
	os.Exit(harness.Main(m))
}

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}
