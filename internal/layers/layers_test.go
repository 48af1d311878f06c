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
		{"lab/mutants/"},
		{"lab/simulation/"},
		{"lab/"},
		{"internal/cli"},
		{"internal/cli/dev", "internal/mirror", "internal/mount"},
		{"client"},
		{"internal/node"},
		{"internal/doors/api", "internal/doors/console", "internal/doors/s3"},
		{"internal/doors/access", "internal/doors/lean", "internal/doors/patient"},
		{"internal/gateway", "internal/fleet/admin", "internal/fleet/salvage", "internal/upkeep/collect", "internal/upkeep/repair"},
		{"internal/gateway/heal", "internal/gateway/watch"},
		{"internal/gateway/commit", "internal/gateway/read"},
		{"internal/gateway/upload", "internal/gateway/bind"},
		{"internal/gateway/admit"},
		{"internal/fleet/rollback", "internal/upkeep/confirm"},
		{"internal/storage/packs", "internal/storage/leases", "internal/fleet/forecast", "internal/fleet/limp", "internal/fleet/membership", "internal/fleet/replicas", "internal/upkeep/audit"},
		{"internal/metadata/host"},
		{"internal/backup"},
		{"internal/metadata/route"},
		{"internal/metadata/namespace", "internal/metadata/cluster"},
		{"internal/metadata/namespace/tree"},
		{"internal/metadata/namespace/blocks"},
		{"internal/metadata/namespace/leases", "internal/metadata/namespace/protection", "internal/metadata/namespace/requests"},
		{"internal/metadata/namespace/apply", "internal/metadata/namespace/schema", "internal/metadata/namespace/sets"},
		{"internal/metadata/level/"},
		{"internal/metadata/consensus"},
		{"internal/metadata/consensus/backing"},
		{"internal/metadata/consensus/notary"},
		{"internal/metadata/consensus/raftlog", "internal/metadata/consensus/quorum", "internal/metadata/consensus/twin"},
		{"internal/storage/store"},
		{"internal/base/transport/transporttest"},
		{"internal/base/transport"},
		{"internal/metadata/tables"},
		{"internal/metadata/tables/disktest"},
		{"internal/base/admission", "internal/base/arena", "internal/base/ballast", "internal/base/block", "internal/base/cite", "internal/base/names", "internal/base/trust"},
		{"internal/base/socket"},
		{"internal/base/errs", "internal/base/era", "internal/base/background", "internal/base/beat", "internal/base/build", "internal/base/compaction", "internal/base/heap", "internal/base/hugepages", "internal/base/machine", "internal/base/prefetch", "internal/base/recycle", "internal/base/stages", "internal/base/textfile", "internal/base/fuzztest", "internal/base/knownbug", "internal/base/trust/trusttest"},
		{"internal/base/poison", "internal/base/pulse"},
		{"proto/"},
	}
}

// only narrows what some parts may import. The client is public, and must not draw the server into its
// users' programs. The lab judges Varve from outside, and must share no logic with what it judges.
// Nor must the audit.
func only() map[string][]string {
	return map[string][]string{
		"client": {"internal/base/errs", "internal/base/era", "internal/base/names", "internal/base/poison", "internal/base/prefetch", "internal/base/recycle", "internal/base/socket", "internal/base/textfile", "proto/varvepb"},
		"lab/":   {"client", "internal/base/errs", "internal/base/hugepages", "internal/base/names", "internal/base/prefetch", "internal/base/textfile", "internal/base/trust", "internal/cli/dev", "proto/"},
		"internal/upkeep/audit": {
			"internal/metadata/cluster", "internal/metadata/consensus", "internal/storage/store", "internal/base/transport", "internal/metadata/tables", "internal/base/block", "internal/base/errs",
			"internal/base/background", "proto/",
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
		case entry.IsDir() && name != "." && (entry.Name()[0] == '.' || entry.Name() == "testdata" || name == "bin"):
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
		{"internal/storage/store", "internal/metadata/consensus"},
		{"internal/metadata/namespace", "internal/metadata/cluster"},
		{"client", "internal/base/block"},
		{"client", "proto/clusterpb"},
		{"lab/load", "internal/gateway"},
		{"internal/upkeep/audit", "internal/metadata/namespace"},
		{"cmd/varve", "test"},
		{"internal/unlisted", "internal/base/errs"},
		{"internal/node", "internal/storage/store/unlisted"},
	} {
		if checkImport(c[0], c[1]) == nil {
			t.Errorf("%s may import %s", c[0], c[1])
		}
	}
}
