package python

import (
	"os/exec"
	"path/filepath"
	"regexp"
	"testing"

	"github.com/tidewater-imaging/varve/test/harness"
)

// These libraries want other versions than the rest, so each has a folder of its own.
func TestOtherLibrariesHideNoFailure(t *testing.T) {
	t.Parallel()
	if output, err := exec.CommandContext(t.Context(), "../../scripts/need-fsspec.sh").CombinedOutput(); err != nil {
		t.Fatalf("%v\n%s", err, output)
	}
	installed := install(t, harness.Start(t, harness.Options{Nodes: 1}))
	for name, expect := range map[string]func(*testing.T, string){
		"dask_tasks": func(t *testing.T, output string) {
			// The task cannot be failed for a file that something still holds. The script has seen that it is not published.
			if !regexp.MustCompile(`varve: .*/held was not published`).MatchString(output) {
				t.Errorf("the worker ends without naming the file that was never closed:\n%s", output)
			}
		},
		"zarr_2_over_s3fs": func(*testing.T, string) {}, // The script checks all.
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			libraries, err := filepath.Abs("../../.tools/for-" + name)
			must(t, err)
			output, err := python{site: installed.site + ":" + libraries, config: installed.config}.command(t, "tests/"+name+".py").CombinedOutput()
			if err != nil {
				t.Fatalf("%v\n%s", err, output)
			}
			expect(t, string(output))
		})
	}
}
