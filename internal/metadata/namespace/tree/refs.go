package tree

import (
	"cmp"
	"fmt"
	"sort"
	"strings"
	"time"

	"github.com/tidewater-imaging/varve/internal/base/errs"
	"github.com/tidewater-imaging/varve/internal/base/names"
	"github.com/tidewater-imaging/varve/internal/metadata/level"
	"github.com/tidewater-imaging/varve/internal/metadata/namespace/schema"
	"github.com/tidewater-imaging/varve/internal/metadata/tables"
	pb "github.com/tidewater-imaging/varve/proto/namespacepb"
)

// Resolve returns the retained version that a ref names. It refuses a folder's snapshot, which is no whole version; Open takes those too.
func Resolve(rows *tables.Reader, h *pb.Header, text string) (uint64, error) {
	ref, err := names.ParseRef(text)
	if ref.Dated && h.Level >= level.One {
		ref.Snapshot = snapshotOfDay(rows, text)
	}
	if err != nil && h.Level >= level.Two {
		if named, ok := names.ParseDayName(text); ok && snapshotOfDay(rows, text) != "" {
			ref, err = named, nil
		}
	}
	version := h.Head
	switch {
	case err != nil || ref.IsHead():
	case ref.Transaction != "":
		err = errs.New(errs.Invalid, "%s is a transaction, and a version is needed here", text)
	case ref.Snapshot != "":
		var snapshot *pb.Snapshot
		snapshot, err = ReadSnapshot(rows, ref.Snapshot)
		version = snapshot.GetVersion()
		if snapshot.GetFolder() != "" {
			err = errOnlyFolder(ref.Snapshot, snapshot)
		}
	case ref.Dated:
		version, err = LastMadeBy(rows, h, ref.UnixMs)
	case ref.Numbered:
		version = cmp.Or(ref.Version, h.Origin) // v0 is the empty version in every namespace.
		err = schema.CheckNotLost(h, version)
	}
	switch {
	case err != nil:
		return 0, err
	case version > h.Head:
		return 0, errs.New(errs.NotFound, "there is no version %d: the newest is %d", version, h.Head)
	case version < h.Origin:
		return 0, errs.New(errs.NotFound, "there is no version %d: this namespace began at %d, above those of a deleted one that had its name", version, h.Origin)
	case ref.Back > schema.OrdinalOf(h, version)-h.Origin:
		return 0, errs.New(errs.NotFound, "there is nothing %d versions back from version %d", ref.Back, version)
	}
	version = schema.VersionsBack(h, version, ref.Back)
	if version < h.Oldest && !rows.Get(schema.NumberKey(schema.Pins, version), &pb.Pin{}) {
		if h.Thinning != nil {
			return 0, errThinnedOut(rows, h, fmt.Sprint("version ", version), version)
		}
		return 0, errs.New(errs.NotFound, "version %d has expired: versions are kept from %d on", version, h.Oldest)
	}
	return version, nil
}

// firstCommit is the oldest retained version that a commit made, or will make.
func firstCommit(h *pb.Header) uint64 { return max(h.Oldest, schema.VersionAfter(h, h.Origin)) }

// HeaderAt lets resolve say what a ref named at an earlier head. It may fail if versions have expired since.
func HeaderAt(h *pb.Header, head uint64) *pb.Header {
	head = schema.VersionsBack(h, max(min(head, h.Head), h.Origin), 0)
	return &pb.Header{Head: head, Origin: h.Origin, Oldest: h.Oldest, LastSetback: h.LastSetback, Level: h.Level, Gaps: h.Gaps, Thinning: h.Thinning}
}

// LastMadeBy finds the newest version whose time is not after the moment. Times come from wall clocks, and rise except at setbacks.
// From the last setback that was made by then, all versions that were come before all that were not, so those can be halved.
func LastMadeBy(rows *tables.Reader, h *pb.Header, unixMs int64) (uint64, error) {
	first, versions := firstCommit(h), &VersionReader{Rows: rows}
	for setback := h.LastSetback; setback > first; {
		version := versions.Read(setback)
		// At level 0, a setback that came after the head of HeaderAt makes it find no version.
		if version.GetUnixMs() <= unixMs && (setback <= h.Head || h.Level < level.One) {
			first = setback
		}
		setback = min(version.GetPreviousSetback(), setback-1) // A row that has gone wrong must not make a loop.
	}
	nth := func(i int) uint64 { return schema.VersionAt(h, schema.OrdinalOf(h, first)+uint64(i)) }
	made := sort.Search(int(schema.OrdinalOf(h, h.Head)+1-schema.OrdinalOf(h, first)), func(i int) bool { return versions.Read(nth(i)).GetUnixMs() > unixMs })
	if made == 0 && h.Thinning != nil {
		return thinnedAt(rows, h, unixMs)
	} else if made == 0 {
		return 0, errs.New(errs.NotFound, "no version that is kept had been made by %s", formatMoment(unixMs))
	}
	return nth(made - 1), nil
}

// CheckDate is asked before every use of a date. It returns the version to use in its place, or 0.
func CheckDate(rows *tables.Reader, h *pb.Header, oldTimes *OldTimes, unixMs int64) (uint64, error) {
	day := time.UnixMilli(unixMs).UTC().Format(time.DateOnly)
	if ref, _ := names.ParseRef(day); h.Level >= level.Two && ref.UnixMs == unixMs && snapshotOfDay(rows, day) != "" {
		return 0, nil
	}
	instead, err := cmp.Or(oldTimes, &OldTimes{}).check(rows, h, unixMs)
	if err != nil || h.Level < level.Two || len(h.Gaps) == 0 {
		return instead, err
	}
	named, _ := LastMadeBy(rows, h, unixMs) // Where there is none, a lost one may have been the first.
	return instead, schema.CheckMomentNotLost(h, cmp.Or(instead, named, h.Origin), unixMs)
}

func Retained(rows *tables.Reader, h *pb.Header, version uint64) (Tree, error) {
	version, err := Resolve(rows, h, names.VersionRef(version))
	return At(rows, h, version), err
}

// ReadSnapshot fails for one that has been removed, or never was.
func ReadSnapshot(rows *tables.Reader, name string) (*pb.Snapshot, error) {
	snapshot := &pb.Snapshot{}
	switch found := rows.Get(schema.TextKey(schema.Snapshots, name), snapshot); {
	case !found && NamesBranch(rows, name):
		return nil, errs.New(errs.Invalid, "%q is a branch's name, and a version or a snapshot is needed here: a branch has no history of its own", name)
	case !found:
		return nil, errs.New(errs.NotFound, "there is no snapshot or branch %q", name)
	case snapshot.Deleted:
		return nil, ErrRemoved(name)
	}
	return snapshot, nil
}

// ErrRemoved answers a use of a snapshot that has been removed.
func ErrRemoved(snapshot string) *errs.Error {
	return errs.New(errs.NotFound, "the snapshot %q has been removed", snapshot)
}

// snapshotOfDay returns the date in a ref if that is also a snapshot's name, which a citation must go on meaning.
func snapshotOfDay(rows *tables.Reader, ref string) string {
	if day, _, _ := strings.Cut(ref, "~"); schema.Marked(rows, schema.TextKey(schema.Snapshots, day)) {
		return day
	}
	return ""
}

// NamesBranch reports whether a name has ever been a branch's. A replica that finds a snapshot under a name may
// therefore serve it, however stale it is.
func NamesBranch(rows *tables.Reader, name string) bool {
	return rows.Get(schema.TextKey(schema.TransactionOutcomes, name), &pb.TransactionOutcome{})
}
