package machine

import (
	"math"
	"testing"
	"testing/fstest"
)

func TestTheTablesTakeUnderHalfOfASmallMachineAndLeaveALargeOneToOtherNodes(t *testing.T) {
	const mib = 1 << 20
	for _, c := range []struct{ machineMiB, nodes, wantMiB int64 }{
		{1024, 1, 320}, {3072, 1, 972}, {4096, 1, 1792}, {16384, 1, 1792}, {16384, 16, 320}, {196608, 1, 5120}, {196608, 12, 5120},
	} {
		if got := tableMemoryBytes(c.machineMiB*mib, int(c.nodes)) / mib; got != c.wantMiB {
			t.Errorf("%+v: they take %d MiB", c, got)
		}
	}
}

func TestTheLowestLimitOfAControlGroupCounts(t *testing.T) {
	file := func(text string) *fstest.MapFile { return &fstest.MapFile{Data: []byte(text + "\n")} }
	for want, root := range map[int64]fstest.MapFS{
		math.MaxInt64: {"proc/self/cgroup": file("0::/"), "sys/fs/cgroup/memory.max": file("max")},
		1000:          {"proc/self/cgroup": file("0::/a/b"), "sys/fs/cgroup/a/b/memory.max": file("5000"), "sys/fs/cgroup/a/memory.max": file("1000")},
		2000:          {"proc/self/cgroup": file("3:cpu:/\n2:memory:/elsewhere"), "sys/fs/cgroup/memory/memory.limit_in_bytes": file("2000")},
	} {
		if got := controlGroupLimit(root); got != want {
			t.Errorf("the limit is %d, want %d", got, want)
		}
	}
}
