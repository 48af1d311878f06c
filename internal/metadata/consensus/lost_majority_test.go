package consensus

import (
	"testing"
	"testing/synctest"

	"github.com/tidewater-imaging/varve/internal/metadata/consensus/notary"
	"github.com/tidewater-imaging/varve/internal/metadata/tables/disktest"
)

func TestAGroupWithAnEmptiedDiskBesideAnUnseenRollbackWaits(t *testing.T) {
	s, _ := newNotarisedStage(t, 3, Config{})
	s.stop(3)
	image := s.image(2)
	s.commit(1, 5, 0)
	s.verify(1, 1, 2)
	s.expectWaitBesideAnEmptiedDisk(image)
}

func TestAGroupWithAnEmptiedDiskBesideAnImageFromBeforeAMoveWaits(t *testing.T) {
	s, _ := newNotarisedStage(t, 3, Config{})
	s.stop(3)
	image := s.image(2)
	s.change((*Host).AddLearner, 1, id(6))
	must(t, s.host(6).Join(1, id(6)))
	s.change((*Host).Promote, 1, id(6))
	s.change((*Host).Remove, 1, id(3))
	s.commit(1, 5, 0)
	s.verify(1, 1, 2, 6)
	s.stop(6)
	s.expectWaitBesideAnEmptiedDisk(image)
}

// The three disks hold just what they would after the loss of one, when the group must go on. The guarantees end here.
func TestAGroupWithNoNotariesLosesOnlyWhatAnEmptiedDiskAndAnUnseenRollbackAloneHad(t *testing.T) {
	s := newStage(t, 3, Config{}, 1, 2, 3)
	s.commit(1, 3, 0)
	s.verify(1, 1, 2, 3)
	s.stop(3)
	image, imaged := s.image(2), s.applied(2)
	s.commit(1, 5, 0)
	s.verify(1, 1, 2)
	s.stop(1)
	s.lose(1)
	s.rollBack(2, image, true)
	s.restart(3, true)
	if applied := s.applied(s.leader(1)); applied != imaged {
		t.Errorf("the group goes on with %d commands, and its disks have %d", applied, imaged)
	}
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

func (s *stage) expectWaitBesideAnEmptiedDisk(image *disktest.FS) {
	s.stop(1)
	s.lose(1)
	s.rollBack(2, image, true)
	s.restart(3, true)
	s.expectLackOfCommits(2, 3)
}

// lose lets every node know that one's disk is gone.
func (s *stage) lose(n int) {
	for _, node := range s.nodes[1:] {
		node.knows.lost[n].Store(true)
	}
}

// expectLackOfCommits checks that the nodes say so, count as stopped for a recovery, and elect nobody.
func (s *stage) expectLackOfCommits(nodes ...int) {
	s.t.Helper()
	for _, n := range nodes {
		s.eventually("it says that commits are lacking", func() bool {
			remains, _ := s.host(n).Remains(1)
			return s.status(n, 1).LacksCommits && remains.Stopped
		})
	}
	s.staysLeaderless(nodes...)
}

func TestTwoOldVotersWaitUntilOneHasItsDiskBack(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s, _ := newNotarisedStage(t, 3, Config{})
		s.stop(3)
		first, second := s.image(1), s.image(2)
		s.commit(1, 5, 0)
		s.stop(1)
		s.stop(2)
		right := s.nodes[1].fs
		s.rollBack(1, first, true)
		s.rollBack(2, second, true)
		s.restart(3, true)
		s.expectLackOfCommits(1, 2, 3)
		s.rollBack(1, right, true)
		s.verify(1, 1, 2, 3)
		s.eventually("nothing is lacking", func() bool { return !s.status(2, 1).LacksCommits && !s.status(3, 1).LacksCommits })
	})
}

// Node 2 recovers on the word of node 1, which goes back too before it has passed the entries on. Node 3 never restarts.
func TestAVoterThatIsBelowItsFloorSparesNobodyTheNotaries(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s, _ := newNotarisedStage(t, 3, Config{})
		s.cutOff(3)
		first, second := s.image(1), s.image(2)
		s.commit(1, 5, 0, 3)
		s.deliver(func(l letter) bool { return l.message.Probe != nil || l.message.Answer != nil })
		s.rollBack(2, second, true)
		s.awaitRecovered(2)
		s.rollBack(1, first, true)
		s.deliverAll()
		s.expectLackOfCommits(1, 2)
		s.staysLeaderless(3)
	})
}

func TestVotersThatRestartTogetherWaitForTheirNotaryAndNameIt(t *testing.T) {
	remedies := map[string]func(*stage, offices){
		"it answers":            func(_ *stage, o offices) { o.hold() },
		"it cannot save":        func(_ *stage, o offices) { o.jam(); o.hold() },
		"it has lost its notes": func(_ *stage, o offices) { o.loseNotes(); o.hold() },
		"it is removed":         func(s *stage, o offices) { o.each(func(o *office) { s.lose(o.node) }) },
		"it is given up": func(s *stage, o offices) {
			for n := 1; n <= 3; n++ {
				o.each(func(o *office) { s.host(n).GiveUp(1, id(o.node).Peer()) })
			}
		},
	}
	for name, remedy := range remedies {
		t.Run("until "+name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				s, o := newStageBearing(t, 3, 0, Config{})
				o.hold(1, 2, 3)
				s.restartTogether(1, 2, 3)
				for n := 1; n <= 3; n++ {
					s.staysInRecovery(n)
					s.awaitWaitingFor(n, 1, o.ids()...)
				}
				remedy(s, o)
				s.commit(1, 1, 0)
				s.verify(1, 1, 2, 3)
			})
		})
	}
}

func (s *stage) restartTogether(nodes ...int) {
	for _, n := range nodes {
		s.stop(n)
	}
	for _, n := range nodes {
		s.restart(n, true)
	}
}

func TestVotersThatRestartOneAtATimeNeedNoNotary(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s, o := newStageBearing(t, 3, 0, Config{})
		s.endNotaries(o)
		for n := 1; n <= 3; n++ {
			s.restartTogether(n)
			s.commit(1, 1, 0)
		}
	})
}

func TestANotaryThatCannotSaveStillTellsOfWhatTwoOldVotersLack(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s, o := newNotarisedStage(t, 3, Config{})
		s.stop(3)
		image := s.image(2)
		s.commit(1, 5, 0)
		o.jam()
		s.expectWaitBesideAnEmptiedDisk(image)
	})
}

func TestTheVotersOfAnEraThatHasEndedServeNothingWhenTheyAllComeBack(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s, o := newNotarisedStage(t, 3, Config{})
		for _, member := range o.ids() {
			_, err := notary.Fence(t.Context(), s.mesh.Net(6), member.Peer(), 1, 1)
			must(t, err)
		}
		s.restartTogether(1, 2, 3)
		s.staysInRecovery(1)
		s.staysLeaderless(1, 2, 3)
	})
}

func TestFiveVotersThatRestartTogetherNeedOneNotaryOfTwo(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s, o := newStageBearing(t, 5, 2, Config{})
		s.name(1, upTo(7)...)
		s.commit(1, 1, 0)
		s.verify(1, 1, 2, 3, 4, 5)
		s.stop(7)
		o.hold(1, 2, 3, 4, 5)
		s.restartTogether(1, 2, 3, 4, 5)
		s.staysInRecovery(1)
		o.hold()
		s.commit(1, 1, 0)
	})
}
