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
