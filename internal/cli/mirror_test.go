package cli

import (
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/tidewater-imaging/varve/client"
	"github.com/tidewater-imaging/varve/test/harness"
)

func TestTheManualsMirrorIsCitedAsItsSourceIs(t *testing.T) {
	source, dir := newShell(t), t.TempDir()
	source.put("a", "one")
	source.want(0, "snapshot", "create", "varve://tiles", "paper-2027")
	from, owner := filepath.Join(dir, "old-site.json"), filepath.Join(dir, "owner.json")
	source.want(0, "key", "create", "reader", "--read", "tiles", "--write-config", from)
	source.want(0, "ns", "set", "tiles", "--keep-versions", "10", "--yes")

	cluster := harness.Start(t, harness.Options{Nodes: 1})
	s := shell{t, cluster.Endpoints()[0], cluster.ConfigFile(), cluster.Client()}
	s.want(0, "key", "create", "owner", "--admin-of", "tiles", "--write-config", owner)
	shell{t, s.endpoint, owner, nil}.want(7, "mirror", "create", "tiles", "--from", from, "--once")
	s.want(2, "mirror", "create", "tiles")

	// The source's key fails once the mirror has been made.
	fleeting := filepath.Join(dir, "fleeting.json")
	source.want(0, "key", "create", "fleeting", "--read", "tiles", "--write-config", fleeting)
	failure := s.meddled(func(route string) {
		if route == "CreateNamespace" {
			source.want(0, "key", "rm", "fleeting")
		}
	}).want(7, "mirror", "create", "scratch", "--source", "tiles", "--from", fleeting, "--once", "--json")
	if !strings.Contains(failure, "at the source: ") || !strings.Contains(failure, "Repeat the command") {
		t.Errorf("a run that stops says %s", failure)
	}

	page, err := os.ReadFile("../../docs/mirrors.md")
	must(t, err)
	onMirrors, _, _ := strings.Cut(string(page), "\n## An off-site copy\n")
	script := ""
	for _, block := range regexp.MustCompile("(?s)```sh\n(.*?)```").FindAllStringSubmatch(onMirrors, -1) {
		script += block[1]
	}
	sh := exec.CommandContext(t.Context(), "sh", "-ec", script)
	sh.Dir, sh.Env = dir, []string{"VARVE_CONFIG=" + s.config, "PATH=" + filepath.Dir(harness.Binary("varve")) + ":" + os.Getenv("PATH")}
	output, err := sh.CombinedOutput()
	if err != nil || !strings.Contains(string(output), source.want(0, "snapshot", "cite", "tiles", "paper-2027")) || !strings.Contains(string(output), "tiles at https://") {
		t.Fatalf("%v: %s", err, output)
	}
	if left := result[[]client.Namespace](s, "mirror", "ls"); len(left) != 0 {
		t.Errorf("the mirrors are %v", left)
	}

	s.put("a", "two")
	s.want(0, "diff", "varve://tiles")
	s.want(0, "revert", "varve://tiles@~0")
	s.holds("varve://tiles/", "a=one")
}
