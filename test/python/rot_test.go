package python

import (
	"testing"

	"github.com/tidewater-imaging/varve/test/harness"
)

func TestPublishingALargeFileAgainHealsRotThatNothingHasMet(t *testing.T) {
	t.Parallel()
	c := harness.Start(t, harness.Options{Nodes: 3, ServeArgs: []string{"--txn-ttl", "5m"}})
	install(t, c).run(t, "tests/unseen_rot.py", c.Dir())
}
