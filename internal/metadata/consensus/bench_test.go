package consensus

import (
	"crypto/rand"
	"encoding/binary"
	"fmt"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/tidewater-imaging/varve/proto/consensuspb"
)

// The benchmarks run three hosts in one process on the real disk, so their CPU is that of all three replicas.
func benchCluster(b *testing.B) *cluster {
	return newCluster(b, 3, Config{Tick: defaultTick, MaxLogBytes: defaultMaxLogBytes, Dir: b.TempDir()})
}

func cpuTime(b *testing.B) time.Duration {
	var usage syscall.Rusage
	must(b, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

func BenchmarkPropose(b *testing.B) {
	for _, shape := range []struct{ groups, writers int }{{1, 1}, {1, 256}, {200, 256}} {
		b.Run(fmt.Sprintf("groups=%d/writers=%d", shape.groups, shape.writers), func(b *testing.B) {
			c := benchCluster(b)
			var leaders []*Host
			for _, group := range c.foundMany(shape.groups) {
				leaders = append(leaders, c.host(c.leader(group)))
			}
			latencies := make([]time.Duration, b.N)
			var writers sync.WaitGroup
			cpu, elections := cpuTime(b), c.sum((*Host).Elections)
			b.ResetTimer()
			for w := range shape.writers {
				writers.Go(func() {
					command, done := make([]byte, 400), make(chan error, 1)
					for i := w; i < b.N; i += shape.writers {
						binary.BigEndian.PutUint64(command, uint64(i+1))
						began, g := time.Now(), w%shape.groups
						leaders[g].Propose(uint64(g+1), command, func(_ any, err error) { done <- err })
						if err := <-done; err != nil {
							b.Error(err)
							return
						}
						latencies[i] = time.Since(began)
					}
				})
			}
			writers.Wait()
			b.StopTimer()
			slices.Sort(latencies)
			b.ReportMetric(float64(b.N)/b.Elapsed().Seconds(), "proposals/s")
			b.ReportMetric(float64((cpuTime(b)-cpu).Microseconds())/float64(b.N), "cpu-µs/op")
			b.ReportMetric(latencies[b.N*99/100].Seconds()*1000, "p99-ms")
			b.ReportMetric(float64(c.sum((*Host).Elections)-elections), "elections")
		})
	}
}

// BenchmarkFound times a burst of new groups until each has served a fresh read.
func BenchmarkFound(b *testing.B) {
	for _, count := range []int{1, 200} {
		b.Run(fmt.Sprint("groups=", count), func(b *testing.B) {
			for range b.N {
				b.StopTimer()
				c := benchCluster(b)
				b.StartTimer()
				for _, group := range c.foundMany(count) {
					c.leader(group)
				}
			}
		})
	}
}

// BenchmarkIdle measures what idle groups cost, and how long they take to replace a dead node.
func BenchmarkIdle(b *testing.B) {
	for _, count := range []int{3, 200, 5000} {
		b.Run(fmt.Sprint("groups=", count), func(b *testing.B) {
			c := benchCluster(b)
			groups := c.foundMany(count)
			c.awaitIdle(groups, 1, 2, 3)
			began, cpu := time.Now(), cpuTime(b)
			time.Sleep(3 * time.Second)
			b.ReportMetric(100*(cpuTime(b)-cpu).Seconds()/time.Since(began).Seconds(), "idle-%core")
			began = time.Now()
			c.mesh.Stop(1)
			for _, group := range groups {
				c.eventually("a new leader", func() bool {
					leader := c.status(2, group).Leader
					return leader != 0 && leader != id(1)
				})
			}
			b.ReportMetric(time.Since(began).Seconds()*1000, "failover-ms")
		})
	}
}

// BenchmarkHash reports the processor time that a digest takes for each row of 100 bytes. Its wall time is the pacer's.
func BenchmarkHash(b *testing.B) {
	const count = 200_000
	c := benchCluster(b)
	h := c.host(1)
	batch := h.db.Batch(1)
	for i := range uint64(count) {
		batch.Put(binary.BigEndian.AppendUint64([]byte("n"), i), &consensuspb.Entry{Data: []byte(strings.Repeat(rand.Text(), 4)[:88])})
	}
	must(b, batch.Commit())
	batch.Close()
	must(b, h.db.Flush(b.Context()))
	before := cpuTime(b)
	for b.Loop() {
		rows := h.db.View(1)
		_, err := h.sumRows(b.Context(), rows, []byte{1}, []byte{0xff}, false)
		rows.Close()
		must(b, err)
	}
	b.ReportMetric(float64(cpuTime(b)-before)/float64(b.N)/count, "cpu-ns/row")
}

// BenchmarkBeat is what one entry costs, on three replicas, when each of many groups has one in every beat.
func BenchmarkBeat(b *testing.B) {
	c := newCluster(b, 3, Config{Tick: defaultTick, Beat: time.Millisecond, MaxLogBytes: defaultMaxLogBytes, Dir: b.TempDir()})
	var leaders []*Host
	for _, group := range c.foundMany(50) {
		leaders = append(leaders, c.host(c.leader(group)))
	}
	var answers sync.WaitGroup
	command, cpu := append([]byte{1}, make([]byte, 400)...), cpuTime(b)
	done := func(_ any, err error) {
		if answers.Done(); err != nil {
			b.Error(err)
		}
	}
	b.ReportAllocs()
	b.ResetTimer()
	for i := range b.N {
		g := i % len(leaders)
		answers.Add(1)
		if leaders[g].Propose(uint64(g+1), command, done); g == len(leaders)-1 {
			answers.Wait()
		}
	}
	answers.Wait()
	b.ReportMetric(float64((cpuTime(b)-cpu).Microseconds())/float64(b.N), "cpu-µs/op")
}
