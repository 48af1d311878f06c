package load

import (
	"os"
	"runtime"
	"runtime/metrics"
	"syscall"
	"time"
)

func ownCPU() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // it fails only for bad arguments
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// ownAllocations counts as the servers' go_memstats_mallocs_total does, but does not stop the world.
func ownAllocations() uint64 {
	samples := []metrics.Sample{{Name: "/gc/heap/allocs:objects"}, {Name: "/gc/heap/tiny/allocs:objects"}}
	metrics.Read(samples)
	return samples[0].Value.Uint64() + samples[1].Value.Uint64()
}

// prepareHeap collects, and touches the memory that the heap will grow into. The kernel would otherwise supply that during the
// first seconds of the timed part, and the jobs' wait for it would be charged to the store.
func prepareHeap() {
	const stepBytes, mostBytes = 1 << 20, 2 << 30
	runtime.GC()
	samples := []metrics.Sample{{Name: "/gc/heap/goal:bytes"}, {Name: "/gc/heap/live:bytes"}}
	metrics.Read(samples)
	steps := make([][]byte, min(samples[0].Value.Uint64()-samples[1].Value.Uint64(), mostBytes)/stepBytes)
	for i := range steps {
		steps[i] = make([]byte, stepBytes)
		for at := 0; at < stepBytes; at += os.Getpagesize() {
			steps[i][at] = 1
		}
	}
	runtime.GC()
}
