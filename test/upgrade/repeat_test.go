package upgrade

import (
	"fmt"
	"testing"
)

func TestAKeyedCopyBetweenNamespacesIsReplayedByEitherReleasesCommandLine(t *testing.T) {
	t.Parallel()
	for _, cluster := range []build{lastRelease, thisBuild} {
		t.Run(string(cluster), func(t *testing.T) {
			t.Parallel()
			s := start(t, cluster, 1)
			s.create("raw", object{}).commit(put("a", "1"))
			s.create("tiles", object{})
			for i, builds := range [][]build{{thisBuild, lastRelease}, {lastRelease, thisBuild}} {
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
