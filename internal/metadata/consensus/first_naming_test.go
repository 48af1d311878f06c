package consensus

import (
	"testing"
	"testing/synctest"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tidewater-imaging/varve/internal/base/errs"
	"github.com/tidewater-imaging/varve/internal/base/knownbug"
	"github.com/tidewater-imaging/varve/internal/base/transport"
	"github.com/tidewater-imaging/varve/proto/consensuspb"
)

// goBackToBeforeANaming has nodes 1, 2 and 4 hold five commands. Then 1 and 2 go back to before those, while 4 is marked down,
// and other nodes are presumed. It returns the last entry that the images have.
func (s strictStage) goBackToBeforeANaming(presumedThen ...int) (imaged uint64) {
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
		c.firstNotaries = strictSet("abcd", Silence{})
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
			node.knows.presumed.Store(new(strictSet("abcd", Silence{})))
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

// All three voters have maps of three machines, and so presume no set.
func TestImagesFromBeforeTheFourthMachineThatHearNothingOfItLoseNoCommit(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newStageOfOffices(t, 3, 4)
		imaged := s.goBackToBeforeANaming()
		s.eventually("the leader has applied its log", func() bool { return s.fresh(s.leader(1), 1) == nil })
		knownbug.Expect(t, "commit-before-the-first-naming", s.applied(s.leader(1)) == imaged, "the group goes on without five acknowledged commands")
	})
}

// atLevel1 has node 4 for the only notary.
func atLevel1(t *testing.T) strictStage {
	s := newStageOfOffices(t, 3, 5)
	s.name(4)
	s.letNode1Lead(3)
	return s
}

// recordLevel2 with false is for disks that go back to before the finish.
func (s strictStage) recordLevel2(recorded bool, nodes ...int) {
	for _, n := range nodes {
		s.nodes[n].knows.upgraded.Store(recorded)
	}
}

func (s strictStage) finishUpgrade(set ...int) {
	s.recordLevel2(true, upTo(5)...)
	strict := StrictNotaries(peersOf(set), Silence{}, func(transport.Peer) string { return "" })
	must(s.t, s.host(1).NameNotaries(s.t.Context(), 1, strict))
}

func TestTwoOldVotersFromBeforeTheFirstStrictSetHearOfItFromTheFormer(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := atLevel1(t)
		goBack := s.imageWhole(2, 3)
		s.offices[4].deafen(1)
		s.finishUpgrade(1, 2, 3, 5)
		s.commit(1, 5, 0)
		s.cutOff(1)
		s.recordLevel2(false, 2, 3)
		goBack()
		s.staysInRecovery(2)
		s.staysLeaderless(2, 3)
		s.deliverAll()
		s.verify(1, 1, 2, 3)
	})
}

// Node 3 has missed the naming, but not the finish. It either runs on, and must say so, or restarts, and must heed that itself.
func TestAnOldVoterAndAnOldNotaryFromBeforeTheFinishHideNoCommitFromAVoterThatMissedTheNaming(t *testing.T) {
	for _, restarts := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			s := atLevel1(t)
			goBack := s.imageWhole(2, 4)
			s.cutOff(3)
			s.finishUpgrade(1, 2, 3, 5)
			s.commit(1, 5, 0)
			s.cutOff(1)
			s.recordLevel2(false, 2, 4)
			if goBack(); restarts {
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

func TestAGroupOutlastsANotaryOfLevel1ThatDiesAtTheFinish(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := atLevel1(t)
		s.stop(4)
		s.recordLevel2(true, upTo(5)...)
		naming, err := (&consensuspb.Naming{Format: namingFormat, Notaries: strictSet("abcd", Silence{}).ToWire()}).MarshalVT()
		must(t, err)
		s.host(1).submit(1, &proposal{kind: entryNaming, data: naming, done: func(any, error) {}})
		s.passTicks(1, 2)
		must(t, <-s.begin(1, 1, 0))
		s.awaitNotaries(upTo(4), 1, 2, 3)
	})
}

func TestANotaryOfLevel2IsSilentToAVoterOfTheLastRelease(t *testing.T) {
	n := startQuietNotary(vfs.NewMem(), false)
	for _, upgraded := range []bool{false, true} {
		n.config.Upgraded = func() bool { return upgraded }
		question := &consensuspb.Note{Group: 7, Starts: []*consensuspb.Start{startToWire(id(1).Peer(), firstStart)}}
		if _, err := n.take(&consensuspb.Notes{Notes: []*consensuspb.Note{question}}, nil); errs.Is(err, errs.Unavailable) != upgraded {
			t.Errorf("a notary (upgraded: %v) gives %v", upgraded, err)
		}
	}
}
