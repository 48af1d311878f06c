package upgrade

import (
	"bytes"
	"maps"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tidewater-imaging/varve/internal/base/fuzztest"
	"github.com/tidewater-imaging/varve/test/harness"
)

func TestAFolderOfAnOlderReleaseIsRefusedUnchangedAndTheStepIsNamed(t *testing.T) {
	t.Parallel()
	for first, step := range map[build]string{format1: "varve mirror create", format2: string(format4), format3: string(format4)} {
		t.Run(string(first), func(t *testing.T) {
			t.Parallel()
			s := start(t, first, 1)
			s.create("tiles", oneCopy()).commit(put("a", "kept"))
			s.KillDev()
			node := s.Node("n1")
			before := fuzztest.TakeImage(t, vfs.Default, node.Dir)
			if result := harness.Run(t, harness.Command{Args: node.Command[1:]}); result.Exit == 0 || !strings.Contains(result.Stderr, step) {
				t.Errorf("want a refusal that names %s, but %v", step, result)
			}
			if !maps.EqualFunc(before, fuzztest.TakeImage(t, vfs.Default, node.Dir), bytes.Equal) {
				t.Error("the folder has changed")
			}
		})
	}
}
