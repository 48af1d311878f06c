package upload

import (
	"cmp"

	"github.com/tidewater-imaging/varve/internal/base/block"
	"github.com/tidewater-imaging/varve/internal/base/recycle"
	"github.com/tidewater-imaging/varve/internal/storage/leases"
	"github.com/tidewater-imaging/varve/internal/storage/packs"
	"github.com/tidewater-imaging/varve/internal/storage/store"
	"github.com/tidewater-imaging/varve/proto/blockpb"
)

// SmallBytes bounds an upload that may share a pack with others, and that pack.
const SmallBytes = store.SmallBytes

// Packer lays the blocks of one namespace's small uploads end to end. A new pack begins where one is full, or the lease has rotated.
type Packer struct {
	// Packs are for the caller to write. Their Data is then for recycle.Put.
	Packs []*packs.Unwritten

	last  *packs.Unwritten
	lease *leases.Lease
	// A lone publish stays copies, which are quicker.
	uploads int
	// These count what has been expected, and is still to be added.
	leftBytes, leftBlocks int
	// sorts says that they take several packs, so that newPaths wait for End.
	sorts    bool
	newPaths []gatheredBlock
}

// Expect must be called for every upload before the first is added.
func (p *Packer) Expect(u *Upload) {
	p.uploads++
	p.leftBytes, p.leftBlocks = p.leftBytes+u.filled, p.leftBlocks+len(u.gathered)
	p.sorts = p.leftBytes > min(u.gatherBytes(), SmallBytes)
}

// Add copies an upload's gathered blocks. The upload keeps them, in case it has to write them by itself after all.
func (p *Packer) Add(u *Upload) {
	data := u.intake[:u.filled]
	for i, b := range u.gathered {
		if next := (gatheredBlock{u, b, data[:b.Size]}); p.sorts && u.newPaths>>i&1 == 1 {
			p.newPaths = append(p.newPaths, next)
		} else {
			p.add(next)
		}
		data = data[b.Size:]
	}
}

// End adds the blocks of new paths. Those tend to stay while overwrites die, so packs that have only one kind need no compaction.
func (p *Packer) End() {
	for _, next := range p.newPaths {
		p.add(next)
	}
}

type gatheredBlock struct {
	from *Upload
	*blockpb.Block
	data []byte
}

func (p *Packer) add(b gatheredBlock) {
	u := b.from
	if most := min(u.gatherBytes(), SmallBytes); u.lease != p.lease || len(p.last.Data)+len(b.data) > most {
		pack := &blockpb.Pack{Id: u.lease.NextPack(), Scheme: u.scheme(len(b.data)), Blocks: make([]*blockpb.Block, 0, p.leftBlocks)}
		size := min(p.leftBytes, most)
		p.last = &packs.Unwritten{Namespace: u.ns.Id, Pack: pack, Data: recycle.Get(block.CodedBytes(cmp.Or(u.stripeFor(size), pack.Scheme), size))[:0]}
		p.lease, p.Packs = u.lease, append(p.Packs, p.last)
	}
	p.last.Pack.Blocks, p.last.Data = append(p.last.Pack.Blocks, b.Block), append(p.last.Data, b.data...)
	p.leftBytes, p.leftBlocks = p.leftBytes-len(b.data), p.leftBlocks-1
	if p.uploads > 1 {
		p.last.Stripe = u.stripeFor(len(p.last.Data))
	}
}

// NoteNewPath takes the blocks of the file that was last read, if that is known to overwrite none.
func (u *Upload) NoteNewPath(blocks []*blockpb.Block) {
	if last := len(u.gathered) - 1; last >= 0 && len(blocks) > 0 && u.gathered[last] == blocks[len(blocks)-1] {
		u.newPaths |= 1 << last
	}
}

// SharesLease reports whether its packs are named under the lease of the gateway's other small uploads.
func (u *Upload) SharesLease() bool { return !u.own }
