package collect

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/tidewater-imaging/varve/internal/base/block"
	"github.com/tidewater-imaging/varve/internal/base/transport"
	"github.com/tidewater-imaging/varve/internal/metadata/namespace/blocks"
	"github.com/tidewater-imaging/varve/proto/upkeeppb"
)

const (
	kindEraseOrder = transport.KindUpkeep
	orderFormat    = 1

	maxOrdered = 4096
	// Orders leave this far apart, so that a node sends 200 a second at most however many stores there are.
	orderSpacing = 5 * time.Millisecond
	orderTimeout = 5 * time.Second
	// These bound the names and tallies that wait. The stores' sweeps find what does not fit.
	maxWaitingPerStore = 1 << 17
	maxWaiting         = 1 << 20
)

// outbox has the erase orders of all of a node's namespaces, by store. One that fails is sent again.
type outbox struct {
	Config

	mu      sync.Mutex
	byStore map[address]*upkeeppb.EraseOrder
	waiting int
}

// address keeps apart the proofs of different eras, since an order names only one.
type address struct {
	transport.Peer
	era uint32
}

func newOutbox(c Config) *outbox {
	return &outbox{Config: c, byStore: map[address]*upkeeppb.EraseOrder{}}
}

func lengthOf(o *upkeeppb.EraseOrder) int {
	return len(o.GetNames())/block.ShardNameBytes + len(o.GetTallies())
}

// add is called with mu held.
func (b *outbox) add(to address, names []byte, tallies ...*upkeeppb.Tally) {
	o := b.byStore[to]
	if b.waiting >= maxWaiting || lengthOf(o) >= maxWaitingPerStore {
		return
	}
	if o == nil {
		o = &upkeeppb.EraseOrder{}
		b.byStore[to] = o
	}
	if cap(o.Names)-len(o.Names) < len(names) {
		o.Names = slices.Grow(o.Names, 2*len(o.Names)) // By append's small steps, a long list would be copied four times over.
	}
	o.Names, o.Tallies = append(o.Names, names...), append(o.Tallies, tallies...)
	b.waiting += len(names)/block.ShardNameBytes + len(tallies)
}

func (b *outbox) addShards(shards []blocks.Shard, provedIn uint32) {
	b.mu.Lock()
	defer b.mu.Unlock()
	var name [block.ShardNameBytes]byte
	for _, shard := range shards {
		b.add(address{holderOf(shard), provedIn}, shard.Name.Append(name[:0]))
	}
}

func (b *outbox) addTally(to transport.Peer, tally *upkeeppb.Tally) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.add(address{Peer: to}, nil, tally)
}

// take leaves the orders for stores that are down, and drops those for disks that are gone.
func (b *outbox) take() map[address]*upkeeppb.EraseOrder {
	b.mu.Lock()
	defer b.mu.Unlock()
	taken := map[address]*upkeeppb.EraseOrder{}
	for to, o := range b.byStore {
		node := b.Maps.Map().Node(to.Node)
		gone := node == nil || node.Removed || node.Incarnation > to.Incarnation
		if !gone && node.Down {
			continue
		}
		delete(b.byStore, to)
		b.waiting -= lengthOf(o)
		if !gone {
			taken[to] = o
		}
	}
	return taken
}

// send does not wait for the answers.
func (b *outbox) send(ctx context.Context) {
	for to, all := range b.take() {
		for lengthOf(all) > 0 && pause(ctx, orderSpacing) {
			o := &upkeeppb.EraseOrder{
				Format: orderFormat, Names: all.Names[:min(len(all.Names), maxOrdered*block.ShardNameBytes)], Tallies: all.Tallies[:min(len(all.Tallies), maxOrdered)],
			}
			o.Era, all.Names, all.Tallies = to.era, all.Names[len(o.Names):], all.Tallies[len(o.Tallies):]
			b.Net.Go(to.Peer, transport.Calls, kindEraseOrder, o, orderTimeout, func(_ []byte, err error) {
				if err != nil {
					b.mu.Lock()
					defer b.mu.Unlock()
					b.add(to, o.Names, o.Tallies...)
				}
			})
		}
	}
}
