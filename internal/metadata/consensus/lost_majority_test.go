package consensus

import (
	"slices"
	"testing"

	"github.com/tidewater-imaging/varve/internal/base/knownbug"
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
func TestAGroupWaitsWhenOneVoterIsAwayAndAnotherOnlyRestarts(t *testing.T) {
	s := newStage(t, 3, Config{}, 1, 2, 3)
	s.stop(3)
	s.stop(2)
	s.restart(2, true)
	s.eventually("node 1 has answered", func() bool {
		status := s.status(2, 1)
		return !status.Recovering || slices.Equal(status.WaitingFor, []ReplicaID{id(3)})
	})
	s.passTicks(2, 6*electionTicks)
	knownbug.Expect(t, "away-and-restarted", slices.Equal(s.status(2, 1).WaitingFor, []ReplicaID{id(3)}), "two sound voters of three wait for the third")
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
	knownbug.Expect(s.t, "emptied-beside-rolled-back", s.applied(s.leader(1)) == imaged, "a group whose majority is one emptied disk and one unseen image goes on without their commits")
}
