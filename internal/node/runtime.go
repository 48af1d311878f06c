package node

import (
	"os"
	"runtime"
	"runtime/debug"
)

const (
	// ballastBytes are never touched, so they take no memory. They make a small heap's collections rare.
	ballastBytes = 96 << 20
	// leastProcessors lets the kernel interrupt background work for a request. Go would let it run for 10 ms.
	leastProcessors = 2
)

// tuneRuntime suits Go's runtime to a server on a small machine (journals 63 and 82). The usual variables of the environment win.
func (n *node) tuneRuntime() {
	if n.SharesProcess {
		return
	}
	if os.Getenv("GOMAXPROCS") == "" && runtime.GOMAXPROCS(0) < leastProcessors {
		runtime.GOMAXPROCS(leastProcessors)
	}
	// The ballast comes first: memory that the heap has had before is cleared, and so touched.
	n.ballast = make([]byte, ballastBytes)
	tuneKernel(n.memoryLimitBytes())
	if os.Getenv("GOMEMLIMIT") == "" {
		debug.SetMemoryLimit(n.memoryLimitBytes() + ballastBytes)
	}
}
