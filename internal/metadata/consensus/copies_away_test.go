package consensus

import (
	"testing"

	"github.com/tidewater-imaging/varve/internal/base/knownbug"
)

// Nobody has taken a side: the replica that is right has only crashed.
func TestWrongRowsAndTheirCopyStayInDoubtWhileTheRightReplicaIsAway(t *testing.T) {
	c, source, right := withCopiedVoter(t, true)
	c.restartComparing()
	c.eventually("the two are in doubt", func() bool { return c.status(source, 1).Disputed && c.status(3, 1).Disputed })
	c.crash(right, 0, nil)
	c.commit(1, 1, 0)
	since := max(c.status(source, 1).Applied, c.status(3, 1).Applied)
	c.eventually("they have compared without it", func() bool {
		c.commit(1, 1, 0)
		return c.host(source).replica(1).digests.compared.Load() > since
	})
	knownbug.Expect(t, "copy-ends-a-dispute", !c.status(source, 1).Disputed, "wrong rows and their copy are no longer in doubt once the right replica has crashed")
}
