package upgrade

import (
	"bytes"
	"testing"

	"github.com/tidewater-imaging/varve/internal/base/knownbug"
)

func TestAKeyedCopyBetweenNamespacesIsReplayedByTheLastReleasesCommandLine(t *testing.T) {
	t.Parallel()
	old := start(t, format5, 1)
	old.create("raw", object{}).commit(put("a", "1"))
	old.create("tiles", object{})
	operator := *old
	operator.build = thisBuild
	cp := []string{"cp", "varve://raw/a", "varve://tiles/a", "--key", "job"}
	operator.command(cp...)
	output, _ := old.commandLine(cp).CombinedOutput()
	knownbug.Expect(t, "keyed-repeat-across-the-upgrade-is-invalid", bytes.Contains(output, []byte("use a new key")), "a true repeat is told to use a new key")
}
