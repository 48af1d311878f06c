package python

import (
	"strings"
	"testing"

	"github.com/tidewater-imaging/varve/internal/base/knownbug"
	"github.com/tidewater-imaging/varve/test/harness"
)

func TestAFolderThatIsListedExists(t *testing.T) {
	t.Parallel()
	output, err := install(t, harness.Start(t, harness.Options{Nodes: 1})).command(t, "tests/marked_folder.py").CombinedOutput()
	if err != nil || !strings.Contains(string(output), "listed True exists ") {
		t.Fatalf("%v\n%s", err, output)
	}
	knownbug.Expect(t, "marked-folders", strings.Contains(string(output), "exists False\n"), "fsspec lists a folder that has only its marker, and says that it does not exist")
}
