package tree

import (
	"math"
	"slices"
	"sync/atomic"

	"github.com/tidewater-imaging/varve/internal/base/errs"
	"github.com/tidewater-imaging/varve/internal/metadata/namespace/schema"
	"github.com/tidewater-imaging/varve/internal/metadata/tables"
	pb "github.com/tidewater-imaging/varve/proto/namespacepb"
)

// The versions that format 2.10 made note no setbacks, so LastMadeBy can be misled among them. An entry cannot read them all, but
// queries can, a page at a time. So a gateway has a date checked first, and gives the version's number in place of a doubtful one.

const StretchVersions = 1024

// OldTimes is what one replica has read of those versions' times, which never change. It is safe for concurrent use.
type OldTimes struct{ known atomic.Pointer[[]stretch] }

// stretch is some versions in a row, by their ordinals, and the bounds of their times.
type stretch struct {
	first, last          uint64
	earliestMs, latestMs int64
}

// check returns the newest version that was made by a moment, if it is an old one and an earlier version has a later time.
// Else it returns 0, and LastMadeBy is right however the head and retention move.
func (o *OldTimes) check(rows *tables.Reader, h *pb.Header, unixMs int64) (found uint64, err error) {
	first, versions := firstCommit(h), &VersionReader{Rows: rows}
	halved, _ := LastMadeBy(rows, h, unixMs) // Even that it finds none may be wrong.
	last := lastUnnoted(versions, h, max(halved, first))
	if last == 0 {
		return 0, nil
	}
	first = schema.OrdinalOf(h, first)
	stretches, err := o.readUpTo(versions, h, first, schema.OrdinalOf(h, last))
	// The version is in the last stretch that has such a time. Of the others, only one that has partly expired need be read.
	for len(stretches) > 0 && stretches[len(stretches)-1].earliestMs > unixMs {
		stretches = stretches[:len(stretches)-1]
	}
	passed := false
	for i, s := range stretches {
		switch {
		case s.last < first:
		case s.latestMs > unixMs && s.first >= first && i < len(stretches)-1:
			passed = true
		case s.latestMs > unixMs:
			for ordinal := max(s.first, first); ordinal <= s.last; ordinal++ {
				if version := schema.VersionAt(h, ordinal); versions.Read(version).GetUnixMs() > unixMs {
					passed = true
				} else if passed {
					found = version
				}
			}
		case passed:
			found = schema.VersionAt(h, s.last)
		}
	}
	return found, err
}

// lastUnnoted returns the last version that may be an old one, or 0 if that is before `from`. The first that followed
// them counts as a setback, and is the earliest.
func lastUnnoted(versions *VersionReader, h *pb.Header, from uint64) uint64 {
	if h.HeadUnixMs == 0 {
		return h.Head
	}
	for setback := h.LastSetback; setback > from; {
		previous := versions.Read(setback).GetPreviousSetback()
		if previous == 0 {
			return schema.VersionsBack(h, setback, 1)
		}
		setback = min(previous, setback-1)
	}
	return 0
}

// readUpTo goes on from where earlier queries ended, for as long as a page may take. It counts in ordinals.
func (o *OldTimes) readUpTo(versions *VersionReader, h *pb.Header, first, last uint64) ([]stretch, error) {
	var stretches []stretch
	known := o.known.Load()
	// What is kept has no gap. It may have been begun for a later query than this, by which more versions had expired.
	if known != nil && (*known)[0].first <= first && first <= (*known)[len(*known)-1].last+1 {
		stretches = slices.Clip(*known)
		first = stretches[len(stretches)-1].last + 1
	}
	if first > last {
		return stretches, nil
	}
	for more := true; more; more = first <= last && !schema.PageIsSpent(versions.Rows) {
		s := stretch{first: first, last: min(first+StretchVersions-1, last), earliestMs: math.MaxInt64, latestMs: math.MinInt64}
		for ; first <= s.last; first++ {
			unixMs := versions.Read(schema.VersionAt(h, first)).GetUnixMs()
			s.earliestMs, s.latestMs = min(s.earliestMs, unixMs), max(s.latestMs, unixMs)
		}
		stretches = append(stretches, s)
	}
	if versions.Rows.Err() == nil {
		o.known.CompareAndSwap(known, &stretches)
	}
	if first <= last {
		reading := errs.New(errs.Unavailable, "the times of the namespace's older versions are being read, to look up a date; try again, or name the version")
		reading.InProgress = true
		return nil, reading
	}
	return stretches, nil
}
