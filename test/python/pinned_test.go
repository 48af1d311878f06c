package python

import (
	"strings"
	"testing"

	"github.com/tidewater-imaging/varve/internal/base/knownbug"
	"github.com/tidewater-imaging/varve/test/harness"
)

func TestAPinnedAddressMeansNoSuccessorInAnotherProcess(t *testing.T) {
	t.Parallel()
	script := install(t, harness.Start(t, harness.Options{Nodes: 1})).command(t, "tests/pinned_elsewhere.py")
	var said strings.Builder
	script.Stderr = &said
	read, err := script.Output()
	if err != nil {
		t.Fatalf("%v\n%s", err, &said)
	}
	knownbug.Expect(t, "20-pinned-elsewhere", string(read) == "new\n", "in another process, a pinned address reads a new namespace that has the name of the deleted one")
}
