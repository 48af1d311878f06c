// Package packs writes a pack to stores and reads it back, through failures. It is the one path for jobs
// and for upkeep.
//
// A write returns a receipt for every shard, or an error (rule 2). It never sends under a name twice
// (rule 1) and never erases (rule 5): what a failed write leaves behind is the collector's. A read returns
// the right bytes or an error, and calls a block damaged only on proof. Both end in bounded time, and
// neither touches the caller's memory after it has returned. A shard that a read finds missing or corrupt is
// reported to its namespace's log, in the background.
package packs

import (
	"context"
	"crypto/sha256"
	"time"

	"github.com/tidewater-imaging/varve/internal/base/block"
	"github.com/tidewater-imaging/varve/internal/base/errs"
	"github.com/tidewater-imaging/varve/internal/base/transport"
	"github.com/tidewater-imaging/varve/internal/metadata/cluster"
	"github.com/tidewater-imaging/varve/internal/metadata/route"
	"github.com/tidewater-imaging/varve/internal/storage/store"
	"github.com/tidewater-imaging/varve/proto/blockpb"
)

const (
	// How long stores get to answer: this much, and the time that the bytes take on a very crowded link.
	baseTimeout           = 8 * time.Second
	slowestBytesPerSecond = 4 << 20

	// Rebuilding draws on a pool of its own. Readers already hold buffers of the shared pool, so waiting
	// there for more could deadlock.
	scratchBytes = 64 << 20
)

// Packs is safe for concurrent use.
type Packs struct {
	net     *transport.Net
	stores  *store.Client
	maps    *cluster.Cache
	meta    *route.Client
	buffers *block.Buffers
	scratch *block.Buffers
	coder   block.Coder

	unhurried bool
	laggards  laggards
	stallers  stallers
	stays     stays
	readPace  pace
	faults    faults
	// The first of each is for writes, and the second for small reads.
	traffic, readTraffic traffic
	haste, readHaste     haste
	// triage admits one call of FirstDamaged, which takes up to a pack's size of memory.
	triage chan struct{}
}

// New returns a Packs. Only Rewrite takes memory from the buffers; reads that rebuild use up to 64 MiB besides.
func New(net *transport.Net, maps *cluster.Cache, buffers *block.Buffers) *Packs {
	p := &Packs{
		net: net, stores: store.NewClient(net), maps: maps, meta: route.NewClient(net, maps),
		buffers: buffers, scratch: block.NewBuffers(scratchBytes), triage: make(chan struct{}, 1),
	}
	p.faults = faults{report: p.Report, waiting: map[uint64][]block.ShardName{}, seen: map[block.ShardName]time.Time{}}
	return p
}

// NewUnhurried is New for upkeep, which would rather wait for a slow store than send its shard twice.
func NewUnhurried(net *transport.Net, maps *cluster.Cache) *Packs {
	p := New(net, maps, block.NewBuffers(0))
	p.unhurried = true
	return p
}

func timeoutFor(bytes int) time.Duration {
	return baseTimeout + transferTime(bytes, slowestBytesPerSecond)
}

// transferTime divides first. An upload may have terabytes, and bytes times nanoseconds overflow at 8.6 GiB.
func transferTime(bytes, bytesPerSecond int) time.Duration {
	seconds := float64(bytes) / float64(bytesPerSecond)
	return time.Duration(seconds * float64(time.Second))
}

// Rewrite reads a pack whose Blocks are set, checks every block's hash, and writes it as a new pack.
// It waits a bounded time for a buffer, so the caller should hold none.
func (p *Packs) Rewrite(ctx context.Context, namespace uint64, old *blockpb.Pack, id *blockpb.PackId, scheme *block.Scheme) (*blockpb.Pack, error) {
	if err := checkLayout(old); err != nil {
		return nil, err
	}
	pack := &blockpb.Pack{Id: id, Scheme: scheme, Blocks: old.Blocks}
	size := int(old.Size)
	if err := checkContents(pack, size); err != nil {
		return nil, err
	}
	waiting, cancel := context.WithTimeout(ctx, baseTimeout)
	buffer, err := p.buffers.Get(waiting, block.CodedBytes(scheme, size))
	cancel()
	if err != nil {
		return nil, err
	}
	defer p.buffers.Put(buffer)

	data := buffer[:size]
	if err := p.readWhole(ctx, namespace, old, data); err != nil {
		return nil, err
	}
	if err := p.Write(ctx, namespace, pack, data); err != nil {
		return nil, err
	}
	return pack, nil
}

func matches(b *blockpb.Block, data []byte) bool {
	return sha256.Sum256(data) == block.Hash(b.Sha256)
}

// checkContents reports why a pack that is yet to be written cannot hold that many bytes.
func checkContents(pack *blockpb.Pack, size int) error {
	if pack.GetId() == nil || !block.ValidScheme(pack.GetScheme()) || size < 1 || size > block.MaxBytes {
		return errs.New(errs.Invalid, "a pack needs an ID, a valid scheme and 1 to %d bytes", block.MaxBytes)
	}
	sum := 0
	for _, b := range pack.Blocks {
		if len(b.GetSha256()) != sha256.Size {
			return errs.New(errs.Invalid, "a block of the pack has no SHA-256")
		}
		sum += int(b.Size)
	}
	if sum != size {
		return errs.New(errs.Invalid, "the blocks of a pack of %d bytes add up to %d", size, sum)
	}
	return nil
}

// checkLayout reports why the numbers of a stored pack cannot be trusted.
func checkLayout(pack *blockpb.Pack) error {
	if pack.GetId() == nil || !block.ValidScheme(pack.Scheme) || len(pack.Shards) != block.Width(pack.Scheme) ||
		pack.Size < 1 || pack.Size > block.MaxBytes {
		return errs.New(errs.Invalid, "a pack of %d bytes in %d shards, as %s, is malformed",
			pack.GetSize(), len(pack.GetShards()), block.FormatScheme(pack.GetScheme()))
	}
	for _, shard := range pack.Shards {
		// Incarnation 0 would let any disk of the node say that the shard is missing.
		if shard.GetIncarnation() == 0 || shard.Send >= block.MaxSends {
			return errs.New(errs.Invalid, "a pack has a malformed receipt")
		}
	}
	return nil
}
