package cluster

import "testing"

func TestSmallDisksKeepTheirSlackForRepairInWholeShards(t *testing.T) {
	for held := uint64(6); held <= 24; held++ {
		f := &farm{t: t}
		f.add(6, "abcdef", 0, 48)
		for _, store := range f.stores {
			store.Room.HeldBytes = held * farmShardBytes
		}
		f.report()
		places := 5 * (f.stores[0].Room.KeptBytes / farmShardBytes)
		if float64(places) < repairSlack*float64(held) {
			t.Errorf("the others keep %d places for a store's %d shards", places, held)
		}
	}
}
