package consensus

import "testing"

func TestFourVotersThatAreNotariesWithAFifthNodeGoOnAfterAPowerCutWithoutOne(t *testing.T) {
	s, fifth := newNotarisedStage(t, 4, Config{})
	offices := []*office{s.openOffice(1), s.openOffice(2), s.openOffice(3), s.openOffice(4), fifth}
	s.name(1, 2, 3, 4, 5)
	s.awaitNotaries([]int{1, 2, 3, 4, 5}, 1, 2, 3, 4)
	s.commit(1, 5, 0)
	for n := 1; n <= 4; n++ {
		s.crash(n, 0, nil)
	}
	for n := 2; n <= 4; n++ {
		s.restart(n, true)
		offices[n-1].losePower()
	}
	s.commit(1, 1, 0)
	s.verify(1, 2, 3, 4)
}
