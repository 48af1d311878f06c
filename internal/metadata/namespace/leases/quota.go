package leases

import (
	"math"

	"github.com/tidewater-imaging/varve/internal/base/errs"
	"github.com/tidewater-imaging/varve/internal/metadata/namespace/schema"
	pb "github.com/tidewater-imaging/varve/proto/namespacepb"
)

// This file keeps the quota (docs/operating.md, journal 183). No byte passes the gate but out of a lease's budget, so it is
// enough to grant no budget beyond the quota, and a commit need not look at it.

// A lease gets at most this part of what the quota has left as spare. Spare counts as used, so it must be little.
const quotaSpareShare = 128

const raiseQuota = "the cluster's admin can raise it with `varve ns set NAME --quota SIZE`"

// checkQuota is for a lease that asks for `extra` more bytes. It returns how much spare it may have beside them.
// Upkeep is never refused: it adds no block, and a namespace that is full must still be repaired.
func (s Step) checkQuota(lease *pb.Lease, extra uint64) (spareBytes uint64, err error) {
	quota := s.Header.Settings.GetQuotaBytes()
	if quota == 0 || lease.Upkeep {
		return math.MaxUint64, nil
	}
	stored, staged := s.Header.StoredBytes, s.leases.jobs.unstored()+s.leases.uncapped.unstored()
	room := schema.Less(quota, stored+staged)
	switch {
	case extra > quota:
		return 0, errs.NeverFits("the write needs %d bytes, and the namespace's whole quota is %d; "+raiseQuota, extra, quota)
	case extra > room:
		return 0, errs.New(errs.Full, "the write needs %d more bytes, and the namespace's quota of %d has %d left, with %d stored and %d set aside for uploads; "+
			"delete files and let their versions expire (`varve ns set NAME --keep-versions N`), or remove snapshots, branches or transactions; or "+raiseQuota,
			extra, quota, room, stored, staged)
	}
	return (room - extra) / quotaSpareShare, nil
}
