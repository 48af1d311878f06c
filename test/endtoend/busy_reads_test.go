package endtoend

import (
	"context"
	"fmt"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/tidewater-imaging/varve/client"
	"github.com/tidewater-imaging/varve/proto/varvepb"
	"github.com/tidewater-imaging/varve/test/harness"
	"github.com/tidewater-imaging/varve/test/scene"
)

// They are enough for the gateway to share its queries and to use its cache.
func TestACrowdOfReadersSeesEveryWriteAndRemovalAtOnce(t *testing.T) {
	s := scene.New(t, 4, client.Settings{})
	const gone = 9
	write := func(state int) []client.Change {
		return []client.Change{client.Put("a", client.Bytes(fmt.Appendf(nil, "state %d", state)))}
	}
	scene.Publish(t, s.C, "tiles", write(1)...)
	scene.Snapshot(t, s.C, "tiles", "cited")
	branch, err := s.C.Begin(t.Context(), "tiles", client.BeginOptions{Branch: "work"})
	must(t, err)

	// least has, for each ref, the last state that was acknowledged.
	least := map[string]*atomic.Int64{"": {}, "cited": {}, "work": {}, "v1": {}}
	var reads atomic.Int64
	var crowd sync.WaitGroup
	ctx, stop := context.WithCancel(t.Context())
	defer crowd.Wait()
	defer stop()
	c := s.Client(s.Gateway)
	for ref, acknowledged := range least {
		for tail := range int64(7) {
			crowd.Go(func() {
				for ; ctx.Err() == nil; reads.Add(1) {
					want := max(acknowledged.Load(), 1)
					data, _, err := c.Read(ctx, client.Address{Namespace: "tiles", Ref: ref, Path: "a"}, client.ReadOptions{Offset: -1 - tail})
					state := int64(gone)
					if err == nil && len(data) > 0 && string(data[:len(data)-1]) == "state "[6-tail:] {
						state, _ = strconv.ParseInt(string(data[tail:]), 10, 64)
					} else if client.Code(err) != client.NotFound {
						state = 0
					}
					if state < want && ctx.Err() == nil {
						t.Errorf("after state %d, a read at %q gave %q, %v", want, ref, data, err)
						return
					}
				}
			})
		}
	}
	then := func(ref string, state int64, change func() error) {
		enough := reads.Load() + 2000
		harness.Eventually(t, "the crowd to read", func() error {
			if left := enough - reads.Load(); left > 0 {
				return fmt.Errorf("%d reads are left", left)
			}
			return nil
		})
		must(t, change())
		least[ref].Store(state)
	}
	then("", 2, func() error { scene.Publish(t, s.C, "tiles", write(2)...); return nil })
	then("work", 3, func() error { _, err := branch.Publish(ctx, write(3), client.PublishOptions{}); return err })
	then("work", gone, func() error { return branch.Abort(ctx) })
	then("cited", gone, func() error {
		return s.Call("DeleteSnapshot", &varvepb.DeleteSnapshotRequest{Namespace: "tiles", Name: "cited"}, &varvepb.Outcome{})
	})
	then("v1", gone, func() error { s.Keep(1); s.AwaitExpired(1); return nil })
	then("", 2, func() error { return nil })
}
