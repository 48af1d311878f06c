package consensus

import (
	"testing"
	"testing/synctest"

	"github.com/tidewater-imaging/varve/internal/base/errs"
	"github.com/tidewater-imaging/varve/internal/base/knownbug"
	"github.com/tidewater-imaging/varve/internal/base/transport"
	"github.com/tidewater-imaging/varve/proto/consensuspb"
)

// goBackToBeforeANaming has nodes 1, 2 and 4 hold five commands. Then 1 and 2 go back to before those, while 4 is marked down,
// and so is no longer presumed. It returns the last entry that the images have.
func (s strictStage) goBackToBeforeANaming() (imaged uint64) {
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
	presume(1, 2, 3, 5)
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
		s.goBackToBeforeANaming()
		s.staysInRecovery(1)
		s.bringBack(4)
		s.expectLackOfCommits(1, 2, 3)
	})
}

func TestAGroupThatIsFoundedWithoutASetOutlastsImagesFromBeforeItsFirst(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newStageOfOffices(t, 3, 5)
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

func (s strictStage) nameWithoutATrial(set Notaries) {
	naming, err := (&consensuspb.Naming{Format: namingFormat, Notaries: set.ToWire()}).MarshalVT()
	must(s.t, err)
	s.host(1).submit(1, &proposal{kind: entryNaming, data: naming, done: func(any, error) {}})
}

func TestTwoOldVotersFromBeforeTheFirstStrictSetHearOfItFromTheFormer(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := atLevel1(t)
		goBack := s.imageWhole(2, 3)
		s.offices[4].hold(1)
		s.nameWithoutATrial(strictSet("abcd", Silence{}))
		if s.passTicks(1, 2); Notaries(s.status(1, 1).Notaries).Strict() {
			t.Fatal("the naming counts before the former notary has it")
		}
		s.offices[4].hold()
		s.commit(1, 5, 0)
		s.cutOff(1)
		goBack()
		s.staysInRecovery(2)
		s.staysLeaderless(2, 3)
		s.deliverAll()
		s.verify(1, 1, 2, 3)
	})
}

func TestAGroupKeepsASetOfLevel1ThatCannotNoteItsSuccessorUntilThatIsGone(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := atLevel1(t)
		s.offices[4].jam()
		set := StrictNotaries(peersOf([]int{1, 2, 3, 5}), Silence{}, func(transport.Peer) string { return "" })
		if err := s.host(1).NameNotaries(t.Context(), 1, set); !errs.Is(err, errs.Unavailable) {
			t.Fatalf("the naming gave %v", err)
		}
		s.commit(1, 1, 0)
		s.nodes[1].knows.lost[4].Store(true)
		s.eventually("the set is named", func() bool {
			return s.host(1).NameNotaries(t.Context(), 1, set) == nil
		})
		s.commit(1, 1, 0)
	})
}

func TestAGroupOutlastsANotaryOfLevel1ThatDiesJustAfterItsTrial(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := atLevel1(t)
		s.stop(4)
		s.nameWithoutATrial(strictSet("abcd", Silence{}))
		s.passTicks(1, 2*unnotedTicks)
		knownbug.Expect(t, "one-death-at-the-finish-stops-every-group", <-s.begin(1, 1, 0) != nil, "three voters that run wait for their former notary")
		s.bringBack(4)
		s.commit(1, 1, 0)
	})
}
