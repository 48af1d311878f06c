package upload

import (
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
	// LeftBytes is what the uploads that are still to be added have gathered. It is set before the first.
	LeftBytes int
	// Packs are for the caller to write. Their Data is then for recycle.Put.
	Packs []*packs.Unwritten

	last  *packs.Unwritten
	lease *leases.Lease
}

// Add copies an upload's gathered blocks. The upload keeps them, in case it has to write them by itself after all.
func (p *Packer) Add(u *Upload) {
	data, most := u.intake[:u.filled], min(u.gatherBytes(), SmallBytes)
	for _, b := range u.gathered {
		if u.lease != p.lease || len(p.last.Data)+int(b.Size) > most {
			pack := &blockpb.Pack{Id: u.lease.NextPack(), Scheme: u.scheme(int(b.Size))}
			p.last = &packs.Unwritten{Namespace: u.ns.Id, Pack: pack, Data: recycle.Get(block.CodedBytes(pack.Scheme, min(p.LeftBytes, most)))[:0]}
			p.lease, p.Packs = u.lease, append(p.Packs, p.last)
		}
		p.last.Pack.Blocks, p.last.Data = append(p.last.Pack.Blocks, b), append(p.last.Data, data[:b.Size]...)
		data, p.LeftBytes = data[b.Size:], p.LeftBytes-int(b.Size)
	}
}
