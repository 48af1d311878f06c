package upgrade

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"github.com/tidewater-imaging/varve/test/harness"
)

func TestAFlippedBitInTheTablesOfTheLastReleaseIsDamageLikeAnyOther(t *testing.T) {
	t.Parallel()
	for name, part := range map[string]struct {
		files   string
		fromEnd int
	}{"the format's number in a footer": {"*.sst", 12}, "the manifest's last record": {"MANIFEST-*", 20}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := start(t, lastRelease, 3)
			k := s.stock("tiles", striped())
			s.StopDev()
			paths, err := filepath.Glob(filepath.Join(s.Node("n3").Dir, "meta", "tables", part.files))
			must(t, err)
			data, err := os.ReadFile(paths[len(paths)-1])
			must(t, err)
			data[len(data)-part.fromEnd] ^= 1
			must(t, os.WriteFile(paths[len(paths)-1], data, 0o600))

			s.startAs(thisBuild)
			s.wantFacts()
			k.finish()
			harness.Eventually(t, "the node to hold its replicas again", func() error {
				if s.NodeMetric("n3", "varve_replicas") != 2 || s.call("Status", object{})["health"] == "error" {
					return errors.New("it does not")
				}
				return nil
			})
			s.compareReplicas([]object{{"name": k.name}})
		})
	}
}
