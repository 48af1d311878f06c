package store

import (
	"context"
	"errors"
	"slices"
	"sync"
	"testing"
)

func (t *turns) waiters() int {
	t.mu.Lock()
	defer t.mu.Unlock()
	return len(t.waiting)
}

func TestTheOldestUploadGetsTheNextTurnAndOneThatLeavesBlocksNobody(t *testing.T) {
	t.Parallel()
	var line turns
	var order []uint64
	var all sync.WaitGroup
	must(t, line.run(t.Context(), nil, 9, func() error {
		for i, ticket := range []uint64{3, 1, 2} {
			all.Go(func() {
				_ = line.run(t.Context(), nil, ticket, func() error { order = append(order, ticket); return nil })
			})
			eventually(t, "it waits", func() bool { return line.waiters() == i+1 })
		}
		gone, leave := context.WithCancel(t.Context())
		leave()
		if err := line.run(gone, nil, 0, nil); !errors.Is(err, context.Canceled) {
			t.Errorf("an upload whose sender has gone got %v", err)
		}
		return nil
	}))
	if all.Wait(); !slices.Equal(order, []uint64{1, 2, 3}) {
		t.Errorf("the turns went %v", order)
	}
}
