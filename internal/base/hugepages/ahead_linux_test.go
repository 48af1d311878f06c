package hugepages

import (
	"testing"
	"time"
)

func TestOnlyAGrowingHeapIsTouchedAheadAndOnlyWithinItsAddresses(t *testing.T) {
	const mib = 1 << 20
	f := frontier{from: 1000 * mib, to: 1200 * mib, baseBytes: 100 * mib, heapBytes: 100 * mib}
	for _, step := range []struct{ heap, from, to uintptr }{
		{90, 1000, 1000}, {110, 1010, 1030}, {111, 1011, 1011}, {200, 1100, 1148}, {150, 1050, 1050}, {290, 1190, 1200}, {900, 1200, 1200},
	} {
		if from, to := f.advance(uint64(step.heap)*mib, time.Second); from != step.from*mib || to != step.to*mib {
			t.Fatalf("got %d to %d MiB, want %+v", from/mib, to/mib, step)
		}
	}
	if heapSize() == 0 || runtimeSize() == 0 {
		t.Fatal("the runtime does not know its memory")
	}
}
