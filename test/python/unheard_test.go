package python

import (
	"strings"
	"testing"

	"github.com/tidewater-imaging/varve/internal/base/knownbug"
	"github.com/tidewater-imaging/varve/test/harness"
)

func TestHalfAFileIsNotPublishedAfterAnExceptionThatTheLibraryCannotHear(t *testing.T) {
	t.Parallel()
	script := install(t, harness.Start(t, harness.Options{Nodes: 1})).command(t, "tests/unheard_exceptions.py")
	var said strings.Builder
	script.Stderr = &said
	published, err := script.Output()
	if err != nil {
		t.Fatalf("%v\n%s", err, &said)
	}
	knownbug.Expect(t, "fsspec-dropped-file", strings.Contains(string(published), "swallowed half\n"),
		"a file that is never closed is published in part if the function that it was handed to swallows its own exception")
	knownbug.Expect(t, "fsspec-dropped-file", !strings.Contains(string(published), "collected whole\n"),
		"a whole file that is never closed is discarded, with only a warning, if it is left to the collector")
}
