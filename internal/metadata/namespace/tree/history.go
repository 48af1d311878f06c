package tree

import (
	"cmp"
	"slices"
	"strings"

	"google.golang.org/protobuf/proto"

	"github.com/tidewater-imaging/varve/internal/base/names"
	"github.com/tidewater-imaging/varve/internal/metadata/level"
	"github.com/tidewater-imaging/varve/internal/metadata/namespace/schema"
	pb "github.com/tidewater-imaging/varve/proto/namespacepb"
	"github.com/tidewater-imaging/varve/proto/varvepb"
)

const (
	defaultPageEntries = 100
	maxPageEntries     = 1000
)

// Log lists commits, newest first.
func (t Tree) Log(q *pb.Log) (*varvepb.LogResponse, error) {
	t.Versions = &VersionReader{Rows: t.Rows}
	path, check, entryAt, thinnedAt := q.GetPath(), names.CheckFolder, t.folderEntry, t.thinnedFolderEntry
	if path != "" && !strings.HasSuffix(path, "/") {
		check, entryAt, thinnedAt = names.CheckPath, t.fileEntry, t.thinnedFileEntry
	}
	if err := check(path); err != nil {
		return nil, err
	}
	const maxLogPageBytes = 256 << 10 // JSON can make six times as much of it.
	bytes := 0
	page, limit := &varvepb.LogResponse{}, min(cmp.Or(int(q.GetLimit()), defaultPageEntries), maxPageEntries)
	if t.Folder != "" {
		return t.logOfFolder(path), nil
	}
	first := t.ReadableUpTo(schema.VersionsBack(t.Header, min(t.Version, cmp.Or(q.GetFrom(), t.Version)), 0))
	for version := first; version > t.Header.Origin; version = t.ReadableUpTo(version) {
		if len(page.Entries) == limit || bytes > maxLogPageBytes && t.Header.Level >= level.Two || schema.PageIsSpent(t.Rows) && version != first {
			page.Next = version
			break
		}
		var entry *varvepb.LogEntry
		asked := version
		isThinned := t.Header.Thinning != nil && asked < t.Header.Oldest
		if isThinned {
			entry, version = thinnedAt(path, asked)
		} else {
			entry, version = entryAt(path, asked)
		}
		if entry == nil && version < t.Header.Oldest && asked >= t.Header.Oldest {
			entry = t.untoldDeletion()
			if entry == nil && t.Header.Thinning != nil { // The commits since the last kept version may have changed the path.
				entry, version = thinnedAt(path, t.Header.Oldest)
			}
		}
		if entry != nil && names.HasLabels(entry.Labels, q.GetLabels()) {
			page.Entries, bytes = append(page.Entries, entry), bytes+entry.SizeVT()
		}
	}
	return page, nil
}

// ReadableUpTo returns the version with which this tree's history goes on from one, or 0.
func (t Tree) ReadableUpTo(version uint64) uint64 {
	if version >= t.Header.Oldest || version == t.Version {
		return version
	}
	return KeptUpTo(t.Rows, t.Header, version)
}

// ReadVersion is nil for one that retention has passed.
func (t Tree) ReadVersion(version uint64) *pb.Version {
	switch {
	case version < t.Header.Oldest:
		return nil
	case t.Versions == nil:
		return ReadVersion(t.Rows, version)
	}
	return t.Versions.Read(version)
}

// Entry describes a commit, if the rows still can.
func (t Tree) Entry(version uint64) *varvepb.LogEntry {
	row, pin := t.ReadVersion(version), &pb.Pin{}
	if row == nil {
		if !t.Rows.Get(schema.NumberKey(schema.Pins, version), pin) {
			return nil
		}
		row = pin.Version
	}
	return &varvepb.LogEntry{
		Version: version, UnixMs: row.GetUnixMs(), Author: row.GetAuthor(), Committer: row.GetCommitter(), Message: row.GetMessage(), Changes: row.GetChanges(),
		Labels: row.GetLabels(), CommitterMark: row.GetCommitterMark(),
	}
}

// folderEntry returns a version's entry if it changed anything in the folder, and the next version to look at.
func (t Tree) folderEntry(folder string, version uint64) (*varvepb.LogEntry, uint64) {
	if folder == "" || version >= t.Header.Oldest && t.changedIn(folder, version) {
		return t.Entry(version), schema.VersionsBack(t.Header, version, 1)
	}
	return nil, schema.VersionsBack(t.Header, version, 1)
}

func (t Tree) changedIn(folder string, version uint64) bool {
	if listed := t.ReadVersion(version).GetListed(); len(listed) > 0 {
		return slices.ContainsFunc(listed, func(c *pb.Changed) bool { return strings.HasPrefix(c.Path, folder) })
	}
	changes := t.Rows.ScanPrefix(schema.NumberTextKey(schema.Versions, version, folder))
	defer changes.Close()
	l := t.Header.StagedCommit
	if changes.Valid() || l.GetVersion() != version {
		return changes.Valid()
	}
	intents := t.Rows.ScanPrefix(schema.NumberTextKey(schema.Intents, l.Lease, folder))
	defer intents.Close()
	// The deletion of what a transaction had only written itself changes nothing. A page cannot pass over any number of those.
	for ; intents.Valid(); intents.Next() {
		intent := &pb.Intent{}
		intents.Read(intent)
		changes := intent.File != nil || t.Rows.Get(schema.TextKey(schema.Files, PathOf(intents, schema.NumberedBytes, 0)), &pb.File{})
		if changes && !intent.Yields || t.Rows.Work() > schema.MaxPageWork {
			return true
		}
	}
	return false
}

// ChangedPath reports whether a retained version changed a path.
func (t Tree) ChangedPath(path string, version uint64) bool {
	return slices.ContainsFunc(t.ReadVersion(version).GetListed(), func(c *pb.Changed) bool { return c.Path == path }) ||
		t.Rows.Get(schema.NumberTextKey(schema.Versions, version, path), &pb.Changed{})
}

// fileEntry returns the last change to a file up to a version, and the next version to look at.
func (t Tree) fileEntry(path string, version uint64) (*varvepb.LogEntry, uint64) {
	file, changed := At(t.Rows, t.Header, version).LastChange(path)
	if oldest := t.Header.Oldest; changed < oldest && oldest <= version && t.ChangedPath(path, oldest) {
		changed = oldest // The file that the oldest version deleted has already been let go.
	}
	// Beyond retention the rows have gaps, so a file's last death there may not be its last change.
	if changed == 0 || file == nil && changed < t.Header.Oldest {
		return nil, 0
	}
	entry := t.Entry(changed)
	if entry == nil {
		entry = &varvepb.LogEntry{Version: changed, UnixMs: file.GetUnixMs(), Expired: true}
	}
	entry.Action = "written"
	if file == nil {
		entry.Action = "deleted"
	}
	return entry, schema.VersionsBack(t.Header, changed, 1)
}

// Diff lists how this tree differs from another.
func (t Tree) Diff(before Tree, q *pb.Diff) (*varvepb.DiffResponse, error) {
	prefix, from := q.GetPrefix(), string(q.GetFrom())
	if err := cmp.Or(names.CheckPrefix(prefix), names.CheckPrefix(from)); err != nil {
		return nil, err
	}
	page, limit := &varvepb.DiffResponse{FromVersion: before.Version, ToVersion: t.Version}, PageFiles(q.GetLimit())
	page.Folder = cmp.Or(t.Folder, before.Folder)
	if !strings.HasPrefix(prefix, before.Folder) { // Of two, it names one that the prefix reaches beyond.
		page.Folder = before.Folder
	}
	Compare(before, t, prefix, from, func(path string, a, b *pb.File) bool {
		same := SameContent(timeless(a), timeless(b)) || IsMarker(path)
		if !same && len(page.Differences) == limit || schema.PageIsSpent(t.Rows) && path != from {
			page.Next = []byte(path)
			return false
		}
		if !same {
			kind := "modified"
			if a == nil {
				kind = "added"
			} else if b == nil {
				kind = "deleted"
			}
			page.Differences = append(page.Differences, &varvepb.Difference{
				Path: path, Kind: kind, SizeBefore: a.GetSize(), SizeAfter: b.GetSize(), SameBytes: a != nil && b != nil && sameBytes(a, b),
			})
		}
		return true
	})
	return page, nil
}

// timeless returns a file without its modification time.
func timeless(file *pb.File) *pb.File {
	for i := 0; i < len(file.GetMetadata()); i += 2 {
		if file.Metadata[i] == names.TimeKey {
			file = proto.CloneOf(file)
			file.Metadata = slices.Delete(file.Metadata, i, i+2)
		}
	}
	return file
}

// untoldDeletion ends the log of a path that the oldest version is not known to have changed. It is nil unless that version came
// from a source which could not tell all its changes, or they are too many to count.
func (t Tree) untoldDeletion() *varvepb.LogEntry {
	h := t.Header
	imported := h.Mirror != nil || slices.ContainsFunc(h.Gaps, func(gap *pb.Gap) bool { return gap.Recovery.Mirrored && gap.Recovery.LastVersion >= h.Oldest })
	if h.Level < level.Two || !imported || h.Oldest <= schema.VersionAfter(h, h.Origin) {
		return nil
	}
	entry, known := t.Entry(h.Oldest), uint64(0)
	for range ChangesFrom(t.Rows, schema.NumberKey(schema.Versions, h.Oldest), h.Oldest) {
		known++
		if known == schema.MaxPageWork {
			break
		}
	}
	if known >= entry.GetChanges() {
		return nil
	}
	entry.Action = "perhaps deleted"
	return entry
}

const (
	DefaultPageFiles = 1000
	MaxPageFiles     = 10_000
)

// PageFiles bounds what a client has asked of one page.
func PageFiles(limit uint32) int { return min(cmp.Or(int(limit), DefaultPageFiles), MaxPageFiles) }
