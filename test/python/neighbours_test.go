package python

import (
	"os/exec"
	"path/filepath"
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
	for _, name := range []string{"dask_tasks", "zarr_2_over_s3fs"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			libraries, err := filepath.Abs("../../.tools/for-" + name)
			must(t, err)
			python{site: installed.site + ":" + libraries, config: installed.config}.run(t, "tests/"+name+".py")
		})
	}
}
