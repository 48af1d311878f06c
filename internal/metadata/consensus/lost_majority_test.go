package consensus

import (
	"testing"

	"github.com/tidewater-imaging/varve/internal/base/knownbug"
	"github.com/tidewater-imaging/varve/internal/metadata/tables/disktest"
)

// In each of these the two nodes that are left hold, byte for byte, what they would if node 2 had only crashed when its
// image was made, and node 1 had lost its disk before any more commits. That group must go on (bug 42).

func TestAnEmptiedDiskBesideAnUnseenRollbackLosesCommits(t *testing.T) {
	s := newStage(t, 3, Config{}, 1, 2, 3)
	s.stop(3)
	image := s.image(2)
	s.commit(1, 5, 0)
	s.verify(1, 1, 2)
	s.expectLossOf(5, image)
}

func TestAnEmptiedDiskBesideAnImageFromBeforeAMoveLosesCommits(t *testing.T) {
	s := newStage(t, 4, Config{}, 1, 2, 3)
	s.stop(3)
	image := s.image(2)
	s.change((*Host).AddLearner, 1, id(4))
	must(t, s.host(4).Join(1, id(4)))
	s.change((*Host).Promote, 1, id(4))
	s.change((*Host).Remove, 1, id(3))
	s.commit(1, 5, 0)
	s.verify(1, 1, 2, 4)
	s.stop(4)
	s.expectLossOf(5, image)
}

func (s *stage) expectLossOf(commands uint64, image *disktest.FS) {
	acknowledged := s.applied(1)
	s.stop(1)
	s.nodes[2].knows.lost[1].Store(true)
	s.nodes[3].knows.lost[1].Store(true)
	s.rollBack(2, image, true)
	s.restart(3, true)
	knownbug.Expect(s.t, "42", s.applied(s.leader(1)) == acknowledged-commands, "a group whose majority is one emptied disk and one unseen image goes on without their commits")
}
