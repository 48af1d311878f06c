package collect

import (
	"context"
	"math"
	"slices"
	"sync"

	"github.com/tidewater-imaging/varve/internal/storage/packs"
	"github.com/tidewater-imaging/varve/proto/blockpb"
)

// readBacks lets a node's namespaces share their questions about new packs, since each store is asked about only a few of any one's.
type readBacks struct {
	packs *packs.Packs

	mu      sync.Mutex
	filling *readBack
}

// readBack is asked only after the last has joined it, so each is told what the stores say after it came (rule 6).
type readBack struct {
	namespaces []uint64
	packs      []*blockpb.Pack
	// done is closed once the standings are set.
	done      chan struct{}
	standings []packs.Standing
}

// ask has the stores read some packs. Those that are large, or that may be unreadable, go alone, so that no others wait for them.
func (r *readBacks) ask(ctx context.Context, namespace uint64, asked []*blockpb.Pack, doubted bool) []packs.Standing {
	bytes := 0
	for _, pack := range asked {
		bytes += int(pack.GetSize())
	}
	if doubted || bytes == 0 || bytes > sharedBytes {
		return r.packs.ConfirmReadable(ctx, namespace, asked, math.MaxInt)
	}
	b, first := r.join(namespace, asked)
	if first == 0 {
		pause(ctx, batchWait)
		r.mu.Lock()
		r.filling = nil
		r.mu.Unlock()
		b.standings = r.packs.ReadBack(ctx, b.namespaces, b.packs)
		close(b.done)
	}
	<-b.done // The first has no longer to wait than the others.
	return b.standings[first:][:len(asked)]
}

// join returns where the packs begin.
func (r *readBacks) join(namespace uint64, asked []*blockpb.Pack) (b *readBack, first int) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.filling == nil {
		r.filling = &readBack{done: make(chan struct{})}
	}
	b, first = r.filling, len(r.filling.packs)
	b.namespaces, b.packs = append(b.namespaces, slices.Repeat([]uint64{namespace}, len(asked))...), append(b.packs, asked...)
	return b, first
}
