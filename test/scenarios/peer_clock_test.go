package scenarios

import (
	"fmt"
	"net/http"
	"testing"
	"time"

	"github.com/tidewater-imaging/varve/test/harness"
)

// There is no bucket, so a URL that is taken gets 404.
func TestOnePeerWhoseClockIsAheadExpiresNoURL(t *testing.T) {
	t.Parallel()
	binary := harness.BuildWithShiftableClock(t)
	for nodes, want := range map[int]int{1: http.StatusNotFound, 2: http.StatusServiceUnavailable, 3: http.StatusNotFound} {
		t.Run(fmt.Sprint(nodes), func(t *testing.T) {
			t.Parallel()
			cluster := harness.Start(t, harness.Options{Nodes: nodes, Binary: binary})
			config, names := cluster.Config(), cluster.Names()
			signer := datedSigner{t, config.AccessKey, config.SecretKey, cluster.Node(names[0]).Address()}
			if nodes > 1 {
				cluster.ShiftClock(names[1], year)
			}
			// The gateway forgets the clocks that it has heard.
			cluster.Kill(names[0])
			cluster.Restart(names[0])
			cluster.AwaitMap()
			signer.want(http.StatusNotFound, "a URL that is good by every clock", signer.version2(time.Now().Add(2*year)))
			// A peer that is marked down has no say, so the URL may be taken where the clocks would be split.
			if got := signer.status("a good URL", signer.version4(time.Now(), time.Hour), want); got != want && got != http.StatusNotFound {
				t.Errorf("a good URL gave %d", got)
			}
			signer.want(http.StatusForbidden, "an expired URL", signer.version4(time.Now().Add(-2*time.Hour), time.Hour))
		})
	}
}
