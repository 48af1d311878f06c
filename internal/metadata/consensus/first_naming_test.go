package consensus

import (
	"testing"
	"testing/synctest"

	"github.com/tidewater-imaging/varve/internal/base/knownbug"
	"github.com/tidewater-imaging/varve/internal/base/transport"
)

// Node 4 holds the commits. It is marked down meanwhile, and so is no longer presumed.
func TestWhatAGroupCommitsBeforeItsFirstNamingOutlastsAChangeOfThePresumedSet(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newStageOfOffices(t, 3, 5)
		presume := func(nodes ...int) {
			set := StrictNotaries(peersOf(nodes), Silence{}, func(transport.Peer) string { return "" })
			for _, node := range s.nodes[1:] {
				node.knows.presumed.Store(&set)
			}
		}
		presume(1, 2, 3, 4)
		s.letNode1Lead(3)
		s.passTicks(1, 2)
		s.stop(3)
		goBack, imaged := s.imageWhole(1, 2), s.applied(1)
		s.commit(1, 5, 0)
		s.stop(4)
		presume(1, 2, 3, 5)
		goBack()
		s.bringBack(3)
		s.eventually("the leader has applied its log", func() bool { return s.fresh(s.leader(1), 1) == nil })
		knownbug.Expect(t, "commit-before-the-first-naming", s.applied(s.leader(1)) == imaged, "the group goes on without five acknowledged commands")
	})
}
