package node

import "testing"

func TestOnlyACallThatOutlastsTheBoundMakesADiskHungAndOnlyCalmEndsThat(t *testing.T) {
	disk, v := watchFS(nil, nil), &verdict{}
	callFor := func(ticks int) {
		_ = disk.do(func() error {
			for range ticks {
				v.weigh(disk.tick())
			}
			return nil
		})
	}
	for range 10 {
		if callFor(hungTicks - 1); v.hung {
			t.Fatal("a disk that is always busy, and slow, counts as hung")
		}
	}
	_ = disk.do(func() error {
		for range hungTicks {
			callFor(1)
		}
		return nil
	})
	if !v.hung {
		t.Fatal("calls that return have hidden one that does not")
	}
	for range 10 {
		if callFor(slowTicks); !v.hung {
			t.Fatal("a disk that still crawls is taken back")
		}
	}
	for range calmTicks {
		callFor(1)
	}
	if v.hung || disk.failed.Load() {
		t.Fatal("a disk that answers promptly is not taken back")
	}
}
