package consensus

import (
	"testing"

	"github.com/tidewater-imaging/varve/internal/metadata/tables/disktest"
)

// In the first two of these the two nodes that are left hold, byte for byte, what they would if node 2 had only crashed when its
// image was made, and node 1 had lost its disk before any more commits. That group must go on (bug 42).

func TestAnEmptiedDiskBesideAnUnseenRollbackLosesCommits(t *testing.T) {
	s := newStage(t, 3, Config{}, 1, 2, 3)
	s.stop(3)
	image, imaged := s.image(2), s.applied(2)
	s.commit(1, 5, 0)
	s.verify(1, 1, 2)
	s.expectLossBackTo(imaged, image)
}

func TestAnEmptiedDiskBesideAnImageFromBeforeAMoveLosesCommits(t *testing.T) {
	s := newStage(t, 4, Config{}, 1, 2, 3)
	s.stop(3)
	image, imaged := s.image(2), s.applied(2)
	s.change((*Host).AddLearner, 1, id(4))
	must(t, s.host(4).Join(1, id(4)))
	s.change((*Host).Promote, 1, id(4))
	s.change((*Host).Remove, 1, id(3))
	s.commit(1, 5, 0)
	s.verify(1, 1, 2, 4)
	s.stop(4)
	s.expectLossBackTo(imaged, image)
}

// Node 2 has forgotten nothing, but would hold the same if it had gone back to an image, and node 3 alone had later commits.
func TestAGroupWithNoNotariesWaitsWhenOneVoterIsAwayAndAnotherOnlyRestarts(t *testing.T) {
	s := newStage(t, 3, Config{}, 1, 2, 3)
	s.stop(3)
	s.stop(2)
	s.restart(2, true)
	s.staysInRecovery(2)
	s.awaitWaitingFor(2, 1, id(3))
	s.restart(3, true)
	s.verify(1, 1, 2, 3)
}

// expectLossBackTo does not count the commands that were asked for, since one that met a change of leader is applied beside its retry.
func (s *stage) expectLossBackTo(imaged uint64, image *disktest.FS) {
	if acknowledged := s.applied(1); acknowledged < imaged+5 {
		s.t.Fatalf("the image has %d commands, and the group only %d", imaged, acknowledged)
	}
	s.stop(1)
	s.nodes[2].knows.lost[1].Store(true)
	s.nodes[3].knows.lost[1].Store(true)
	s.rollBack(2, image, true)
	s.restart(3, true)
	if applied := s.applied(s.leader(1)); applied != imaged {
		s.t.Fatalf("the group goes on with %d commands, and the image has %d", applied, imaged)
	}
}
