package hugepages

import (
	"os"
	"runtime"
	"runtime/debug"
	"strings"
	"syscall"
)

// The heap is grown in steps that no kernel would refuse.
const stepBytes = 64 << 20

// Prefer asks for them where the kernel gives them only on request, since rows and buffers are spread over far
// more small pages than the processor can remember. Go never asks, and the advice holds only for addresses that the heap
// has already, so the heap is grown once, to so many bytes. None of that memory is touched.
func Prefer(heapBytes int64) {
	if !allowed("[madvise]") {
		return
	}
	defer debug.SetGCPercent(debug.SetGCPercent(-1))
	steps := make([][]byte, heapBytes/stepBytes)
	for i := range steps {
		steps[i] = make([]byte, stepBytes)
		Advise(steps[i])
	}
	runtime.KeepAlive(steps)
	debug.FreeOSMemory()
}

// allowed reports whether the kernel is in that mode, and the process has not been told to do without.
func allowed(mode string) bool {
	modes, _ := os.ReadFile("/sys/kernel/mm/transparent_hugepage/enabled")
	return strings.Contains(string(modes), mode) && !strings.Contains(os.Getenv("GODEBUG"), "disablethp=1")
}

// Advise asks for them for one stretch of memory.
func Advise(memory []byte) { _ = syscall.Madvise(memory, syscall.MADV_HUGEPAGE) }
