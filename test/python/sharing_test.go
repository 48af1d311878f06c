package python

import (
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/tidewater-imaging/varve/internal/cli/dev"
	"github.com/tidewater-imaging/varve/test/harness"
)

func TestThePageOnSharingWorksAsItIsWritten(t *testing.T) {
	t.Parallel()
	page, err := os.ReadFile("../../docs/sharing.md")
	must(t, err)
	tools, err := filepath.Abs("../../.tools")
	must(t, err)
	c := harness.Start(t, harness.Options{Nodes: 1})
	file, err := dev.ReadClusterFile(c.ConfigFile())
	must(t, err)

	bash := exec.CommandContext(t.Context(), "bash", "-exo", "pipefail", "-c", asScript(string(page))+"diff -r survey review && diff -r survey copy")
	bash.Dir = t.TempDir()
	bash.Env = append(install(t, c).command(t).Env,
		"PATH="+strings.Join([]string{filepath.Dir(harness.Binary("varve")), tools + "/python/bin", tools, os.Getenv("PATH")}, ":"), "AWS_ENDPOINT_URL="+file.S3Endpoint)
	if output, err := bash.CombinedOutput(); err != nil || !strings.Contains(string(output), `howpublished  = {\url{`+file.S3Endpoint+"/_pub/tiles/paper-2027/}}") {
		t.Fatalf("%v:\n%s", err, output)
	}
}
