package consensus

import (
	"strings"
	"testing"
	"testing/synctest"

	"github.com/tidewater-imaging/varve/internal/metadata/consensus/quorum"
)

// Nothing chooses a plain or wide set any more. But a group that has had no leader since the finish to level 2 still has one.

// wideSet bears so many disks that go back unnoticed. Its IDs are as level 1 wrote them: that number, and then four bits for the zone.
func wideSet(zones string, oldDisks int) (set quorum.Notaries) {
	for i, peer := range peersOf(upTo(len(zones))) {
		set = append(set, NewReplicaID(peer, uint32(oldDisks<<4|strings.IndexByte(zones, zones[i]))))
	}
	return set
}

// withAPlainSet has node 4 for the only notary.
func withAPlainSet(t *testing.T) strictStage {
	s := newStageOfOffices(t, 3, 5)
	s.nameSet(quorum.PlainNotaries(peersOf([]int{4})))
	s.letNode1Lead(3)
	return s
}

func TestAPlainSetNotesWhatAVoterLacksAndNothingElse(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := withAPlainSet(t)
		s.offices[4].hold(1)
		s.commit(1, 5, 0)
		s.stop(3)
		write := s.begin(1, 1, 0)
		s.awaitWaitingFor(1, 1, id(3))
		if len(write) > 0 && <-write == nil {
			t.Fatal("two voters have answered by themselves")
		}
		s.offices[4].hold()
		goBack := s.imageWhole(1, 2)
		s.commit(1, 5, 0)
		goBack()
		s.bringBack(3)
		s.expectLackOfCommits(1, 2, 3)
	})
}

func TestTwoOldVotersFromBeforeTheFirstStrictSetDoNotPassOverTheThird(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := withAPlainSet(t)
		goBack := s.imageWhole(2, 3)
		s.offices[4].deafen(1)
		s.name(0, 1, 2, 3, 5)
		s.commit(1, 5, 0)
		s.cutOff(1)
		goBack()
		s.staysInRecovery(2)
		s.staysLeaderless(2, 3)
		s.deliverAll()
		s.verify(1, 1, 2, 3)
	})
}

// Node 3 has missed the naming. It either runs on, or restarts.
func TestAnOldVoterAndAnOldNotaryOfAPlainSetHideNoCommitFromAVoterThatMissedTheNaming(t *testing.T) {
	for _, restarts := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			s := withAPlainSet(t)
			goBack := s.imageWhole(2, 4)
			s.cutOff(3)
			s.name(0, 1, 2, 3, 5)
			s.commit(1, 5, 0)
			s.cutOff(1)
			goBack()
			if restarts {
				s.stop(3)
				s.bringBack(3)
				s.staysInRecovery(3)
			}
			s.staysInRecovery(2)
			s.deliverAll()
			s.verify(1, 1, 2, 3)
		})
	}
}

func TestAGroupOutlastsAPlainSetsNotaryThatDiesAtTheNaming(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := withAPlainSet(t)
		s.stop(4)
		s.proposeNaming(1, setOf(0, 1, 2, 3, 4))
		s.passTicks(1, 2)
		must(t, <-s.begin(1, 1, 0))
		s.awaitNotaries(upTo(4), 1, 2, 3)
	})
}

func TestTwoVotersAndAnyThreeNotariesOfAWideSetCommitAndOldDisksThenWait(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newStageOfOffices(t, 3, 9)
		s.nameSet(wideSet("abcdefghi", 1))
		s.letNode1Lead(3)
		s.stop(3)
		goBack := s.imageWhole(1, 2)
		for _, away := range []offices{{s.offices[4], s.offices[5], s.offices[6]}, {s.offices[7], s.offices[8], s.offices[9]}} {
			away.hold(1, 2)
			s.commit(1, 3, 0)
			away.hold()
		}
		s.stop(4)
		s.stop(5)
		goBack()
		s.bringBack(3)
		s.expectLackOfCommits(1, 2, 3)
	})
}
