package packs

import (
	"context"
	"sync"

	"github.com/tidewater-imaging/varve/internal/base/background"
	"github.com/tidewater-imaging/varve/internal/base/block"
	"github.com/tidewater-imaging/varve/internal/base/errs"
	"github.com/tidewater-imaging/varve/internal/base/transport"
	"github.com/tidewater-imaging/varve/internal/storage/store"
	"github.com/tidewater-imaging/varve/proto/blockpb"
)

// Rebuild returns every shard of a pack whose Blocks are set, coded afresh from bytes that match each block's
// hash (rule 6). It allocates block.CodedBytes, which the caller must have room for. Its errors are those of Read.
func (p *Packs) Rebuild(ctx context.Context, namespace uint64, pack *blockpb.Pack) ([][]byte, error) {
	if err := checkLayout(pack); err != nil {
		return nil, err
	}
	size := int(pack.Size)
	if err := checkContents(pack, size); err != nil {
		return nil, err
	}
	data := make([]byte, size, block.CodedBytes(pack.Scheme, size))
	if err := p.readWhole(ctx, namespace, pack, data); err != nil {
		return nil, err
	}
	shards, err := p.coder.Encode(pack.Scheme, data)
	if err != nil {
		return nil, errs.From(err, errs.Invalid)
	}
	return shards, nil
}

// Rebuilt is what Rebuild returns.
type Rebuilt struct {
	Shards [][]byte
	Err    error
}

// RebuildMany is Rebuild for several packs. It asks each store for all its small shards in one call, since a message costs
// more than such a shard's bytes. Whatever that does not yield is rebuilt the usual way.
func (p *Packs) RebuildMany(ctx context.Context, namespace uint64, packs []*blockpb.Pack) []Rebuilt {
	b := batch{Packs: p, ranges: map[transport.Peer][]store.Range{}}
	finishes := make([]func() [][]byte, len(packs))
	for i, pack := range packs {
		finishes[i] = b.planShards(namespace, pack)
	}
	b.fetch(ctx)
	rebuilt := make([]Rebuilt, len(packs))
	var work sync.WaitGroup
	var slice background.Slice
	for i, pack := range packs {
		slice.GiveWay()
		if finishes[i] != nil {
			rebuilt[i].Shards = finishes[i]()
		}
		if r := &rebuilt[i]; r.Shards == nil {
			work.Go(func() { r.Shards, r.Err = p.Rebuild(ctx, namespace, pack) })
		}
	}
	work.Wait()
	return rebuilt
}

// planShards adds enough of a small pack's shards to give it back, or returns nil. What it returns codes the pack afresh
// once they are fetched, or gives nil if a block fails its hash.
func (b *batch) planShards(namespace uint64, pack *blockpb.Pack) (finish func() [][]byte) {
	size := int(pack.GetSize())
	if size > store.SmallBytes || checkLayout(pack) != nil || checkContents(pack, size) != nil {
		return nil
	}
	r, shardBytes := b.newReader(namespace, pack), block.ShardBytes(pack.Scheme, size)
	var sources []int
	for shard := range r.width {
		shard = (r.first + shard) % r.width
		if r.prospect(shard) == sound && len(sources) < r.data {
			sources = append(sources, shard)
		}
	}
	if len(sources) < r.data {
		return nil
	}
	buffer, pieces := make([]byte, block.CodedBytes(pack.Scheme, size)), make([][]byte, r.width)
	for shard := range r.data {
		pieces[shard] = buffer[shard*shardBytes:][:0:shardBytes]
	}
	for _, shard := range sources {
		place := shard
		if r.data == 1 {
			place = 0
		}
		from := pack.Shards[shard]
		pieces[place] = buffer[place*shardBytes:][:shardBytes:shardBytes]
		b.ranges[holder(from)] = append(b.ranges[holder(from)], store.Range{Name: block.NameOf(namespace, pack, from), Into: pieces[place]})
	}
	return func() [][]byte {
		if b.coder.Rebuild(pack.Scheme, pieces) != nil {
			return nil
		}
		rest := buffer
		for _, each := range pack.Blocks {
			if !matches(each, rest[:each.Size]) {
				return nil
			}
			rest = rest[each.Size:]
		}
		if shards, err := b.coder.Encode(pack.Scheme, buffer[:size]); err == nil {
			return shards
		}
		return nil
	}
}

// readWhole fills data with all of a pack's blocks, each checked against its hash.
func (p *Packs) readWhole(ctx context.Context, namespace uint64, pack *blockpb.Pack, data []byte) error {
	// One read for the pack, since it may hold thousands of blocks. If too many shards are damaged for that,
	// they may yet be damaged in different places.
	err := p.newReader(namespace, pack).read(ctx, 0, data)
	if err != nil && (!errs.Is(err, errs.Damaged) || len(pack.Blocks) == 1) {
		return err
	}
	offset := uint32(0)
	for _, b := range pack.Blocks {
		if into := data[offset : offset+b.Size]; !matches(b, into) {
			if err := p.Read(ctx, namespace, &blockpb.Place{Block: b, Pack: pack, Offset: offset}, 0, into); err != nil {
				return err
			}
		}
		offset += b.Size
	}
	return nil
}

// Send sends each of some shards once, to the store and under the name that its receipt gives. Small ones that go to one
// store share a message and a sync. Each receipt holds if its error is nil. Otherwise its name is spent (rule 1).
func (p *Packs) Send(ctx context.Context, namespace uint64, receipts []*blockpb.Shard, shards [][]byte) []error {
	return sendShards(ctx, p.stores, namespace, receipts, shards)
}

// SendRepairs is Send for shards that may use the room which stores keep for repair.
func (p *Packs) SendRepairs(ctx context.Context, namespace uint64, receipts []*blockpb.Shard, shards [][]byte) []error {
	return sendShards(ctx, p.stores.Repairing(), namespace, receipts, shards)
}

func sendShards(ctx context.Context, stores *store.Client, namespace uint64, receipts []*blockpb.Shard, shards [][]byte) []error {
	failures, small := make([]error, len(receipts)), map[transport.Peer][]int{}
	var sending sync.WaitGroup
	defer sending.Wait()
	settle := func(which ...int) func(error) {
		sending.Add(1)
		return func(err error) {
			for _, i := range which {
				failures[i] = err
			}
			sending.Done()
		}
	}
	name := func(i int) block.ShardName {
		return block.NameShard(namespace, receipts[i].Replacement, receipts[i].Send)
	}
	for i, receipt := range receipts {
		switch {
		case receipt.GetReplacement() == nil || receipt.Incarnation == 0:
			failures[i] = errs.New(errs.Invalid, "each shard to send needs an ID of its own and an incarnation of a store")
		case len(shards[i]) > store.SmallBytes || ctx.Err() != nil:
			stores.Start(ctx, holder(receipt), name(i), shards[i], timeoutFor(len(shards[i])*len(shards)), settle(i))
		default:
			small[holder(receipt)] = append(small[holder(receipt)], i)
		}
	}
	for to, rest := range small {
		for len(rest) > 0 {
			var puts []store.Put
			for bytes := 0; len(puts) < len(rest) && bytes+len(shards[rest[len(puts)]]) <= store.SmallBytes; {
				i := rest[len(puts)]
				puts, bytes = append(puts, store.Put{Name: name(i), Data: shards[i]}), bytes+len(shards[i])
			}
			stores.StartAll(to, puts, timeoutFor(store.SmallBytes), settle(rest[:len(puts)]...))
			rest = rest[len(puts):]
		}
	}
	return failures
}
