package consensus

import "testing"

// Nodes 1, 2 and 4 hold the commit, the first two in their logs. So the notary of node 2 has never heard of it.
func TestAVotersNotaryDoesNotVouchForWhatOnlyItsLostLogHeld(t *testing.T) {
	onStrictStage(t, 3, 4, 0, func(s strictStage) {
		s.cutOff(3)
		s.offices[2].deafen(1)
		s.offices[3].deafen(1)
		s.commit(1, 1, 0, 3)
		s.stop(1)
		s.stop(4)
		if _, loss := s.host(3).Weigh(s.t.Context(), 1, Refounding{Era: 1}); loss.None {
			s.t.Error("a survivor that lacks an acknowledged commit says that nothing is lost")
		}
	})
}

// Nodes 1, 2, 4, 5 and 6 hold the commit. If the voters' nodes counted as answering, the set would bear the silence of the rest.
func TestAVotersNotaryDoesNotHelpToProveThatNothingIsLost(t *testing.T) {
	onStrictStage(t, 3, 6, 2, func(s strictStage) {
		s.cutOff(3)
		for _, n := range upTo(3) {
			s.offices[n].deafen(1)
		}
		goBack := s.imageWhole(6)
		s.commit(1, 1, 0, 3)
		s.stop(4)
		s.stop(5)
		goBack()
		if _, loss := s.host(3).Weigh(s.t.Context(), 1, Refounding{Era: 1}); loss.None {
			s.t.Error("a survivor that lacks an acknowledged commit says that nothing is lost")
		}
	})
}

// The commit lies on two voters, which are lost, and on as few notaries as it may, which go back.
func TestOldNotariesDoNotProveThatNothingIsLost(t *testing.T) {
	for silent := range 2 {
		nodes, holders := 6+silent, []int{4, 5}[:1+silent]
		onStrictStage(t, 3, nodes, silent, func(s strictStage) {
			s.cutOff(3)
			for _, n := range append(upTo(nodes)[3+len(holders):], 3) {
				s.offices[n].deafen(1)
				s.offices[n].hold(2)
			}
			goBack := s.imageWhole(holders...)
			s.commit(1, 1, 0, 3)
			s.stop(1)
			s.stop(2)
			goBack()
			if _, loss := s.host(3).Weigh(s.t.Context(), 1, Refounding{Era: 1}); loss.None {
				s.t.Error("a survivor that lacks an acknowledged commit says that nothing is lost")
			}
		})
	}
}

func TestASetThatBearsTheSilenceOfTwoVotersProvesThatNothingIsLost(t *testing.T) {
	onStrictStage(t, 3, 9, 2, func(s strictStage) {
		s.stop(1)
		s.stop(2)
		if _, loss := s.host(3).Weigh(s.t.Context(), 1, Refounding{Era: 1}); !loss.None {
			s.t.Errorf("a survivor that has every commit says %+v", loss)
		}
	})
}
