package tree

import (
	"fmt"
	"time"

	"github.com/tidewater-imaging/varve/internal/base/errs"
	"github.com/tidewater-imaging/varve/internal/metadata/namespace/schema"
	"github.com/tidewater-imaging/varve/internal/metadata/tables"
	pb "github.com/tidewater-imaging/varve/proto/namespacepb"
	"github.com/tidewater-imaging/varve/proto/varvepb"
)

// This file reads history across the gaps that thinning leaves. None of it reads a row unless some version is kept so.

// KeptUpTo returns the newest version up to one that thinning keeps behind the oldest, or 0.
func KeptUpTo(rows *tables.Reader, h *pb.Header, version uint64) uint64 {
	if h.Thinning == nil {
		return 0
	}
	return lastThinned(rows, min(version+1, h.Oldest)).GetKept().GetVersion()
}

// keptAfter returns the next version that thinning keeps, or else the oldest.
func keptAfter(rows *tables.Reader, h *pb.Header, version uint64) uint64 {
	if next := firstThinned(rows, version+1, h.Oldest); next != nil {
		return next.Kept.Version
	}
	return h.Oldest
}

// errThinnedOut names the kept versions on each side of one that is not. They differ from it, so neither is given in its place.
func errThinnedOut(rows *tables.Reader, h *pb.Header, what string, version uint64) error {
	describe := func(kept uint64) string {
		return fmt.Sprintf("v%d (%s)", kept, formatMoment(At(rows, h, kept).Entry(kept).GetUnixMs()))
	}
	before, after := KeptUpTo(rows, h, version), keptAfter(rows, h, version)
	if before == 0 {
		return errs.New(errs.NotFound, "%s is not kept: the oldest that is kept is %s", what, describe(after))
	}
	return errs.New(errs.NotFound, "%s has been thinned out: the nearest that are kept are %s and %s", what, describe(before), describe(after))
}

func formatMoment(unixMs int64) string { return time.UnixMilli(unixMs).UTC().Format(time.RFC3339) }

// thinnedAt is LastMadeBy for a moment before all that retention covers. The ends of the kept versions never fall, so they can be halved.
func thinnedAt(rows *tables.Reader, h *pb.Header, unixMs int64) (uint64, error) {
	// Every kept version before `low` had ended by the moment, and none from `high` on had.
	low, high := uint64(0), h.Oldest
	for low < high {
		middle := low + (high-low)/2
		row := firstThinned(rows, middle, high)
		if row != nil && row.Kept.UntilUnixMs <= unixMs {
			low = row.Kept.Version + 1
		} else {
			high = middle
		}
	}
	if row := firstThinned(rows, low, h.Oldest); row != nil {
		version := row.Kept.Version
		if At(rows, h, version).Entry(version).GetUnixMs() <= unixMs {
			return version, nil
		}
	}
	return 0, errThinnedOut(rows, h, "the version of "+formatMoment(unixMs), schema.Less(low, 1))
}

// KeptChange is LastChange behind retention, as far as the kept versions show it. It takes a version that can be read, up to the oldest.
// If that lacks the path, `at` is the first kept version since an earlier one had it, or 0 if none had.
func (t Tree) KeptChange(path string, version uint64) (file *pb.File, at uint64) {
	for kept := version; kept != 0; {
		file, changed := At(t.Rows, t.Header, kept).LastChange(path)
		switch {
		case file != nil && kept == version:
			return file, version
		case file != nil:
			return nil, min(version, keptAfter(t.Rows, t.Header, kept))
		case changed == 0:
			return nil, 0
		}
		// A file that some kept version has would have left a row as it died, or its successor would have.
		kept = KeptUpTo(t.Rows, t.Header, changed-1)
	}
	return nil, 0
}

// thinnedFileEntry is fileEntry for a version that can be read, up to the oldest.
func (t Tree) thinnedFileEntry(path string, version uint64) (*varvepb.LogEntry, uint64) {
	file, at := t.KeptChange(path, version)
	switch {
	case at == 0:
		return nil, 0
	case file == nil:
		entry := t.Entry(at)
		entry.Action, entry.Thinned = "deleted", true
		return entry, schema.VersionsBack(t.Header, at, 1)
	}
	entry := t.Entry(file.Birth)
	if entry == nil {
		entry = &varvepb.LogEntry{Version: file.Birth, UnixMs: file.UnixMs, Expired: true, KeptIn: at}
	}
	entry.Action = "written"
	return entry, schema.VersionsBack(t.Header, file.Birth, 1)
}

// thinnedFolderEntry is folderEntry for a version that can be read, up to the oldest.
func (t Tree) thinnedFolderEntry(folder string, version uint64) (*varvepb.LogEntry, uint64) {
	previous := KeptUpTo(t.Rows, t.Header, version-1)
	if folder != "" && !t.mayDiffer(folder, previous, version) {
		return nil, previous
	}
	entry := t.Entry(version)
	entry.Thinned = true
	if folder == "" {
		entry.Kept = firstThinned(t.Rows, version, version+1).GetKept()
	}
	return entry, previous
}

// mayDiffer takes 0 for the empty version. A folder that is too large to compare within a page is taken to differ.
func (t Tree) mayDiffer(folder string, before, after uint64) (differs bool) {
	spent := t.Rows.Work() + schema.MaxPageWork
	visit := func(_ string, then, now *pb.File) bool {
		differs = then.GetBirth() != now.GetBirth() || t.Rows.Work() > spent
		return !differs
	}
	if before != 0 {
		Compare(At(t.Rows, t.Header, before), At(t.Rows, t.Header, after), folder, "", visit)
		return differs
	}
	w := At(t.Rows, t.Header, after).Walk(folder, "")
	defer w.Close()
	for path := w.Peek(); path != "" && visit(path, nil, w.Take(path)); {
		path = w.Peek()
	}
	return differs
}
