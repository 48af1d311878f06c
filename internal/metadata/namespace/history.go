package namespace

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

// log lists commits, newest first.
func (t tree) log(q *pb.Log) (*varvepb.LogResponse, error) {
	t.versions = &versionReader{rows: t.rows}
	path, check, entryAt := q.GetPath(), names.CheckFolder, t.folderEntry
	if path != "" && !strings.HasSuffix(path, "/") {
		check, entryAt = names.CheckPath, t.fileEntry
	}
	if err := check(path); err != nil {
		return nil, err
	}
	const maxLogPageBytes = 256 << 10 // JSON can make six times as much of it.
	bytes := 0
	page, limit := &varvepb.LogResponse{}, min(cmp.Or(int(q.GetLimit()), defaultPageEntries), maxPageEntries)
	first := schema.VersionsBack(t.header, min(t.at, cmp.Or(q.GetFrom(), t.at)), 0)
	for version := first; version > t.header.Origin && (version >= t.header.Oldest || version == t.at); {
		if len(page.Entries) == limit || bytes > maxLogPageBytes && t.header.Level >= level.Two || schema.PageIsSpent(t.rows) && version != first {
			page.Next = version
			break
		}
		var entry *varvepb.LogEntry
		asked := version
		if entry, version = entryAt(path, version); entry == nil && version < t.header.Oldest && asked >= t.header.Oldest {
			entry = t.untoldDeletion()
		}
		if entry != nil {
			page.Entries, bytes = append(page.Entries, entry), bytes+entry.SizeVT()
		}
	}
	return page, nil
}

// version is nil for one that retention has passed.
func (t tree) version(version uint64) *pb.Version {
	switch {
	case version < t.header.Oldest:
		return nil
	case t.versions == nil:
		return readVersion(t.rows, version)
	}
	return t.versions.read(version)
}

// entry describes a commit, if the rows still can.
func (t tree) entry(version uint64) *varvepb.LogEntry {
	row, pin := t.version(version), &pb.Pin{}
	if row == nil {
		if !t.rows.Get(schema.NumberKey(schema.Pins, version), pin) {
			return nil
		}
		row = pin.Version
	}
	return &varvepb.LogEntry{
		Version: version, UnixMs: row.GetUnixMs(), Author: row.GetAuthor(), Committer: row.GetCommitter(), Message: row.GetMessage(), Changes: row.GetChanges(),
	}
}

// folderEntry returns a version's entry if it changed anything in the folder, and the next version to look at.
func (t tree) folderEntry(folder string, version uint64) (*varvepb.LogEntry, uint64) {
	if folder == "" || version >= t.header.Oldest && t.changedIn(folder, version) {
		return t.entry(version), schema.VersionsBack(t.header, version, 1)
	}
	return nil, schema.VersionsBack(t.header, version, 1)
}

func (t tree) changedIn(folder string, version uint64) bool {
	if listed := t.version(version).GetListed(); len(listed) > 0 {
		return slices.ContainsFunc(listed, func(c *pb.Changed) bool { return strings.HasPrefix(c.Path, folder) })
	}
	changes := t.rows.ScanPrefix(schema.NumberTextKey(schema.Versions, version, folder))
	defer changes.Close()
	l := t.header.StagedCommit
	if changes.Valid() || l.GetVersion() != version {
		return changes.Valid()
	}
	intents := t.rows.ScanPrefix(schema.NumberTextKey(schema.Intents, l.Lease, folder))
	defer intents.Close()
	// The deletion of what a transaction had only written itself changes nothing. A page cannot pass over any number of those.
	for ; intents.Valid(); intents.Next() {
		intent := &pb.Intent{}
		intents.Read(intent)
		changes := intent.File != nil || t.rows.Get(schema.TextKey(schema.Files, pathOf(intents, schema.NumberedBytes, 0)), &pb.File{})
		if changes && !intent.Yields || t.rows.Work() > schema.MaxPageWork {
			return true
		}
	}
	return false
}

func (t tree) changedPath(path string, version uint64) bool {
	return slices.ContainsFunc(t.version(version).GetListed(), func(c *pb.Changed) bool { return c.Path == path }) ||
		t.rows.Get(schema.NumberTextKey(schema.Versions, version, path), &pb.Changed{})
}

// fileEntry returns the last change to a file up to a version, and the next version to look at.
func (t tree) fileEntry(path string, version uint64) (*varvepb.LogEntry, uint64) {
	file, changed := treeAt(t.rows, t.header, version).lastChange(path)
	if oldest := t.header.Oldest; changed < oldest && oldest <= version && t.changedPath(path, oldest) {
		changed = oldest // The file that the oldest version deleted has already been let go.
	}
	// Beyond retention the rows have gaps, so a file's last death there may not be its last change.
	if changed == 0 || file == nil && changed < t.header.Oldest {
		return nil, 0
	}
	entry := t.entry(changed)
	if entry == nil {
		entry = &varvepb.LogEntry{Version: changed, UnixMs: file.GetUnixMs(), Expired: true}
	}
	if entry.Action = "written"; file == nil {
		entry.Action = "deleted"
	}
	return entry, schema.VersionsBack(t.header, changed, 1)
}

// diff lists how this tree differs from another.
func (t tree) diff(before tree, q *pb.Diff) (*varvepb.DiffResponse, error) {
	prefix, from := q.GetPrefix(), string(q.GetFrom())
	if err := cmp.Or(names.CheckPrefix(prefix), names.CheckPrefix(from)); err != nil {
		return nil, err
	}
	page, limit := &varvepb.DiffResponse{FromVersion: before.at, ToVersion: t.at}, pageFiles(q.GetLimit())
	compare(before, t, prefix, from, func(path string, a, b *pb.File) bool {
		same := sameContent(timeless(a), timeless(b)) || isMarker(path)
		if !same && len(page.Differences) == limit || schema.PageIsSpent(t.rows) && path != from {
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
