package collect

import (
	"context"
	"errors"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/tidewater-imaging/varve/internal/base/arena"
	"github.com/tidewater-imaging/varve/internal/base/block"
	"github.com/tidewater-imaging/varve/internal/base/errs"
	"github.com/tidewater-imaging/varve/internal/base/transport"
	"github.com/tidewater-imaging/varve/internal/metadata/cluster"
	"github.com/tidewater-imaging/varve/proto/clusterpb"
	"github.com/tidewater-imaging/varve/proto/upkeeppb"
)

const (
	// One swap moves about this much, which keeps a worker's core for a few milliseconds in all.
	batchBytes = 1 << 20
	// A worker is sent up to this much at a time, if so much comes within batchWait. Each batch costs about forty messages.
	sharedBytes  = 2 << 20
	sharedBlocks = 1024
	batchWait    = 30 * time.Millisecond
	// A worker that gave no answer is the last choice for this long.
	silentWorkerRest = 10 * time.Second
)

// batcher has one worker move the blocks of many namespaces at once. They then share its messages to the
// stores that it reads from, and the messages and syncs of the one copyset that it writes to.
type batcher struct {
	net     *transport.Net
	maps    *cluster.Cache
	shunned sync.Map // node → until when

	mu      sync.Mutex
	filling *batch
}

type batch struct {
	move          upkeeppb.Move
	bytes, blocks int
	// full is closed when no more may join, and done when the rest is set.
	full, done chan struct{}
	moved      upkeeppb.Moved
	err        error
}

// write returns what became of each load.
func (m *batcher) write(ctx context.Context, loads []*upkeeppb.Move_Load) ([]*upkeeppb.Moved_Load, error) {
	b, first := m.join(loads)
	if first == 0 {
		m.awaitOthers(b)
		b.err = m.send(ctx, b)
		close(b.done)
	}
	select {
	case <-ctx.Done():
		return nil, ctx.Err()
	case <-b.done:
	}
	if b.err != nil {
		return nil, b.err
	}
	return b.moved.Loads[first:][:len(loads)], nil
}

// join returns where in the batch the loads begin.
func (m *batcher) join(loads []*upkeeppb.Move_Load) (b *batch, first int) {
	bytes, blocks := 0, 0
	for _, l := range loads {
		bytes, blocks = bytes+int(bytesOf(l.Places)), blocks+len(l.Places)
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	b = m.filling
	// Those that are half a batch by themselves go alone, and leave the others waiting for more.
	alone := 2*bytes >= sharedBytes || 2*blocks >= sharedBlocks
	if b == nil || alone {
		b = &batch{move: upkeeppb.Move{Format: moveFormat}, full: make(chan struct{}), done: make(chan struct{})}
	}
	first, b.move.Loads = len(b.move.Loads), append(b.move.Loads, loads...)
	b.bytes, b.blocks = b.bytes+bytes, b.blocks+blocks
	switch {
	case alone:
		close(b.full)
	case 4*b.bytes >= 3*sharedBytes || 4*b.blocks >= 3*sharedBlocks:
		m.filling = nil
		close(b.full)
	default:
		m.filling = b
	}
	return b, first
}

func (m *batcher) awaitOthers(b *batch) {
	select {
	case <-b.full:
	case <-time.After(batchWait):
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.filling == b {
		m.filling = nil
	}
}

func (m *batcher) send(ctx context.Context, b *batch) error {
	worker := m.chooseWorker(b.move.Loads)
	if worker == nil {
		return errs.New(errs.Unavailable, "no store is up")
	}
	ctx, cancel := context.WithTimeout(ctx, timeoutFor(&b.move)+time.Second)
	defer cancel()
	// A commit may be waiting for this store's work.
	ctx, stop := m.maps.WhileUp(ctx, worker.Id)
	defer stop()
	response, err := m.net.Call(ctx, cluster.Peer(worker), transport.Calls, kindMove, &b.move)
	if err == nil && (new(arena.Arena).Unmarshal(&b.moved, response) != nil || b.moved.Format != moveFormat || len(b.moved.Loads) != len(b.move.Loads)) {
		err = errors.New("a store's answer is malformed, or of an unknown format")
	}
	if err != nil {
		m.shunned.Store(worker.Id, time.Now().Add(silentWorkerRest))
	}
	return err
}

// chooseWorker returns the store that has most of the bytes already, which also spreads the work as evenly as the data.
func (m *batcher) chooseWorker(loads []*upkeeppb.Move_Load) (best *clusterpb.Node) {
	held := map[uint32]int{}
	for _, l := range loads {
		for _, place := range l.Places {
			for _, shard := range place.Pack.GetShards() {
				held[shard.Node] += block.ShardBytes(place.Pack.Scheme, int(place.Block.GetSize()))
			}
		}
	}
	known, bestScore := m.maps.Map(), 0.0
	for id, bytes := range held {
		// The random part keeps a store with a little more than the others from getting every batch.
		node, score := known.Node(id), float64(bytes)*(1+rand.Float64())
		if until, shunned := m.shunned.Load(id); shunned && time.Now().Before(until.(time.Time)) || m.net.Suspect(id) {
			score = rand.Float64()
		}
		if node.GetStore() && !node.Down && !node.Removed && score >= bestScore {
			best, bestScore = node, score
		}
	}
	return best
}
