package python

import (
	"strings"
	"testing"

	"github.com/tidewater-imaging/varve/internal/base/knownbug"
	"github.com/tidewater-imaging/varve/test/harness"
)

func TestAFileThatIsMovedToAndFroOnABranchIsFoundAtOneOfItsPaths(t *testing.T) {
	t.Parallel()
	output, err := install(t, harness.Start(t, harness.Options{Nodes: 1})).command(t, "tests/to_and_fro.py").CombinedOutput()
	if err != nil || !strings.HasPrefix(string(output), "found ") || string(output) == "found 2\n" {
		t.Fatalf("%v\n%s", err, output)
	}
	knownbug.Expect(t, "moved-to-and-fro", string(output) == "found 0\n", "fsspec finds a branch's file at neither of its two paths")
}
