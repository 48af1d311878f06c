package upgrade

import (
	"bytes"
	"fmt"
	"testing"

	"github.com/tidewater-imaging/varve/internal/base/knownbug"
)

func TestAKeyedCopyBetweenNamespacesIsReplayedByEitherReleasesCommandLine(t *testing.T) {
	t.Parallel()
	for _, cluster := range []build{format5, thisBuild} {
		t.Run(string(cluster), func(t *testing.T) {
			t.Parallel()
			s := start(t, cluster, 1)
			s.create("raw", object{}).commit(put("a", "1"))
			s.create("tiles", object{})
			for i, builds := range [][]build{{thisBuild, format5}, {format5, thisBuild}} {
				for run, b := range builds {
					operator := *s
					operator.build = b
					answer := operator.command("cp", "varve://raw/a", "varve://tiles/a", "--key", fmt.Sprint("job-", i))
					if fmt.Sprint(answer["version"]) != fmt.Sprint(i+1) || (answer["replayed"] == true) != (run == 1) {
						t.Errorf("run %d of %v gives %v", run+1, builds, answer)
					}
				}
			}
		})
	}
}

func TestAKeyedCopyBelowLevelTwoIsReplayedThoughItsSourceHasChanged(t *testing.T) {
	t.Parallel()
	s := start(t, format5, 1)
	raw := s.create("raw", object{})
	raw.commit(put("a", "1"))
	s.create("tiles", object{})
	operator := *s
	operator.build = thisBuild
	cp := []string{"cp", "varve://raw/a", "varve://tiles/a", "--key", "job"}
	operator.command(cp...)
	raw.commit(put("a", "2"))
	output, _ := operator.commandLine(cp).CombinedOutput()
	knownbug.Expect(t, "keyed-repeat-across-the-upgrade-is-invalid", bytes.Contains(output, []byte("use a new key")), "a true repeat is told to use a new key")
}
