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
	knownbug.Expect(t, "fsspec-dropped-file", strings.Contains(string(published), "dropped half\n"),
		"a buffered stream of pyarrow's that is never closed is published in part by its destructor")
}
