package python

import (
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/tidewater-imaging/varve/internal/cli/dev"
	"github.com/tidewater-imaging/varve/test/harness"
)

// asScript joins a page's blocks of shell and of Python, in their order.
func asScript(page string) (script string) {
	for _, block := range regexp.MustCompile("(?s)```(sh|python)\n(.*?)```").FindAllStringSubmatch(page, -1) {
		if block[1] == "python" {
			block[2] = "python <<'END'\n" + block[2] + "END\n"
		}
		script += block[2]
	}
	return script
}

func TestTheRecipesWorkAsTheyAreWritten(t *testing.T) {
	t.Parallel()
	page, err := os.ReadFile("../../docs/recipes.md")
	must(t, err)
	tools, err := filepath.Abs("../../.tools")
	must(t, err)
	c := harness.Start(t, harness.Options{Nodes: 1, ServeArgs: []string{"--txn-ttl", "5m"}})
	file, err := dev.ReadClusterFile(filepath.Join(c.Dir(), dev.ClusterFileName))
	must(t, err)

	bash := exec.CommandContext(t.Context(), "bash", "-exo", "pipefail", "-c", asScript(string(page)))
	bash.Dir = t.TempDir()
	bash.Env = append(install(t, c).command(t).Env,
		"PATH="+strings.Join([]string{filepath.Dir(harness.Binary("varve")), tools + "/python/bin", tools, os.Getenv("PATH")}, ":"),
		"AWS_ENDPOINT_URL="+file.S3Endpoint, "AWS_ACCESS_KEY_ID="+c.Config().AccessKey, "AWS_SECRET_ACCESS_KEY="+c.Config().SecretKey,
		"AWS_EC2_METADATA_DISABLED=true")
	if output, err := bash.CombinedOutput(); err != nil {
		t.Fatalf("%v:\n%s", err, output)
	}
	for _, written := range []string{"2027/soundings.csv", "2027/depth.tif", "casts/", "warehouse/"} {
		c.Varve("verify", "varve://tiles/"+written).OK(t)
	}
}
