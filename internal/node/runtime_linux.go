package node

import (
	"os"
	"runtime"
	"runtime/debug"
	"strings"
	"sync"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

const (
	timerSlack = 500 * time.Microsecond
	// The heap is grown for its huge pages in steps that no kernel would refuse.
	hugeStepBytes = 64 << 20
	// The table of open files has room for so many from the start. That takes 128 KiB.
	expectedFiles = 16 << 10
)

// kernelTuning is for the process, in which a node may live several lives.
var kernelTuning sync.Once

func tuneKernel(heapBytes int64) {
	kernelTuning.Do(func() {
		slackenTimers()
		preferHugePages(heapBytes)
		growFileTable()
	})
}

// growFileTable doubles it while nothing waits. Each time that the kernel has to, all of the process's opens and accepts stop for 25 ms.
func growFileTable() {
	var limit unix.Rlimit
	if unix.Getrlimit(unix.RLIMIT_NOFILE, &limit) != nil {
		return
	}
	if last, err := unix.FcntlInt(uintptr(unix.Stderr), unix.F_DUPFD_CLOEXEC, int(min(limit.Cur, expectedFiles))-1); err == nil {
		_ = unix.Close(last) // The table never shrinks.
	}
}

// maxFiles is how many descriptors the process may have open.
func maxFiles() uint64 {
	limit := unix.Rlimit{Cur: expectedFiles}
	_ = unix.Getrlimit(unix.RLIMIT_NOFILE, &limit) // Then the guess stands.
	return limit.Cur
}

// slackenTimers lets the kernel end the process's sleeps a little late. Go's monitor thread sleeps for 20 µs at a time
// whenever the process has woken, and on a virtual machine those wake-ups were a tenth of a busy node's CPU.
func slackenTimers() {
	_, _, _ = syscall.AllThreadsSyscall(syscall.SYS_PRCTL, syscall.PR_SET_TIMERSLACK, uintptr(timerSlack), 0) // Only speed depends on it.
}

// preferHugePages asks for them where the kernel gives them only on request, since rows and buffers are spread over far
// more small pages than the processor can remember. Go never asks, and the advice holds only for addresses that the heap
// has already, so the heap is grown once. None of that memory is touched.
func preferHugePages(heapBytes int64) {
	mode, _ := os.ReadFile("/sys/kernel/mm/transparent_hugepage/enabled")
	if !strings.Contains(string(mode), "[madvise]") || strings.Contains(os.Getenv("GODEBUG"), "disablethp=1") {
		return
	}
	defer debug.SetGCPercent(debug.SetGCPercent(-1))
	steps := make([][]byte, heapBytes/hugeStepBytes)
	for i := range steps {
		steps[i] = make([]byte, hugeStepBytes)
		_ = syscall.Madvise(steps[i], syscall.MADV_HUGEPAGE) // Likewise.
	}
	runtime.KeepAlive(steps)
	debug.FreeOSMemory()
}
