// Package simulation runs a whole cluster of production nodes, with its clients and its faults, in one process, on
// simulated time, network and disks. It is the second faults.Site.
//
// It promises that a run follows from its seed and its program alone, and that it ends: one that hangs fails.
package simulation

import (
	"context"
	cryptorand "crypto/rand"
	"encoding/binary"
	"fmt"
	"io"
	"math/rand/v2"
	"runtime"
	"runtime/metrics"
	"time"
)

const (
	// timeLimit is far beyond the sum of all that a run may wait for.
	timeLimit = time.Hour
	// Garbage is collected when the heap has grown by garbageBytes.
	garbageBytes = 256 << 20
	lookEvery    = 25 * time.Millisecond
)

// Run simulates one seed. It takes the whole process over, so it can be called once.
func Run(kernel Kernel, seed uint64, log io.Writer) Result {
	var key [32]byte
	binary.LittleEndian.PutUint64(key[:], seed)
	cryptorand.Reader = rand.NewChaCha8(key)
	settings := drawSettings(seed)
	kernel.Seed(rand.New(rand.NewPCG(seed, 1)).Uint64(), settings.YieldOneIn)
	done := make(chan Result, 1)
	kernel.Go(labProcess, func() {
		if settings.Delay > 0 {
			time.Sleep(settings.Delay)
		}
		s := newSite(kernel, settings, newLog(log))
		s.log.Info("simulating", "seed", seed, "settings", fmt.Sprintf("%+v", settings))
		done <- s.run(context.Background(), seed)
	})
	return await(done, settings.Delay)
}

// await collects garbage meanwhile. The simulation stands still for that, and cannot tell that it has happened.
// The run's time counts from the end of its delay.
func await(done <-chan Result, delay time.Duration) Result {
	heap := []metrics.Sample{{Name: "/memory/classes/heap/objects:bytes"}}
	heapBytes := func() uint64 { metrics.Read(heap); return heap[0].Value.Uint64() }
	look, limit := time.Tick(lookEvery), time.After(delay+timeLimit)
	for live := uint64(0); ; {
		select {
		case result := <-done:
			return result
		case <-limit:
			panic(fmt.Sprintf("simulation: the run has not ended after %v of simulated time", timeLimit))
		case <-look:
			if heapBytes() > live+garbageBytes {
				runtime.GC()
				live = heapBytes()
			}
		}
	}
}
