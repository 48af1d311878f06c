package upload

import (
	"github.com/tidewater-imaging/varve/internal/base/block"
	"github.com/tidewater-imaging/varve/internal/base/errs"
	"github.com/tidewater-imaging/varve/internal/storage/leases"
	"github.com/tidewater-imaging/varve/proto/blockpb"
	pb "github.com/tidewater-imaging/varve/proto/namespacepb"
)

// Rewrite replaces the packs that the gate turned away, or that their stores did not confirm. Later bytes get a new lease, since the old one may
// be what was wrong. But a pack takes the room of the one that it replaces, if that is still there: only one of the two can enter.
func (u *Upload) Rewrite(packs []*blockpb.Pack, refusals []*pb.Refusal) error {
	u.lease.Retire()
	fresh, err := u.nextLease()
	if err != nil {
		return err
	}
	// What was taken of the old lease for bytes still to come is no use now.
	u.DropBudget()
	u.earlier, u.lease = append(u.earlier, u.lease), fresh
	paid := u.stillPaidFor(packs)
	for _, refusal := range refusals {
		old := packs[refusal.Pack]
		under := paid[old.Id.Lease]
		if under == nil {
			if err := fresh.Take(u.ctx, uint64(old.Size)); err != nil {
				return err
			}
			under = fresh
		}
		packs[refusal.Pack], err = u.up.Packs.Rewrite(u.ctx, u.ns.Id, old, under.NextPack(), refusal.Scheme)
		if errs.Is(err, errs.Unavailable) && refusal.Scheme.Data > 1 && u.scheme(int(old.Blocks[0].Size)).GetData() == 1 {
			// Only an older copy of some block calls for a stripe, and too few stores are left for one. Copies can be as strong.
			packs[refusal.Pack], err = u.up.Packs.Rewrite(u.ctx, u.ns.Id, old, under.NextPack(), &block.Scheme{Data: 1, Parity: refusal.Scheme.Parity})
		}
		if errs.Is(err, errs.Damaged) {
			// Nothing that was saved is harmed, and the sender still has the bytes.
			return errs.New(errs.Unavailable, "the upload was lost before it could be committed; nothing was applied")
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// stillPaidFor returns, by their IDs, the leases that are open and have the budget for all of their packs among some.
func (u *Upload) stillPaidFor(packs []*blockpb.Pack) map[uint64]*leases.Lease {
	bytes, paid := map[uint64]uint64{}, map[uint64]*leases.Lease{}
	for _, pack := range packs {
		bytes[pack.Id.Lease] += uint64(pack.Size)
	}
	for _, l := range u.earlier {
		if need := bytes[l.ID()]; need > 0 && l.UnspentBytes(u.ctx) >= need {
			paid[l.ID()] = l
		}
	}
	return paid
}
