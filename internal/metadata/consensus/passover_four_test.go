package consensus

import "testing"

func TestFourVotersThatAreNotariesWithAFifthNodeGoOnAfterAPowerCutWithoutOne(t *testing.T) {
	s, fifth := newNotarisedStage(t, 4, Config{})
	s.commit(1, 5, 0)
	for n := 1; n <= 4; n++ {
		s.crash(n, 0, nil)
	}
	for n := 2; n <= 4; n++ {
		s.restart(n, true)
	}
	fifth.losePower()
	s.commit(1, 1, 0)
	s.verify(1, 2, 3, 4)
}
