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
}

// Expect must be called for every upload before the first is added.
func (p *Packer) Expect(u *Upload) {
	p.uploads++
	p.leftBytes, p.leftBlocks = p.leftBytes+u.filled, p.leftBlocks+len(u.gathered)
}

// Add copies an upload's gathered blocks. The upload keeps them, in case it has to write them by itself after all.
func (p *Packer) Add(u *Upload) {
	data, most := u.intake[:u.filled], min(u.gatherBytes(), SmallBytes)
	for _, b := range u.gathered {
		if u.lease != p.lease || len(p.last.Data)+int(b.Size) > most {
			pack := &blockpb.Pack{Id: u.lease.NextPack(), Scheme: u.scheme(int(b.Size)), Blocks: make([]*blockpb.Block, 0, p.leftBlocks)}
			size := min(p.leftBytes, most)
			p.last = &packs.Unwritten{Namespace: u.ns.Id, Pack: pack, Data: recycle.Get(block.CodedBytes(cmp.Or(u.stripeFor(size), pack.Scheme), size))[:0]}
			p.lease, p.Packs = u.lease, append(p.Packs, p.last)
		}
		p.last.Pack.Blocks, p.last.Data = append(p.last.Pack.Blocks, b), append(p.last.Data, data[:b.Size]...)
		data, p.leftBytes, p.leftBlocks = data[b.Size:], p.leftBytes-int(b.Size), p.leftBlocks-1
		if p.uploads > 1 {
			p.last.Stripe = u.stripeFor(len(p.last.Data))
		}
	}
}
