package knownbug

import (
	"bytes"
	"io/fs"
	"os"
	"regexp"
	"testing"

	"github.com/bmatcuk/doublestar/v4"
)

func TestEveryOpenBugHasALineInTheREADME(t *testing.T) {
	repository := os.DirFS("../../..")
	read := func(name string) []byte {
		text, err := fs.ReadFile(repository, name)
		if err != nil {
			t.Fatal(err)
		}
		return text
	}
	files, err := doublestar.Glob(repository, "{{client,internal,lab,test}/**/*_test.go,python/tests/*.py}")
	if err != nil || len(files) == 0 {
		t.Fatalf("there are %d tests: %v", len(files), err)
	}
	readme, mark := read("README.md"), regexp.MustCompile(`(?:knownbug\.Expect\w*\([\w.]+, |xfail\(reason=)"([^"]+)"`)
	for _, file := range files {
		for _, found := range mark.FindAllSubmatch(read(file), -1) {
			bug := string(found[1])
			if !bytes.Contains(readme, []byte("`"+bug+"`")) {
				t.Errorf("%s expects the bug %s, which the README does not name", file, bug)
			}
		}
	}
}
