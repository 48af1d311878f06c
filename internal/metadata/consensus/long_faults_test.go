package consensus

import (
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/tidewater-imaging/varve/internal/metadata/tables/disktest"
)

// Node 3's files are whole throughout, so one disk has gone back and none is lost.
func TestAGroupWithAReadErrorThatOutlastsTheTimeoutBesideAnUnseenRollbackWaits(t *testing.T) {
	s, _ := newNotarisedStage(t, 3, Config{Heal: true})
	s.stop(1)
	image := s.image(2)
	s.commit(1, 5, 0)
	s.verify(1, 2, 3)
	s.stop(2)
	s.stop(3)
	unreadable := s.openWithBadReads("/log/")
	s.rollBack(2, image, true)
	s.restart(1, true)
	s.staysLeaderless(1, 2)
	unreadable.Despair() // As its node does after two minutes.
	s.expectLackOfCommits(1, 2)
}

// A file system that copies on write needs room even to overwrite, and this one has no ballast left.
func TestAGroupThatRestartsWaitsForAVoterThatHasNoRoomToSaveTheStarts(t *testing.T) {
	s := newStage(t, 3, Config{}, 1, 2, 3)
	s.commit(1, 5, 0)
	s.stop(2)
	s.stop(3)
	s.nodes[1].fs.SetHook(func(_ disktest.Op, path string) error {
		if strings.Contains(path, startsSuffix) {
			return syscall.ENOSPC
		}
		return nil
	})
	s.restart(2, true)
	s.restart(3, true)
	waits := func(n int) bool {
		s.eventually("it waits for the full voter alone, if at all", func() bool {
			status := s.status(n, 1)
			return !status.Recovering || slices.Equal(status.WaitingFor, []ReplicaID{id(1)})
		})
		s.passTicks(n, 2*maxProbeTicks)
		return s.status(n, 1).Recovering
	}
	if !waits(2) || !waits(3) {
		t.Fatal("a voter has helped a start that it will not remember")
	}
	s.nodes[1].fs.SetHook(nil)
	s.commit(1, 1, 0)
	s.verify(1, 1, 2, 3)
}
