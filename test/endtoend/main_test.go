package endtoend

import (
	"os"
	"testing"

	"github.com/tidewater-imaging/varve/test/harness"
)

const (
	coresPerTest   = 4
	maxTestsAtOnce = 8
)

func TestMain(m *testing.M) {
	harness.LimitParallel(coresPerTest, maxTestsAtOnce)
	os.Exit(harness.Main(m))
}
