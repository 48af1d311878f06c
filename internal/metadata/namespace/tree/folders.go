package tree

import (
	"fmt"
	"strings"

	"github.com/tidewater-imaging/varve/internal/base/errs"
	"github.com/tidewater-imaging/varve/internal/base/names"
	"github.com/tidewater-imaging/varve/internal/metadata/level"
	"github.com/tidewater-imaging/varve/internal/metadata/namespace/schema"
	"github.com/tidewater-imaging/varve/internal/metadata/namespace/sets"
	"github.com/tidewater-imaging/varve/internal/metadata/tables"
	pb "github.com/tidewater-imaging/varve/proto/namespacepb"
	"github.com/tidewater-imaging/varve/proto/varvepb"
)

// A folder's snapshot keeps the files that one folder has at a version, and not that version (model/thinning.pml, journal 392).
// Once retention has passed it, the rows of other paths would give a tree that never was. So its pin lies in a table of its own, which
// makes no version readable, and its Tree sees nothing outside the folder.
//
// It keeps no traces and no tombstones either. A diff walks the folder instead, and no branch can begin at it.

// Open returns the tree that a ref names, which may be a folder's snapshot.
func Open(rows *tables.Reader, h *pb.Header, ref string) (Tree, error) {
	version, err := Resolve(rows, h, ref)
	if err != nil {
		snapshot := FolderSnapshot(rows, h, ref)
		if snapshot != nil && !snapshot.Deleted {
			return AtFolder(rows, h, &pb.FolderPin{Version: snapshot.Version, Folder: snapshot.Folder}), nil
		}
	}
	return At(rows, h, version), err
}

// FolderSnapshot is nil unless a ref is the name of one, which may have been removed.
func FolderSnapshot(rows *tables.Reader, h *pb.Header, ref string) *pb.Snapshot {
	if h.Level < level.Three || !names.IsName(ref) {
		return nil
	}
	snapshot := &pb.Snapshot{}
	if !rows.Get(schema.TextKey(schema.Snapshots, ref), snapshot) || snapshot.Folder == "" {
		return nil
	}
	return snapshot
}

// AtFolder returns the files that a folder's pin keeps.
func AtFolder(rows *tables.Reader, h *pb.Header, pin *pb.FolderPin) Tree {
	if lease := LayerOf(rows, pin); lease != 0 {
		return layerTree(rows, h, pin, lease)
	}
	t := At(rows, h, pin.Version)
	t.Folder = pin.Folder
	return t
}

func errOnlyFolder(name string, snapshot *pb.Snapshot) error {
	return errs.New(errs.Invalid, "%s is a snapshot of only the folder %q, and a whole version is needed here; name v%d, if that is still kept",
		name, snapshot.Folder, snapshot.Version)
}

// Within returns the prefix of the paths that are under both a prefix and a folder, and whether there can be any.
func Within(folder, prefix string) (_ string, overlap bool) {
	switch {
	case strings.HasPrefix(prefix, folder):
		return prefix, true
	case strings.HasPrefix(folder, prefix):
		return folder, true
	}
	return folder + historyMark, false // No path has that byte.
}

func (t Tree) confine(prefix string) string {
	prefix, _ = Within(t.Folder, prefix)
	return prefix
}

// lacksTraces reports whether expiry may have forgotten files that were made since this tree.
func (t Tree) lacksTraces() bool { return t.Folder != "" && t.Version < t.Header.Oldest }

// logOfFolder tells only when the snapshot's own files were written. A commit's message may be about other folders.
func (t Tree) logOfFolder(path string) *varvepb.LogResponse {
	page := &varvepb.LogResponse{}
	if file := t.File(path); file != nil && !IsMarker(path) {
		page.Entries = append(page.Entries, &varvepb.LogEntry{Version: file.Birth, UnixMs: file.UnixMs, Action: "written", Expired: true})
	}
	return page
}

func folderPinKey(pin *pb.FolderPin) []byte {
	return schema.NumberTextKey(schema.FolderPins, pin.Version, pin.Folder)
}

func (p *Pins) loadFolders(rows *tables.Reader) {
	cursor := rows.ScanPrefix(schema.TableKey(schema.FolderPins))
	defer cursor.Close()
	for ; cursor.Valid(); cursor.Next() {
		row := &pb.Pin{}
		cursor.Read(row)
		if row.Layer == 0 {
			p.noteFolder(&pb.FolderPin{Version: schema.NumberOf(cursor.Key()), Folder: PathOf(cursor, schema.NumberedBytes, 0)}, true)
		}
	}
}

func (p *Pins) noteFolder(pin *pb.FolderPin, pinned bool) {
	if p.folders == nil {
		p.folders = map[string]*sets.Ordered{}
	}
	versions := p.folders[pin.Folder]
	if versions == nil {
		versions = &sets.Ordered{}
		p.folders[strings.Clone(pin.Folder)] = versions
	}
	versions.Set(sets.Rank{Value: pin.Version}, pinned)
	if versions.FirstFrom(0) == schema.Never {
		delete(p.folders, pin.Folder)
	}
}

// keeps reports whether some pin, of a version or of a folder, has a file of that path, birth and death.
func (p *Pins) keeps(path string, birth, death uint64) bool {
	if p.covers(birth, death) {
		return true
	}
	for i := 0; len(p.folders) > 0 && i < len(path); i++ {
		if path[i] != '/' {
			continue
		}
		if versions := p.folders[path[:i+1]]; versions != nil && versions.FirstFrom(birth) < death {
			return true
		}
	}
	return false
}

// PinFolder keeps a folder of a tree that can still be read. It touches no file and no block.
func (s *Step) PinFolder(pin *pb.FolderPin) {
	row := &pb.Pin{}
	s.Rows.Get(folderPinKey(pin), row)
	row.Count++
	s.Batch.Put(folderPinKey(pin), row)
	if row.Layer == 0 {
		s.pins.noteFolder(pin, true)
	}
}

// UnpinFolder is the inverse. What died after the next pin of a whole version, or of the same folder, is that one's to let go.
func (s *Step) UnpinFolder(pin *pb.FolderPin) {
	row := &pb.Pin{}
	if !s.Rows.Get(folderPinKey(pin), row) {
		s.Rows.Fail(fmt.Errorf("%q of version %d is unpinned more often than it was pinned", pin.Folder, pin.Version))
		return
	}
	row.Count--
	if row.Count > 0 {
		s.Batch.Put(folderPinKey(pin), row)
		return
	}
	s.Batch.Delete(folderPinKey(pin))
	if row.Layer != 0 {
		s.AddCleanup(schema.NumberKey(schema.Intents, row.Layer))
		return
	}
	s.pins.noteFolder(pin, false)
	upTo := min(s.pins.versions.FirstFrom(pin.Version), s.Header.Oldest)
	if later := s.pins.folders[pin.Folder]; later != nil {
		upTo = min(upTo, later.FirstFrom(pin.Version))
	}
	if upTo > pin.Version {
		s.addRangeCleanup(schema.NumberKey(schema.Kept, pin.Version+1), schema.NumberKey(schema.Kept, upTo+1))
	}
}
