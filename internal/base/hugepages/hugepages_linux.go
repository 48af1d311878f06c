package hugepages

import (
	"os"
	"runtime"
	"runtime/debug"
	"strings"
	"syscall"
	"unsafe"
)

// The heap is grown in steps that no kernel would refuse.
const stepBytes = 64 << 20

// Prefer asks for them where the kernel gives them only on request, since rows and buffers are spread over far
// more small pages than the processor can remember. Go never asks, and the advice holds only for addresses that the heap
// has already, so the heap is grown once, to so many bytes. That memory is touched only as the heap nears it.
func Prefer(heapBytes int64) {
	if !allowed("[madvise]") {
		return
	}
	defer debug.SetGCPercent(debug.SetGCPercent(-1))
	steps, f := make([][]byte, heapBytes/stepBytes), &frontier{}
	for i := range steps {
		steps[i] = make([]byte, stepBytes)
		Advise(steps[i])
		at := uintptr(unsafe.Pointer(&steps[i][0]))
		if i == 0 {
			f.from, f.to = at, at
		}
		if at-f.to < stepBytes { // Others may have allocated in between.
			f.to = at + stepBytes
		}
	}
	runtime.KeepAlive(steps)
	debug.FreeOSMemory()
	f.baseBytes, f.heapBytes = heapSize(), heapSize()
	go f.touchAhead()
}

// allowed reports whether the kernel is in that mode, and the process has not been told to do without.
func allowed(mode string) bool {
	modes, _ := os.ReadFile("/sys/kernel/mm/transparent_hugepage/enabled")
	return strings.Contains(string(modes), mode) && !strings.Contains(os.Getenv("GODEBUG"), "disablethp=1")
}

// Advise asks for them for one stretch of memory.
func Advise(memory []byte) { _ = syscall.Madvise(memory, syscall.MADV_HUGEPAGE) }
