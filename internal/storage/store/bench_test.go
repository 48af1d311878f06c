package store

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tidewater-imaging/varve/internal/base/block"
)

// These write to a real disk. Give them a count, such as -benchtime 100000x, to bound how much.

const stripeShardBytes = block.MaxBytes / 6

func benchRig(b *testing.B) *rig { return openRig(b, Config{FS: vfs.Default, Dir: b.TempDir()}) }

// inParallel runs work for 0 to count-1, and returns the time that each took, sorted.
func inParallel(b *testing.B, workers, count int, work func(worker, i int) error) []time.Duration {
	took := make([]time.Duration, count)
	var next atomic.Int64
	var group sync.WaitGroup
	for worker := range workers {
		group.Go(func() {
			for i := int(next.Add(1) - 1); i < count; i = int(next.Add(1) - 1) {
				began := time.Now()
				if err := work(worker, i); err != nil {
					b.Error(err)
					return
				}
				took[i] = time.Since(began)
			}
		})
	}
	group.Wait()
	slices.Sort(took)
	return took
}

func report(b *testing.B, took []time.Duration) {
	b.ReportMetric(float64(b.N)/b.Elapsed().Seconds(), "shards/s")
	b.ReportMetric(took[len(took)/2].Seconds()*1000, "p50-ms")
	b.ReportMetric(took[len(took)*99/100].Seconds()*1000, "p99-ms")
}

func BenchmarkPut(b *testing.B) {
	for _, c := range [][2]int{{2048, 1}, {2048, 256}, {SmallBytes, 16}, {stripeShardBytes, 8}} {
		b.Run(fmt.Sprintf("bytes=%d/writers=%d", c[0], c[1]), func(b *testing.B) {
			r, data := benchRig(b), content(0, c[0])
			b.SetBytes(int64(len(data)))
			b.ReportAllocs()
			b.ResetTimer()
			report(b, inParallel(b, c[1], b.N, func(_, i int) error { return <-r.start(i, data) }))
		})
	}
}

func BenchmarkGet(b *testing.B) {
	for _, c := range [][3]int{{2048, 64, 100_000}, {stripeShardBytes, 8, 16}} {
		b.Run(fmt.Sprintf("bytes=%d/readers=%d", c[0], c[1]), func(b *testing.B) {
			r, data, shards := benchRig(b), content(0, c[0]), min(b.N, c[2])
			inParallel(b, c[1], shards, func(_, i int) error { return <-r.start(i, data) })
			into := make([]byte, c[0]*c[1])
			b.SetBytes(int64(len(data)))
			b.ReportAllocs()
			b.ResetTimer()
			report(b, inParallel(b, c[1], b.N, func(worker, i int) error {
				return r.client.Get(context.Background(), r.to, nameOf(i*7919%shards), 0, into[worker*c[0]:][:c[0]])
			}))
		})
	}
}

// BenchmarkSmallBesideLarge reports what a lone writer of small shards sees while b.N large ones go in.
func BenchmarkSmallBesideLarge(b *testing.B) {
	r, data := benchRig(b), content(0, stripeShardBytes)
	b.SetBytes(stripeShardBytes)
	b.ResetTimer()
	var finished atomic.Bool
	go func() {
		defer finished.Store(true)
		inParallel(b, 8, b.N, func(_, i int) error { return <-r.start(i, data) })
	}()
	var took []time.Duration
	for i := b.N; len(took) == 0 || !finished.Load(); i++ {
		began := time.Now()
		must(b, <-r.start(i, data[:2048]))
		took = append(took, time.Since(began))
	}
	slices.Sort(took)
	report(b, took)
}

// BenchmarkOpen times one start of a store that holds b.N shards.
func BenchmarkOpen(b *testing.B) {
	r, data := benchRig(b), content(0, 2048)
	inParallel(b, 256, b.N, func(_, i int) error { return <-r.start(i, data) })
	must(b, r.store.Close())
	began := time.Now()
	r = r.restart()
	b.ReportMetric(time.Since(began).Seconds()*1000, "open-ms")
	must(b, r.get(b.N-1, data, 0, len(data)))
}
