package upload

import (
	"github.com/tidewater-imaging/varve/internal/base/block"
	"github.com/tidewater-imaging/varve/internal/base/errs"
)

// A namespace without a quota may have this many bytes of shards for each that is still free. So as a cluster fills, its namespaces
// are refused in the order of their sizes, and none needs to know of another (journal 216).
const heldForEachFree = 15

// checkDiskShare comes before an upload, and before each of its packs. A cluster with no room at all is left to placement.
func (u *Upload) checkDiskShare(bytes int64) error {
	if bytes == 0 || bytes == unbounded || u.lease.Settings.GetQuotaBytes() != 0 {
		return nil
	}
	scheme := u.scheme(int(min(bytes, block.MaxBytes)))
	overhead := float64(block.Width(scheme)) / float64(scheme.GetData())
	held, added := float64(u.lease.RawBytes())+float64(u.writtenBytes)*overhead, float64(bytes)*overhead
	free := u.up.Packs.FreeBytes(scheme)
	if free == 0 || held+added <= heldForEachFree*free {
		return nil
	}
	u.lease.Retire() // The next try then learns of deletions, or of a quota.
	return errs.New(errs.Full, "the cluster is nearly full, and keeps its last %.0f bytes for namespaces smaller than this, which has %.0f on the disks and asks for %.0f more; "+
		"delete files and let their versions expire, or have the cluster's admin add disks or give it a quota with `varve ns set NAME --quota SIZE`", free, held, added)
}
