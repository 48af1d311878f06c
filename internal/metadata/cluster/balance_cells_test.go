package cluster

import "testing"

func TestCellsWhoseMeansAreCloseAreUnevenIfTwoStoresAreNot(t *testing.T) {
	f := &farm{t: t}
	f.add(8, "abcd", 0, 1000)
	f.add(8, "abcd", 1, 1000)
	for i, shards := range []uint64{400, 355, 355, 355, 355, 355, 355, 355, 290, 335, 335, 335, 335, 335, 335, 335} {
		f.stores[i].Room.HeldBytes = shards * farmShardBytes
	}
	f.report()
	if b := f.m.Balance(); b.ExcessBytes == 0 {
		t.Errorf("stores from %.2f to %.2f full count as even", b.Least, b.Most)
	}
}
