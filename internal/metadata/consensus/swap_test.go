package consensus

import (
	"context"
	"fmt"
	"slices"
	"testing"
	"testing/synctest"

	"github.com/tidewater-imaging/varve/internal/base/knownbug"
)

// duringSwap has the last voter share its vote with the node after it. Node 1 leads.
func duringSwap(t *testing.T, voters int, play func(s strictStage, outgoing, incoming int)) {
	t.Run(fmt.Sprint(voters, " voters"), func(t *testing.T) {
		synctest.Test(t, func(t *testing.T) {
			s := newStageOfOffices(t, voters, voters+1)
			s.beginSwap(voters)
			play(s, voters, voters+1)
		})
	})
	onStrictStage(t, voters, 9, 3, func(s strictStage) {
		s.beginSwap(voters)
		play(s, voters, voters+1)
	})
}

func (s strictStage) beginSwap(outgoing int) {
	incoming := outgoing + 1
	s.change((*Host).AddLearner, 1, id(incoming))
	must(s.t, s.host(incoming).Join(1, id(incoming)))
	for range 2 {
		s.change(func(h *Host, ctx context.Context, group uint64, member ReplicaID) error {
			return h.PromoteInPlaceOf(ctx, group, member, id(outgoing))
		}, 1, id(incoming))
	}
	s.letNode1Lead(incoming)
}

func (s strictStage) expectVotersBut(last, gone int) {
	s.t.Helper()
	var want []ReplicaID
	for _, n := range upTo(last) {
		if n != gone {
			want = append(want, id(n))
		}
	}
	s.commit(1, 3, 0)
	if status := s.status(s.leader(1), 1); !slices.Equal(status.Voters, want) || status.Incoming != 0 {
		s.t.Fatalf("want the voters %v, each with a vote: %+v", want, status)
	}
}

func TestAGroupOutlastsAVoterAndItsSuccessorAndThenRemovesEither(t *testing.T) {
	for _, voters := range []int{3, 5} {
		for _, gone := range []int{voters, voters + 1} {
			duringSwap(t, voters, func(s strictStage, outgoing, incoming int) {
				s.eventually("the one that goes leads", func() bool {
					s.host(s.leader(1)).Transfer(1, id(gone))
					return s.leader(1) == gone
				})
				for n := voters/2 + 2; n <= incoming; n++ {
					s.stop(n)
				}
				s.commit(1, 3, 0)
				s.change((*Host).Remove, 1, id(gone))
				s.expectVotersBut(incoming, gone)
				kept := outgoing + incoming - gone
				s.bringBack(kept)
				s.verify(1, 1, 2, kept)
			})
		}
	}
}

// The other two would be a majority of the members before, or of those after.
func TestHalfOfASharedVoteDecidesNothing(t *testing.T) {
	for _, half := range []int{3, 4} {
		duringSwap(t, 3, func(s strictStage, outgoing, incoming int) {
			s.cutOff(2, outgoing+incoming-half)
			commit := s.begin(1, 1, 0)
			if s.fresh(1, 1) == nil || <-commit == nil {
				s.t.Fatalf("nodes 1 and %d have decided alone", half)
			}
			s.staysLeaderless(1, half)
		})
	}
}

func TestAVoteStaysSharedAcrossRestartsAndRepeatedChanges(t *testing.T) {
	duringSwap(t, 3, func(s strictStage, outgoing, incoming int) {
		s.change((*Host).AddLearner, 1, id(incoming))
		s.change((*Host).Remove, 1, id(9))
		for _, n := range upTo(incoming) {
			s.stop(n)
			s.bringBack(n)
			s.awaitRecovered(n)
		}
		s.verify(1, upTo(incoming)...)
		s.stop(outgoing)
		s.stop(incoming)
		s.commit(1, 3, 0)
		s.verify(1, 1, 2)
	})
}

func TestAThirdVoterIsRemovedDuringASwap(t *testing.T) {
	duringSwap(t, 3, func(s strictStage, outgoing, incoming int) {
		s.stop(2)
		s.change((*Host).Remove, 1, id(2))
		s.expectVotersBut(incoming, 2)
		s.verify(1, 1, outgoing, incoming)
		s.stop(1)
		s.commit(1, 3, 0)
	})
}

func TestTwoVotersDoNotPartIfThatWouldCostTheMajority(t *testing.T) {
	duringSwap(t, 5, func(s strictStage, outgoing, incoming int) {
		for _, n := range []int{4, outgoing, incoming} {
			s.stop(n)
		}
		s.eventually("they are missed", func() bool { return s.fresh(1, 1) == nil && len(s.status(1, 1).CaughtUp) == 3 })
		if s.host(1).Remove(s.t.Context(), 1, id(4)) == nil {
			s.t.Fatal("three of six voters have removed a fourth")
		}
		s.commit(1, 3, 0)
	})
}

func TestAVoterThatGoesBackDuringASwapCatchesUp(t *testing.T) {
	for _, old := range []int{2, 3, 4} {
		duringSwap(t, 3, func(s strictStage, _, incoming int) {
			goBack := s.imageWhole(old)
			s.commit(1, 20, 0)
			s.verify(1, upTo(incoming)...)
			goBack()
			s.commit(1, 3, 0)
			s.verify(1, upTo(incoming)...)
		})
	}
}

func TestAnOldVoterWaitsForAVoterAndItsSuccessorThatHaveItsCommits(t *testing.T) {
	onStrictStage(t, 3, 9, 3, func(s strictStage) {
		s.beginSwap(3)
		s.stop(2)
		goBack := s.imageWhole(1, 5)
		s.commit(1, 5, 0)
		s.stop(3)
		s.stop(4)
		goBack()
		s.bringBack(2)
		s.staysInRecovery(1)
		s.staysLeaderless(1, 2)
		s.bringBack(3, 4)
		s.verify(1, upTo(4)...)
	})
}

func TestAVoterThatRestartsWhileAVoterAndItsSuccessorAreSilentRecovers(t *testing.T) {
	onStrictStage(t, 3, 9, 3, func(s strictStage) {
		s.beginSwap(3)
		s.stop(3)
		s.stop(4)
		s.commit(1, 3, 0)
		s.stop(2)
		s.bringBack(2)
		s.passTicks(2, silenceTicks+3*maxProbeTicks)
		knownbug.Expect(s.t, "restart-during-a-swap", s.status(2, 1).Recovering, "it waits for one of the pair, though the group has just committed without both")
		s.bringBack(3)
		s.awaitRecovered(2)
		s.commit(1, 3, 0)
		s.verify(1, 1, 2, 3)
	})
}
