package quorum

import "testing"

func TestTwoMajoritiesMeetAndNoSmallerOnesWould(t *testing.T) {
	for total := 1; total <= 16; total++ {
		least := Majority(total)
		if 2*least <= total || 2*(least-1) > total {
			t.Errorf("a majority of %d is %d", total, least)
		}
	}
}

func TestHalfIsNoMajorityButBlocksOne(t *testing.T) {
	for _, c := range []struct {
		count, total, spare int
		isMajority, blocks  bool
	}{
		{count: 0, total: 0, spare: -1, blocks: true},
		{count: 1, total: 1, spare: 0, isMajority: true, blocks: true},
		{count: 1, total: 3, spare: -1},
		{count: 2, total: 3, spare: 0, isMajority: true, blocks: true},
		{count: 2, total: 4, spare: -1, blocks: true},
		{count: 2, total: 5, spare: -1},
		{count: 5, total: 5, spare: 2, isMajority: true, blocks: true},
	} {
		got := c
		got.spare, got.isMajority, got.blocks = Spare(c.count, c.total), IsMajority(c.count, c.total), Blocks(c.count, c.total)
		if got != c {
			t.Errorf("got %+v, want %+v", got, c)
		}
	}
}

func TestThoseWhoConfirmAReplicaMeetThoseWhoRecordedARemovalInASoundDisk(t *testing.T) {
	for machines := LeastStrict; machines <= 1000; machines++ {
		common := Confirmers(machines) + Recorders(machines) - machines
		if common <= FaultyDisks || Recorders(machines) > machines || Confirmers(machines) >= machines {
			t.Fatalf("of %d machines, %d confirm and %d record", machines, Confirmers(machines), Recorders(machines))
		}
	}
}
