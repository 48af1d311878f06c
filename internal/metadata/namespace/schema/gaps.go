package schema

import (
	"slices"
	"time"

	"github.com/tidewater-imaging/varve/internal/base/era"
	"github.com/tidewater-imaging/varve/internal/base/errs"
	"github.com/tidewater-imaging/varve/internal/metadata/level"
	pb "github.com/tidewater-imaging/varve/proto/namespacepb"
	"github.com/tidewater-imaging/varve/proto/varvepb"
)

// A recovery leaves a gap in the versions (../era.go), and so does the end of a mirror (../mirror.go).
// Whatever counts versions, or goes from one to the next, steps over it by these.

// OrdinalOf numbers the versions without gaps. A number within a gap counts as the version before it.
func OrdinalOf(h *pb.Header, version uint64) uint64 {
	ordinal := version
	for _, gap := range h.Gaps {
		if r := gap.Recovery; version > r.LastVersion {
			ordinal -= min(version, r.ResumedVersion-1) - r.LastVersion
		}
	}
	return ordinal
}

// VersionAt is the inverse of OrdinalOf.
func VersionAt(h *pb.Header, ordinal uint64) uint64 {
	version := ordinal
	for _, gap := range h.Gaps {
		if r := gap.Recovery; version > r.LastVersion {
			version += r.ResumedVersion - 1 - r.LastVersion
		}
	}
	return version
}

func VersionAfter(h *pb.Header, version uint64) uint64 { return VersionAt(h, OrdinalOf(h, version)+1) }

// VersionsBack stops at version 0.
func VersionsBack(h *pb.Header, version, count uint64) uint64 {
	ordinal := OrdinalOf(h, version)
	return VersionAt(h, ordinal-min(ordinal, count))
}

// CheckNotLost refuses a number within a gap. "Not found" would let a reader take a version that it has seen for one that never was.
func CheckNotLost(h *pb.Header, version uint64) error {
	for _, gap := range h.Gaps {
		if r := gap.Recovery; r.LastVersion < version && version < r.ResumedVersion {
			if isHandOver(r) {
				return errs.New(errs.NotFound, "there is no version %d here: the namespace was mirrored up to version %d, and goes on from %d",
					version, r.LastVersion, r.ResumedVersion)
			}
			err := errs.New(errs.Damaged, "version %d, if it was ever made, is lost: %s the namespace went on from version %d as %d",
				version, causeOf(r), r.LastVersion, r.ResumedVersion)
			err.LostVersion = true
			return err
		}
	}
	return nil
}

// CheckMomentNotLost refuses a moment that names the last version before a loss. A lost one may have taken its place by then.
func CheckMomentNotLost(h *pb.Header, named uint64, unixMs int64) error {
	for _, gap := range h.Gaps {
		r := gap.Recovery
		isAfterPromotion := r.Mirrored && unixMs >= r.UnixMs // A promotion makes no version, so the last one goes on being the newest.
		mayBeLost := unixMs >= r.LastVersionUnixMs && !r.Complete && !isAfterPromotion
		if r.LastVersion == named && mayBeLost && r.ResumedVersion > named+1 {
			err := errs.New(errs.Damaged, "the version that was the newest at %s may be lost: %s the namespace went on from version %d; name that if it will do",
				time.UnixMilli(unixMs).UTC().Format(time.RFC3339), causeOf(r), named)
			err.LostVersion = true
			return err
		}
	}
	return nil
}

func causeOf(loss *varvepb.Recovery) string {
	if loss.Mirrored {
		return "as a mirror that was promoted without its source"
	}
	return "after the loss of its replicas"
}

// LossBefore returns the recovery or the forced promotion that a version is the first to follow, or nil.
func LossBefore(h *pb.Header, version uint64) *varvepb.Recovery {
	for _, gap := range h.Gaps {
		if r := gap.Recovery; r.ResumedVersion == version && r.LastVersion+1 < version && !isHandOver(r) {
			return r
		}
	}
	return nil
}

// isHandOver is true of the end of a mirror that was compared with its source. Any other gap may hide versions that are lost.
func isHandOver(r *varvepb.Recovery) bool { return r.Mirrored && r.Complete }

// GapOfTransaction returns the gap that a transaction's number lies in, or nil.
func GapOfTransaction(h *pb.Header, number uint64) *pb.Gap {
	for _, gap := range h.Gaps {
		if gap.LastTransaction < number && number <= gap.ResumedTransaction {
			return gap
		}
	}
	return nil
}

// Quarantined reports whether a lease's shards may hold the files of lost commits, and are kept for now. Those may have named any
// block that the survivor's rows have: a transaction's, or an old version's. Before level 2 only the leases that were open count.
func Quarantined(h *pb.Header, lease uint64) bool {
	return slices.ContainsFunc(h.Gaps, func(gap *pb.Gap) bool {
		return h.LoggedMs < gap.QuarantinedUntilMs && (h.Level >= level.Two || gap.FirstLease <= lease) &&
			era.Of(lease) < era.Of(gap.Recovery.ResumedVersion)
	})
}

// QuarantineEndsMs returns when the next one does. Logged time needs an entry to get there.
func QuarantineEndsMs(h *pb.Header) uint64 {
	endsMs := uint64(Never)
	for _, gap := range h.Gaps {
		if h.LoggedMs < gap.QuarantinedUntilMs {
			endsMs = min(endsMs, gap.QuarantinedUntilMs)
		}
	}
	return endsMs
}

func RecoveriesOf(h *pb.Header) (recoveries []*varvepb.Recovery) {
	for _, gap := range h.Gaps {
		if !gap.Recovery.Mirrored {
			recoveries = append(recoveries, gap.Recovery)
		}
	}
	return recoveries
}

// PassedGaps leaves out that of a mirror's end, until a commit has stepped over it.
func PassedGaps(h *pb.Header) []*pb.Gap {
	if n := len(h.Gaps); n > 0 && h.Gaps[n-1].Recovery.Mirrored && h.Head < h.Gaps[n-1].Recovery.ResumedVersion {
		return h.Gaps[:n-1]
	}
	return h.Gaps
}
