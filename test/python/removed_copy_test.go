package python

import (
	"strings"
	"testing"

	"github.com/tidewater-imaging/varve/internal/base/knownbug"
	"github.com/tidewater-imaging/varve/test/harness"
)

func TestACacheIsReadWhileAnAppendThroughItConflicts(t *testing.T) {
	t.Parallel()
	script := install(t, harness.Start(t, harness.Options{Nodes: 1})).command(t, "tests/removed_copy.py")
	var said strings.Builder
	script.Stderr = &said
	output, err := script.Output()
	answers := strings.Fields(string(output))
	if err != nil || len(answers) != 2 {
		t.Fatalf("%v: %q\n%s", err, answers, &said)
	}
	for i, cache := range []string{"simplecache", "filecache"} {
		if got := answers[i]; got != "old" && got != "new" && got != "TypeError" {
			t.Errorf("%s gave %q", cache, got)
		}
		knownbug.Expect(t, "fsspec-copy-removed", answers[i] == "TypeError", "an open through "+cache+" raises TypeError if a conflict removes the copy that it has found")
	}
}
