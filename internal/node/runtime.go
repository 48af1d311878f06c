package node

import (
	"context"
	"os"
	"runtime"
	"runtime/debug"
	"sync"

	"github.com/tidewater-imaging/varve/internal/base/heap"
	"github.com/tidewater-imaging/varve/internal/base/machine"
	"github.com/tidewater-imaging/varve/internal/base/pulse"
)

const (
	// ballastBytes are never touched, so they take no memory. They make a small heap's collections rare.
	ballastBytes = 80 << 20
	// Garbage may take one part in garbageShare of the memory that the node may have.
	garbageShare = 12
	// The store's index may take one part in indexShare as much memory as the tables, which follow the machine.
	indexShare = 32
	// leastProcessors lets the kernel interrupt background work for a request. Go would let it run for 10 ms.
	leastProcessors = 2
)

// collecting is for the process, in which a node may live several lives.
var collecting sync.Once

// tuneRuntime suits Go's runtime to a server on a small machine (journals 63, 82 and 192). The usual variables of the environment win.
func (n *node) tuneRuntime() {
	if n.SharesProcess {
		return
	}
	if os.Getenv("GOMAXPROCS") == "" && runtime.GOMAXPROCS(0) < leastProcessors {
		runtime.GOMAXPROCS(leastProcessors)
	}
	pulse.Begin()
	// The ballast comes first: memory that the heap has had before is cleared, and so touched.
	n.ballast = make([]byte, ballastBytes)
	tuneKernel(n.memoryLimitBytes())
	if os.Getenv("GOMEMLIMIT") == "" {
		debug.SetMemoryLimit(n.memoryLimitBytes() + ballastBytes)
	}
	if os.Getenv("GOGC") == "" {
		collecting.Do(func() { go heap.Collect(context.Background(), n.memoryLimitBytes()/garbageShare, ballastBytes) })
	}
}

// strainGauge measures nothing for a node that shares its process, whose use of the cores says nothing of it.
func (n *node) strainGauge() func() float64 {
	if n.SharesProcess {
		return n.Strain
	}
	return new(machine.Strain).Measure
}
