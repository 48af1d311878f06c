package node

import (
	"sync"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"github.com/tidewater-imaging/varve/internal/base/hugepages"
)

const (
	timerSlack = 500 * time.Microsecond
	// The table of open files has room for so many from the start. That takes 128 KiB.
	expectedFiles = 16 << 10
)

// kernelTuning is for the process, in which a node may live several lives.
var kernelTuning sync.Once

func tuneKernel(heapBytes int64) {
	kernelTuning.Do(func() {
		slackenTimers()
		hugepages.Prefer(heapBytes)
		go hugepages.Gather()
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
