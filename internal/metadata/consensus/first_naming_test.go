package consensus

import (
	"testing"
	"testing/synctest"

	"github.com/tidewater-imaging/varve/internal/base/transport"
	"github.com/tidewater-imaging/varve/internal/metadata/consensus/quorum"
)

// goBackToBeforeANaming has nodes 1, 2 and 4 hold five commands. Then 1 and 2 go back to before those, while 4 is marked down,
// and other nodes are presumed. It returns the last entry that the images have.
func (s strictStage) goBackToBeforeANaming(presumedThen ...int) (imaged uint64) {
	presume := func(nodes ...int) {
		set := quorum.StrictNotaries(peersOf(nodes), quorum.Silence{}, func(transport.Peer) string { return "" })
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
	s.offices[4].stop()
	presume(presumedThen...)
	goBack()
	s.bringBack(3)
	return imaged
}

func TestAGroupThatIsFoundedWithItsSetAsksThatWhateverItWouldPresume(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := strictStage{offices: map[int]*office{}}
		c := newCluster(t, 5, Config{})
		c.firstNotaries = strictSet("abcd", quorum.Silence{})
		s.stage = stageOn(c, 1, 2, 3)
		for _, n := range upTo(5) {
			s.offices[n] = s.openOffice(n)
		}
		s.goBackToBeforeANaming(1, 2, 3, 5)
		s.staysInRecovery(1)
		s.bringBack(4)
		s.expectLackOfCommits(1, 2, 3)
	})
}

func TestAGroupThatIsFoundedWithoutASetOutlastsImagesFromBeforeItsFirst(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newStageOfOffices(t, 3, 5)
		s.goBackToBeforeANaming(1, 2, 3, 5)
		s.staysInRecovery(1)
		s.bringBack(4)
		s.expectLackOfCommits(1, 2, 3)
	})
}

func TestAGroupWithoutASetGoesOnOnceTheNodeThatItWaitsForIsRemoved(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newStageOfOffices(t, 3, 5)
		s.stop(5)
		for _, node := range s.nodes[1:] {
			node.knows.presumed.Store(new(strictSet("abcd", quorum.Silence{})))
		}
		s.letNode1Lead(3)
		s.stop(3)
		s.bringBack(3)
		s.awaitRecovered(3)
		s.imageWhole(1, 2, 3)()
		s.staysInRecovery(1)
		if awaited := s.status(1, 1).WaitingFor; len(awaited) != 1 || awaited[0].Peer() != id(5).Peer() {
			t.Fatalf("it waits for %v", awaited)
		}
		for _, node := range s.nodes[1:] {
			node.knows.lost[5].Store(true)
		}
		s.letNode1Lead(3)
	})
}

// goBackToBeforeTheFourthMachine is for a group that presumes no set, as the root does. It names one while node 3 is away,
// and commits five commands. Nodes 1 and 2 then go back to before all that, and 3 returns while 4 and 5 are silent.
func (s strictStage) goBackToBeforeTheFourthMachine() {
	s.letNode1Lead(3)
	s.passTicks(1, 2)
	s.stop(3)
	goBack := s.imageWhole(1, 2)
	must(s.t, s.host(1).NameNotaries(s.t.Context(), 1, quorum.StrictNotaries(peersOf([]int{1, 2, 4, 5}), quorum.Silence{}, quorum.OneZone)))
	s.commit(1, 5, 0)
	for _, n := range []int{4, 5} {
		s.stop(n)
		s.offices[n].stop()
	}
	goBack()
	s.bringBack(3)
}

func TestAGroupThatPresumesNoSetOutlastsImagesFromBeforeItsFirstOnceItHasHeardOfAFourthMachine(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newStageOfOffices(t, 3, 5)
		for _, node := range s.nodes[1:] {
			node.knows.grown.Store(true)
		}
		s.goBackToBeforeTheFourthMachine()
		s.staysInRecovery(1)
		s.bringBack(4)
		s.bringBack(5)
		s.expectLackOfCommits(1, 2, 3)
	})
}

func TestOneVoterThatHasHeardOfAFourthMachineMakesTheOthersWait(t *testing.T) {
	for _, knower := range upTo(3) {
		synctest.Test(t, func(t *testing.T) {
			s := newStageOfOffices(t, 3, 5)
			s.nodes[knower].knows.grown.Store(true)
			s.goBackToBeforeTheFourthMachine()
			for _, n := range upTo(3) {
				s.staysInRecovery(n)
			}
			for _, node := range s.nodes[1:] {
				node.knows.grown.Store(true)
			}
			s.bringBack(4)
			s.bringBack(5)
			s.expectLackOfCommits(1, 2, 3)
		})
	}
}

// They hold and hear just what a cluster of three does after a power cut, which must go on with all that its disks have.
func TestThreeDisksThatHaveHeardOfNoFourthMachineGoOnAsAClusterOfThree(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newStageOfOffices(t, 3, 4)
		imaged := s.goBackToBeforeANaming()
		s.eventually("the leader has applied its log", func() bool { return s.fresh(s.leader(1), 1) == nil })
		if applied := s.applied(s.leader(1)); applied != imaged {
			t.Fatalf("the group goes on with %d commands, and its disks have %d", applied, imaged)
		}
	})
}
