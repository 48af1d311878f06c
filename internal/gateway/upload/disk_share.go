package upload

import (
	"sync"
	"time"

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
	free := u.up.unreported.takeFrom(u.up.Packs.FreeBytes(scheme), scheme)
	if free == 0 || held+added <= heldForEachFree*free {
		return nil
	}
	u.lease.Retire() // The next try then learns of deletions, or of a quota.
	return errs.New(errs.Full, "the cluster is nearly full, and keeps its last %.0f bytes for namespaces smaller than this, which has %.0f on the disks and asks for %.0f more; "+
		"delete files and let their versions expire, or have the cluster's admin add disks or give it a quota with `varve ns set NAME --quota SIZE`", free, held, added)
}

// reportsWithin is how soon a store reports a change of its room that matters, with the usual --down-after.
const reportsWithin = 30 * time.Second

// unreported is what this gateway has stored lately, which the map may not show yet. Small disks can fill between two reports.
type unreported struct {
	mu sync.Mutex
	// bytes counts all that it has ever stored.
	bytes     float64
	lastAdded time.Time
	byScheme  map[[2]uint32]report
}

// report is the room that the map had for a scheme, with the count and the time of that moment.
type report struct {
	free, bytes float64
	seen        time.Time
	// lowest is the least that the map has had since.
	lowest float64
	// missed is what had been stored before that moment, and had not shown in the map by then.
	missed float64
}

func (r *unreported) add(scheme *block.Scheme, packBytes int) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.bytes += float64(packBytes) * float64(block.Width(scheme)) / float64(scheme.GetData())
	r.lastAdded = time.Now()
}

// takeFrom knows nothing of what has been freed meanwhile, so it always leaves the part that is kept for small namespaces.
func (r *unreported) takeFrom(free float64, scheme *block.Scheme) float64 {
	r.mu.Lock()
	defer r.mu.Unlock()
	key := [2]uint32{scheme.GetData(), scheme.GetParity()}
	last := r.byScheme[key]
	last.lowest = min(last.lowest, free)
	// Other schemes, and namespaces with quotas, may have written for hours since this one was last asked about.
	recent := time.Since(r.lastAdded) <= reportsWithin && time.Since(last.seen) <= 2*reportsWithin
	filling := recent && !hasRisen(last.lowest, free)
	// A fall that is reported is out of date by the time that it arrives, so only a rise, or time, begins the count anew.
	if hasRisen(last.free, free) || time.Since(last.seen) > reportsWithin {
		// The map may be behind a fill. No more than one period's bytes are carried over, or a cluster that frees as much as it writes
		// would seem ever fuller.
		missed := min(max(free-r.leftOf(last), 0), r.bytes-last.bytes)
		last = report{free: free, lowest: free, bytes: r.bytes, seen: time.Now(), missed: missed}
	}
	if !filling {
		last.missed = 0
	}
	if r.byScheme == nil {
		r.byScheme = map[[2]uint32]report{}
	}
	r.byScheme[key] = last
	return max(min(free, r.leftOf(last)), free/(heldForEachFree+1))
}

func hasRisen(before, now float64) bool { return now > before*65/64 }

func (r *unreported) leftOf(last report) float64 {
	return last.free - last.missed - (r.bytes - last.bytes)
}
