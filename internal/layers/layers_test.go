package layers

import (
	"fmt"
	"go/parser"
	"go/token"
	"io/fs"
	"os"
	"path"
	"slices"
	"strings"
	"testing"
)

const module = "github.com/tidewater-imaging/varve/"

// layers lists the parts from the top down. A part may import itself and those in lower rows, but not
// its neighbours. A name that ends in a slash takes in every package beneath it.
func layers() [][]string {
	return [][]string{
		{"test/", "internal/layers"},
		{"cmd/", "lab/processes/rigged"},
		{"lab/mutants"},
		{"lab/simulation/"},
		{"lab/"},
		{"internal/cli"},
		{"internal/dev"},
		{"client"},
		{"internal/node"},
		{"internal/api"},
		{"internal/gateway", "internal/fleet", "internal/upkeep", "internal/repair"},
		{"internal/witness"},
		{"internal/packs", "internal/leases", "internal/membership", "internal/seating", "internal/audit"},
		{"internal/meta"},
		{"internal/namespace", "internal/cluster"},
		{"internal/consensus"},
		{"internal/consensus/raftlog"},
		{"internal/store"},
		{"internal/transport/transporttest"},
		{"internal/transport"},
		{"internal/tables"},
		{"internal/tables/disktest"},
		{"internal/block", "internal/names"},
		{"internal/errs", "internal/fuzztest"},
		{"proto/"},
	}
}

// only narrows what some parts may import. The client is public, and must not draw the server into its
// users' programs. The lab judges Varve from outside, and must share no logic with what it judges.
// Nor must the audit.
func only() map[string][]string {
	return map[string][]string{
		"client": {"internal/errs", "internal/names", "proto/varvepb"},
		"lab/":   {"client", "internal/errs", "internal/names", "internal/dev", "proto/"},
		"internal/audit": {
			"internal/cluster", "internal/consensus", "internal/store", "internal/transport", "internal/tables", "internal/block", "internal/errs", "proto/",
		},
	}
}

func covers(part, pkg string) bool {
	return pkg == part || (strings.HasSuffix(part, "/") && strings.HasPrefix(pkg+"/", part))
}

func locate(pkg string) (part string, row int, err error) {
	for row, parts := range layers() {
		for _, part := range parts {
			if covers(part, pkg) {
				return part, row, nil
			}
		}
	}
	return "", 0, fmt.Errorf("%s has no place in the layers", pkg)
}

func checkImport(from, to string) error {
	fromPart, fromRow, err := locate(from)
	if err != nil {
		return err
	}
	toPart, toRow, err := locate(to)
	if err != nil || fromPart == toPart {
		return err
	}
	if toRow <= fromRow {
		return fmt.Errorf("%s imports %s, which is not below it", from, to)
	}
	allowed, narrowed := only()[fromPart]
	if narrowed && !slices.ContainsFunc(allowed, func(part string) bool { return covers(part, to) }) {
		return fmt.Errorf("%s imports %s, but may use only %v", from, to, allowed)
	}
	return nil
}

// checkFile checks a file's place and imports. A test may import from above, since it often needs the
// real parts around its own.
func checkFile(repo fs.FS, name string) error {
	from := path.Dir(name)
	if _, _, err := locate(from); err != nil || strings.HasSuffix(name, "_test.go") {
		return err
	}
	source, err := fs.ReadFile(repo, name)
	if err != nil {
		return err
	}
	file, err := parser.ParseFile(token.NewFileSet(), name, source, parser.ImportsOnly)
	if err != nil {
		return err
	}
	for _, spec := range file.Imports {
		if to, ours := strings.CutPrefix(strings.Trim(spec.Path.Value, "\"`"), module); ours {
			if err := checkImport(from, to); err != nil {
				return err
			}
		}
	}
	return nil
}

// The test reads the files itself instead of asking `go list`, so that a change to any of them makes
// go test's cached result stale.
func TestImportsPointDown(t *testing.T) {
	repo, checked := os.DirFS("../.."), 0
	err := fs.WalkDir(repo, ".", func(name string, entry fs.DirEntry, err error) error {
		switch {
		case err != nil:
			return err
		case entry.IsDir() && name != "." && (entry.Name()[0] == '.' || entry.Name() == "testdata"):
			return fs.SkipDir
		case !entry.IsDir() && strings.HasSuffix(name, ".go"):
			checked++
			if err := checkFile(repo, name); err != nil {
				t.Errorf("%s: %v", name, err)
			}
		}
		return nil
	})
	if err != nil || checked < len(layers()) {
		t.Fatalf("only %d files were checked: %v", checked, err)
	}
}

func TestImportsThatBreakTheOrderAreCaught(t *testing.T) {
	for _, c := range [][2]string{
		{"internal/store", "internal/consensus"},
		{"internal/namespace", "internal/cluster"},
		{"client", "internal/block"},
		{"client", "proto/clusterpb"},
		{"lab/load", "internal/gateway"},
		{"internal/audit", "internal/namespace"},
		{"cmd/varve", "test"},
		{"internal/unlisted", "internal/errs"},
		{"internal/node", "internal/store/unlisted"},
	} {
		if checkImport(c[0], c[1]) == nil {
			t.Errorf("%s may import %s", c[0], c[1])
		}
	}
}
