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
	contents := map[string]string{}
	for line := range strings.Lines(string(published)) {
		name, content, _ := strings.Cut(strings.TrimSuffix(line, "\n"), " ")
		contents[name] = content
	}
	for name, how := range map[string]string{
		"outlived":  "it outlives the handler of the exception that cut it short",
		"arrow":     "pyarrow's stream outlives that handler, and its destructor closes the file",
		"wrapped":   "it is a wrapped file of one of fsspec's caches, and outlives that handler",
		"argument":  "it is the argument of a function outside Python, which drops it before its exception shows",
		"members":   "an exception comes between two compressed members",
		"finalizer": "somebody's finalizer closes it after an exception",
		"thread":    "the exception stays in another thread's future",
		"generator": "the generator that was writing it is abandoned",
		"quit":      "the job ends with sys.exit(1)",
	} {
		knownbug.Expect(t, "fsspec-dropped-file", contents[name] == "half", "a file that is never closed is published in part if "+how)
	}
	for name, how := range map[string]string{
		"collected": "it is a text file that is left to the collector",
		"cached":    "it is a binary file of one of fsspec's caches",
		"exit":      "it is left to Python's exit, in a job that has made no request before",
	} {
		_, found := contents[name]
		knownbug.Expect(t, "fsspec-dropped-file", !found, "a whole file that is never closed is lost if "+how)
	}
}
