package store

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"runtime/debug"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
)

// A compaction of the index is under way, more is flushed meanwhile, and then the manifest cannot be synced.
func TestAFailedManifestAtTheEndOfACompactionEndsTheStoreButNotTheProcess(t *testing.T) {
	t.Parallel()
	for seed := range uint64(20) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			rng, fs := rand.New(rand.NewPCG(seed, 0)), newFaultFS()
			r, used := newRig(t, fs), 0
			flush := func() {
				for range 1 + rng.IntN(3) {
					used += 1 + rng.IntN(200)
					must(t, r.put(used, 1))
				}
				must(t, r.store.index.flushAndForget())
			}
			var holding, broken atomic.Bool
			gate := make(chan struct{})
			release := sync.OnceFunc(func() { close(gate) })
			defer release()
			fs.before(func(o op) error {
				if o.is("create", ".sst") && inCompaction() && !holding.Swap(true) {
					<-gate
				}
				if broken.Load() && o.is("sync", "MANIFEST") {
					return syscall.EIO
				}
				return nil
			})
			eventually(t, "a compaction begins", func() bool { flush(); return holding.Load() })
			for range 1 + rng.IntN(12) {
				flush()
			}
			broken.Store(true)
			release()
			eventually(t, "the failure is noticed", func() bool { return r.store.Err() != nil })
			must(t, r.read(used, 1))
			must(t, r.store.Close()) // It waits for the compaction.
		})
	}
}

func inCompaction() bool { return bytes.Contains(debug.Stack(), []byte("(*DB).compact1")) }
