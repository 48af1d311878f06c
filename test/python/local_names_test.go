package python

import (
	"strings"
	"testing"

	"github.com/tidewater-imaging/varve/test/harness"
)

func TestALocalNameFromACacheIsThereWhenItIsNeeded(t *testing.T) {
	t.Parallel()
	output, err := install(t, harness.Start(t, harness.Options{Nodes: 1})).command(t, "tests/local_names.py").CombinedOutput()
	if err != nil {
		t.Fatalf("%v\n%s", err, output)
	}
	for name, when := range map[string]string{
		"overtaken": "a write through the cache has overtaken its download",
		"refetched": "a neighbour with check_files is fetching the file again",
	} {
		if !strings.Contains(string(output), name+" True\n") {
			t.Errorf("the name from open_local is missing if %s", when)
		}
	}
}
