package transport

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"syscall"
	"testing"
	"time"
)

// Both ends run in this process, so the CPU that is reported is the sum of the two. Run with -cpu 1
// to see what a one-core node would.

func cpuSoFar(b *testing.B) time.Duration {
	var usage syscall.Rusage
	if err := syscall.Getrusage(syscall.RUSAGE_SELF, &usage); err != nil {
		b.Fatal(err)
	}
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

func BenchmarkEcho(b *testing.B) {
	for _, c := range []struct{ size, inFlight int }{{256, 1}, {256, 64}, {256, 1024}, {32 << 10, 64}, {256 << 10, 16}} {
		b.Run(fmt.Sprintf("bytes=%d/inflight=%d", c.size, c.inFlight), func(b *testing.B) {
			caller, server := overTCP(b)
			server.Handle(kindEcho, echo)
			request := Message(make(Raw, c.size))
			slots := make(chan struct{}, c.inFlight)
			done := func(_ []byte, err error) {
				if err != nil {
					b.Error(err)
				}
				<-slots
			}
			b.ReportAllocs()
			b.ResetTimer()
			cpu := cpuSoFar(b)
			for range b.N {
				slots <- struct{}{}
				caller.Go(server.Self(), Calls, kindEcho, request, time.Minute, done)
			}
			for range c.inFlight {
				slots <- struct{}{}
			}
			b.ReportMetric(float64(cpuSoFar(b)-cpu)/float64(b.N), "cpu-ns/op")
		})
	}
}

func BenchmarkStream(b *testing.B) {
	shard := make([]byte, 64<<20/6)
	for _, direction := range []string{"up", "down"} {
		b.Run(direction, func(b *testing.B) {
			caller, server := overTCP(b)
			sink := make([]byte, len(shard))
			server.HandleStream(kindTest, func(_ context.Context, _ Peer, _ []byte, body io.Reader, w io.Writer) (err error) {
				if direction == "up" {
					_, err = io.ReadFull(body, sink)
				} else {
					_, err = w.Write(shard)
				}
				return err
			})
			b.SetBytes(int64(len(shard)))
			cpu := cpuSoFar(b)
			for b.Loop() {
				body, answer := io.Reader(nil), sink
				if direction == "up" {
					body, answer = bytes.NewReader(shard), nil
				}
				r, err := caller.Stream(b.Context(), server.Self(), kindTest, nil, body)
				if err != nil {
					b.Fatal(err)
				}
				if _, err := io.ReadFull(r, answer); err != nil {
					b.Fatal(err)
				}
				if _, err := io.Copy(io.Discard, r); err != nil {
					b.Fatal(err)
				}
				_ = r.Close()
			}
			b.ReportMetric((cpuSoFar(b)-cpu).Seconds()/(float64(b.N*len(shard))/(1<<30)), "cpu-s/GiB")
		})
	}
}
