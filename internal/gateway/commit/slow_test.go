package commit

import (
	"bytes"
	"context"
	"io"
	"math"
	"sync"
	"testing"
	"time"

	"github.com/tidewater-imaging/varve/internal/base/block"
	"github.com/tidewater-imaging/varve/internal/gateway/admit"
	"github.com/tidewater-imaging/varve/internal/gateway/read"
	"github.com/tidewater-imaging/varve/internal/gateway/upload"
)

// gate is a client that is too slow to take or send any more, though not so slow that a door would drop it.
type gate struct {
	ctx     context.Context
	reached func()
}

func (g gate) Write([]byte) (int, error) { return g.Read(nil) }

func (g gate) Read([]byte) (int, error) {
	g.reached()
	<-g.ctx.Done()
	return 0, g.ctx.Err()
}

// crowd runs slow clients of one key until the test ends. It returns once each has been refused, or is waited for.
func (r *rig) crowd(count int, client func(context.Context, gate)) {
	var running, settled sync.WaitGroup
	ctx, stop := context.WithCancel(admit.WithCaller(context.Background(), "slow"))
	r.t.Cleanup(func() { stop(); running.Wait() })
	for range count {
		settled.Add(1)
		reached := sync.OnceFunc(settled.Done)
		running.Go(func() { client(ctx, gate{ctx, reached}); reached() })
	}
	settled.Wait()
}

func (r *rig) readSlowly(ctx context.Context, reader gate) {
	if d, err := r.Open(ctx, read.Address{Namespace: tiles, Path: "a", Range: read.Range{Length: math.MaxUint64}}); err == nil {
		_ = d.Send(ctx, reader)
		d.Close()
	}
}

func TestOneKeysSlowReadersLeaveMemoryForAnothers(t *testing.T) {
	t.Parallel()
	r := newRig(t, nil, 0)
	data := random(read.AheadBytes + block.SliceBytes)
	r.open("a", data)
	r.crowd(50, r.readSlowly)
	r.eventually("they have all that they can get", func() bool { return r.limits.Refusals()["memory"] > 0 })
	r.wantFile("a", data)
}

func TestAFewSlowReadersOfAFullBlockLeaveMemoryForTheirOwnKey(t *testing.T) {
	t.Parallel()
	r := newRig(t, nil, 0)
	r.open("a", make([]byte, block.MaxBytes)).Close()
	r.eventually("the upload's buffer is back", func() bool { return r.limits.Buffers.InUseBytes() == 0 })
	r.crowd(7, r.readSlowly)
	r.eventually("one has fetched it all", func() bool { return r.limits.Buffers.InUseBytes() >= block.MaxBytes })
	// The others would be doing the same by now.
	for began := time.Now(); time.Since(began) < 2*read.UnheldTimeout; time.Sleep(10 * time.Millisecond) {
		if held := r.limits.Buffers.InUseBytes(); held > 2*block.MaxBytes+7*read.AheadBytes {
			t.Fatalf("they hold %d MiB", held>>20)
		}
	}
}

func TestOneKeysSlowSendersLeaveMemoryForAnothers(t *testing.T) {
	t.Parallel()
	r := newRig(t, nil, 0)
	data := random(block.LargeBytes + 1)
	r.crowd(4, func(ctx context.Context, sender gate) {
		if p, err := r.Begin(ctx, Destination{Namespace: tiles}, upload.UnknownSize); err == nil {
			_ = p.Add(putOf("slow"), upload.Whole{Reader: io.MultiReader(bytes.NewReader(data), sender)})
			p.Close()
		}
	})
	_, err := r.begin("a", data).Commit(nil)
	must(t, err)
}
