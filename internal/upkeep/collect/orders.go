package collect

import (
	"context"
	"maps"
	"slices"

	"github.com/tidewater-imaging/varve/internal/base/block"
	"github.com/tidewater-imaging/varve/internal/base/errs"
	"github.com/tidewater-imaging/varve/internal/base/pulse"
	"github.com/tidewater-imaging/varve/internal/base/transport"
	"github.com/tidewater-imaging/varve/proto/upkeeppb"
)

const (
	maxWaitingOrders = 128
	// One replica's word waits for another's for one or two turns, each this many times as long as garbage gathers.
	gathersPerTurn = 4
	wordsPerTurn   = 1 << 17
)

type order struct {
	from uint32
	*upkeeppb.EraseOrder
}

func (c *collector) takeOrder(from transport.Peer, data []byte, reply transport.Reply) {
	if reply == nil {
		return
	}
	o := &upkeeppb.EraseOrder{}
	if o.UnmarshalVT(data) != nil || o.Format != orderFormat || len(o.Names)%block.ShardNameBytes != 0 || lengthOf(o) > 2*maxOrdered {
		reply(nil, errs.New(errs.Invalid, "the store got a malformed erase order, or one of an unknown format"))
		return
	}
	select {
	case c.orders <- order{from.Node, o}:
		reply(nil, nil)
	default:
		reply(nil, errs.New(errs.Overloaded, "too many erase orders wait for the store"))
	}
}

// firstWords has the shards that one replica has ordered erased, and its node, for this turn and the last.
type firstWords [2]map[block.ShardName]uint32

// second reports whether another node has said the same, and otherwise remembers this one's word.
func (w firstWords) second(name block.ShardName, node uint32) bool {
	for _, words := range w {
		if first, heard := words[name]; heard {
			if first != node {
				delete(words, name)
			}
			return first != node
		}
	}
	w[0][name] = node
	return false
}

// obey trashes a shard as confirmed once two replicas have ordered it. One that gets no second word is trashed all
// the same, and is asked about when it has rested.
func (c *collector) obey(ctx context.Context) {
	turns := pulse.NewTicker(gathersPerTurn * gatherTime(c.LeaseLife))
	defer turns.Stop()
	for words := (firstWords{{}, {}}); ; {
		select {
		case <-ctx.Done():
			return
		case o := <-c.orders:
			c.ordersDue.begin()
			if c.carryOut(o, words); len(c.orders) == 0 {
				c.ordersDue.clear()
			}
			if len(words[0]) < wordsPerTurn {
				continue
			}
		case <-turns.C:
		}
		if len(words[1]) > 0 {
			c.trash(slices.Collect(maps.Keys(words[1])))
		}
		words = firstWords{{}, words[0]}
	}
}

func (c *collector) carryOut(o order, words firstWords) {
	if len(o.Tallies) > 0 {
		c.fresh.count(c.Store.Fresh())
		c.fresh.settle(o.Tallies)
	}
	var confirmed []block.ShardName
	last := uint64(0)
	for encoded := range slices.Chunk(o.Names, block.ShardNameBytes) {
		name, _ := block.ParseShardName(encoded)
		if name.Namespace != last {
			last = name.Namespace
			c.judges.note(replicaOn{last, o.from}, following)
		}
		if words.second(name, o.from) {
			confirmed = append(confirmed, name)
		}
	}
	if len(confirmed) > 0 {
		c.succeeded("move shards to the trash", c.trashConfirmed(confirmed, o.Era))
	}
}
